package dev.attest.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputMode;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Partitioner;
import dev.attest.api.Processor;
import dev.attest.api.Processors;
import dev.attest.api.TaskContext;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import dev.attest.api.TransientException;
import dev.attest.api.WindowSpec;
import dev.attest.control.ControlRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares a run with a rise of the feature level, or with a new topology, to the run without that change.
 *
 * <p>A topology is a list of {@code MODE:topic:action:target}, where the mode can also be {@code stage} or {@code table}.
 * {@code forward} writes to the stage {@code target}. {@code track} keeps orders, timers and windows in the stores named
 * {@code target}, and {@code join} reads those. Both write to the stage in a fifth field, or else to the output.
 */
class StageTopologyChangeTest {
    private static final int SEED_COUNT = Integer.getInteger("attest.topology.seeds", 2);
    private static final long PERIOD_MS = 100;
    private static final int KEY_COUNT = 6;
    private static final Topic<String, String> OUTPUT = Topic.of("output", Serdes.String(), Serdes.String());

    private static final List<String> TOPOLOGIES = List.of(
            "UNTIMED:a:forward:x stage:x:track:s",
            "UNTIMED:a:forward:x stage:x:track:s UNTIMED:b:forward:y stage:y:track:t",
            "UNTIMED:a:forward:x stage:x:track:s UNTIMED:b:forward:y stage:y:track:s",
            "UNTIMED:a:forward:x stage:x:track:s MERGED:b:track:s",
            "MERGED:a:forward:x stage:x:track:s",
            "UNTIMED:a:forward:x stage:x:track:s UNMERGED:b:track:t",
            "MERGED:a:forward:x stage:x:track:s UNTIMED:b:forward:y stage:y:track:t",
            "UNTIMED:a:forward:y stage:y:forward:x stage:x:track:s",
            "UNTIMED:a:forward:x stage:x:track:s:y stage:y:track:t",
            "MERGED:a:track:s:x stage:x:track:t",
            "table:a:track:s UNTIMED:b:join:s:x stage:x:track:t");

    enum Lookup {
        IN_FACTORY,
        /** Only the trackers declare their uses. */
        PER_CALL
    }

    /** Equal topologies stand for an upgrade. With an odd {@code seed}, records are in flight during the change. */
    record Scenario(String before, String after, Lookup lookup, int seed) {}

    static List<Scenario> listScenarios() {
        List<Scenario> scenarios = new ArrayList<>();
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            for (String topology : TOPOLOGIES) {
                for (Lookup lookup : Lookup.values()) {
                    scenarios.add(new Scenario(topology, topology, lookup, seed));
                    for (String version : listVersions(topology)) {
                        scenarios.add(new Scenario(topology, version, lookup, seed));
                        // A stage with unread records cannot be removed.
                        if (seed % 2 == 0 || !version.contains("stage:p")) {
                            scenarios.add(new Scenario(version, topology, lookup, seed));
                        }
                    }
                }
            }
        }
        return scenarios;
    }

    /** Returns topologies with the results of {@code topology}. */
    private static List<String> listVersions(String topology) {
        List<String> versions = new ArrayList<>(List.of(topology + " stage:z:ignore"));
        if (topology.contains("forward:x") && topology.indexOf("track:s") == topology.lastIndexOf("track:s")) {
            versions.add(topology.replace("forward:x", "forward:p stage:p:forward:x"));
        }
        if (!topology.contains("UNTIMED")) {
            versions.add(topology + " UNTIMED:c:ignore");
        }
        return versions;
    }

    @ParameterizedTest
    @MethodSource("listScenarios")
    void changeKeepsTheResults(Scenario scenario) {
        boolean isUpgrade = scenario.before().equals(scenario.after());
        long inputSeed = scenario.seed() + 31L * scenario.after().hashCode();

        var expected = new Run(scenario, inputSeed).collectResults(scenario.before(), /* isUpgrade= */ false);
        var actual = new Run(scenario, inputSeed).collectResults(scenario.after(), isUpgrade);

        assertThat(expected.toString()).contains("reminder", "count");
        assertThat(actual.keySet()).as("%s", scenario).isEqualTo(expected.keySet());
        expected.forEach(
                (key, results) -> assertThat(actual.get(key)).as("%s", scenario).isEqualTo(results));
    }

    @ParameterizedTest
    @CsvSource({
        "forward, MERGED:b:forward:x",
        "forward, UNTIMED:b:forward:y stage:y:forward:x",
        "forward-per-call, MERGED:b:forward:x"
    })
    void stageMergesWritersWithDifferentPaths(String firstAction, String secondWriter) {
        String firstWriter = "UNTIMED:a:" + firstAction + ":x stage:x:track:s ";
        String reference = firstWriter + "UNTIMED:b:forward:x";
        String topology = firstWriter + secondWriter;
        for (int seed = 0; seed < 2 * SEED_COUNT; seed++) {
            var expected = new Run(new Scenario(reference, reference, Lookup.IN_FACTORY, seed), seed)
                    .collectResults(reference, /* isUpgrade= */ false);
            var actual = new Run(new Scenario(topology, topology, Lookup.IN_FACTORY, seed), seed)
                    .collectResults(topology, /* isUpgrade= */ false);

            assertThat(actual).as("results of seed %d", seed).isEqualTo(expected);
        }
    }

    private static final class Run {
        private final Scenario scenario;
        private final SplittableRandom random;
        private final Deployment deployment;
        private long timeMs;
        private boolean areStagesBlocked;

        Run(Scenario scenario, long inputSeed) {
            this.scenario = scenario;
            random = new SplittableRandom(inputSeed);
            Stream<String> stages =
                    Stream.of("p", "x", "y", "z").map(name -> createStage(name).resolveName(TestDriver.APPLICATION_ID));
            deployment = new Deployment(
                    scenario.seed(),
                    Stream.concat(Stream.of("a", "b", "c", "output"), stages).toArray(String[]::new));
        }

        /** Returns the results in their order, by store and key. */
        Map<String, List<String>> collectResults(String secondTopology, boolean isUpgrade) {
            if (isUpgrade) {
                var hold = deployment.operator.append(new ControlRecord.LevelHold());
                assertThat(deployment.scheduler.runUntil(hold::isDone, 10_000)).isTrue();
            }
            if (scenario.after().length() < scenario.before().length()) {
                // Only a rollback can remove an input or a stage.
                deployment.deploy(createApplication(scenario.after()), 0);
            }
            deployment.deploy(createApplication(scenario.before()), 0);

            sendToEachKey(1, "order", "recurring");
            if (scenario.seed() % 2 == 1) {
                areStagesBlocked = true;
                sendToEachKey(1, "order", "recurring", "receipt");
            }
            deployment.killWorker(0);
            if (isUpgrade) {
                var unused = deployment.operator.appendTombstone(new ControlRecord.LevelHold());
                deployment.deploy(createApplication(secondTopology), 0);
                deployment.killWorker(0);
            }
            areStagesBlocked = false;
            sendRandomRecords();
            deployment.deploy(createApplication(secondTopology), 0);
            deployment.killWorker(0);
            sendRandomRecords();
            deployment.deploy(createApplication(secondTopology), 0);
            sendToEachKey(PERIOD_MS, "receipt");
            sendToEachKey(PERIOD_MS, "tick");
            deployment.scheduler.runFor(30_000);
            deployment.getWorker(0).throwNextHalt();
            return IntStream.range(0, Deployment.TASK_COUNT)
                    .boxed()
                    .flatMap(partition -> deployment.readValues("output", partition).stream())
                    .collect(Collectors.groupingBy(
                            value -> value.substring(0, value.indexOf(' ')), TreeMap::new, Collectors.toList()));
        }

        private void sendRandomRecords() {
            for (int count = random.nextInt(1, 12); count > 0; count--) {
                timeMs += random.nextInt(4) == 0 ? 2 * PERIOD_MS : 3;
                sendRecord(
                        random.nextBoolean() ? "a" : "b",
                        random.nextInt(KEY_COUNT),
                        "order",
                        "receipt",
                        "receipt",
                        "tick");
            }
        }

        private void sendToEachKey(long stepMs, String... values) {
            for (String topic : List.of("b", "a")) {
                for (int keyIndex = 0; keyIndex < KEY_COUNT; keyIndex++) {
                    timeMs += stepMs;
                    sendRecord(topic, keyIndex, values);
                }
                deployment.scheduler.runFor(5_000);
            }
        }

        private void sendRecord(String topic, int keyIndex, String... values) {
            byte[] key = ("key-" + keyIndex).getBytes(UTF_8);
            int partition = Partitioner.MURMUR2.selectPartition(key, Deployment.TASK_COUNT);
            byte[] value = values[random.nextInt(values.length)].getBytes(UTF_8);
            deployment.cluster.append(new ProducerRecord<>(topic, partition, timeMs, key, value));
        }

        private Application createApplication(String topology) {
            ApplicationBuilder builder = Application.builder().addOutput(OUTPUT);
            Set<String> storeNames = new HashSet<>();
            for (String input : topology.split(" ", -1)) {
                String[] fields = input.split(":", -1);
                Topic<String, String> target = fields.length > 4 ? createStage(fields[4]) : OUTPUT;
                Function<TaskContext, Processor<String, String>> factory = switch (fields[2]) {
                    case "forward" -> task -> createForwarder(task, createStage(fields[3]));
                    case "forward-per-call" ->
                        task -> record ->
                                task.getOutput(createStage(fields[3])).emit(record.getKey(), record.getValue());
                    case "join" ->
                        task -> {
                            var unused = task.getKeyValueStore(createOrderSpec(fields[3]));
                            return createForwarder(task, target);
                        };
                    case "track" -> task -> createTracker(task, fields[3], target, fields[0].equals("stage"));
                    default -> task -> record -> {};
                };
                if (fields[2].equals("track") && storeNames.add(fields[3])) {
                    addStores(builder, fields[3], target);
                }
                Topic<String, String> source = Topic.of(fields[1], Serdes.String(), Serdes.String());
                switch (fields[0]) {
                    case "stage" -> builder.addRepartition(createStage(fields[1]), factory);
                    case "table" -> builder.addInput(source, InputMode.MERGED, Processors.declareTable(factory));
                    default -> builder.addInput(source, InputMode.valueOf(fields[0]), factory);
                }
                if (fields[2].equals("track") && scenario.lookup() == Lookup.PER_CALL) {
                    builder.uses(
                            createOrderSpec(fields[3]),
                            createTimerSpec(fields[3]),
                            createWindowSpec(fields[3]),
                            target);
                }
            }
            return builder.build();
        }

        private Processor<String, String> createForwarder(TaskContext task, Topic<String, String> target) {
            var output = prepareLookup(() -> task.getOutput(target));
            return record -> output.get().emit(record.getKey(), record.getValue());
        }

        private Processor<String, String> createTracker(
                TaskContext task, String name, Topic<String, String> target, boolean isStage) {
            var orders = prepareLookup(() -> task.getKeyValueStore(createOrderSpec(name)));
            var timers = prepareLookup(() -> task.getTimers(createTimerSpec(name)));
            var windows = prepareLookup(() -> task.getWindowStore(createWindowSpec(name)));
            var output = prepareLookup(() -> task.getOutput(target));
            return record -> {
                if (isStage && areStagesBlocked) {
                    throw new TransientException("the test blocks the stages");
                }
                String key = record.requireKey();
                String value = record.requireValue();
                if (value.equals("tick")) {
                    return;
                }
                String result = value + " at " + record.getTimestampMs() + " after "
                        + orders.get().get(key);
                if (value.equals("receipt")) {
                    orders.get().delete(key);
                } else {
                    orders.get().put(key, value);
                    timers.get().schedule(key, record.getTimestampMs() + PERIOD_MS);
                    result += windows.get().update(key, record.getTimestampMs(), () -> 0L, count -> count + 1)
                            ? ""
                            : " late";
                }
                output.get().emit(key, name + "/" + key + " " + result);
            };
        }

        private void addStores(ApplicationBuilder builder, String name, Topic<String, String> target) {
            builder.addStore(createOrderSpec(name))
                    .addTimers(createTimerSpec(name), task -> {
                        var orders = prepareLookup(() -> task.getKeyValueStore(createOrderSpec(name)));
                        var timers = prepareLookup(() -> task.getTimers(createTimerSpec(name)));
                        var output = prepareLookup(() -> task.getOutput(target));
                        return (key, dueMs) -> {
                            String order = orders.get().get(key);
                            if (order == null) {
                                return;
                            }
                            output.get().emit(key, name + "/" + key + " reminder at " + dueMs);
                            if (order.equals("recurring")) {
                                timers.get().schedule(key, dueMs + PERIOD_MS);
                            } else {
                                orders.get().delete(key);
                            }
                        };
                    })
                    .addWindows(createWindowSpec(name), task -> {
                        var output = prepareLookup(() -> task.getOutput(target));
                        return (key, window, count) -> output.get()
                                .emit(key, name + "-windows/" + key + " count " + count + " from " + window.startMs());
                    });
        }

        private <T> Supplier<T> prepareLookup(Supplier<T> lookup) {
            if (scenario.lookup() == Lookup.PER_CALL) {
                return lookup;
            }
            T result = lookup.get();
            return () -> result;
        }
    }

    private static Topic<String, String> createStage(String name) {
        return Topic.managed(name, Serdes.String(), Serdes.String());
    }

    private static KeyValueSpec<String, String> createOrderSpec(String name) {
        return KeyValueSpec.of(name, Serdes.String(), Serdes.String());
    }

    private static TimerSpec<String> createTimerSpec(String name) {
        return TimerSpec.of(name + "-timers", Serdes.String());
    }

    private static WindowSpec<String, Long> createWindowSpec(String name) {
        return WindowSpec.tumbling(
                name + "-windows", Serdes.String(), Serdes.Long(), Duration.ofMillis(PERIOD_MS), Duration.ZERO);
    }
}
