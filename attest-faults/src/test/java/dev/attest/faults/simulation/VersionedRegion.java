package dev.attest.faults.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.InputMode;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Partitioning;
import dev.attest.api.Processor;
import dev.attest.api.Processors;
import dev.attest.api.StartPosition;
import dev.attest.api.TaskContext;
import dev.attest.api.Topic;
import dev.attest.api.WindowedSetSpec;
import dev.attest.execution.ApplicationProgram;
import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.faults.simulation.workload.TaskModel;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.plan.AcceptanceRequiredException;
import dev.attest.plan.Loss;
import dev.attest.recovery.Recovery;
import dev.attest.task.PhaseName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;

/** A {@link Region} with one task and one worker, whose counting job a test replaces by other versions. */
final class VersionedRegion {
    static final String SECOND_INPUT = "refunds";
    static final String KEY = "key";

    /** What a version has besides a count of the records of each key. */
    enum Feature {
        EXTRA_STORE,
        DROPPED_STORE,
        /** Multiplies each count by 1,000. */
        MIGRATED_STORE,
        SECOND_INPUT,
        SECOND_INPUT_FROM_END,
        STAGE,
        DROPPED_STAGE,
        SHORT_WINDOW,
        LONG_WINDOW,
        INPUT_FROM_END,
        HELD_INPUT
    }

    private static final Topic<String, String> INPUT = Topic.of(Region.INPUT, Serdes.String(), Serdes.String());
    private static final Topic<String, String> REFUNDS = Topic.of(SECOND_INPUT, Serdes.String(), Serdes.String());
    private static final Topic<String, String> OUTPUT = Topic.of(Region.OUTPUT, Serdes.String(), Serdes.String());
    private static final Topic<String, String> STAGE = Topic.managed("stage", Serdes.String(), Serdes.String());
    private static final KeyValueSpec<String, Long> COUNTS = KeyValueSpec.of("counts", Serdes.String(), Serdes.Long());
    private static final KeyValueSpec<String, Long> EXTRA = KeyValueSpec.of("extra", Serdes.String(), Serdes.Long());
    private static final long TIMEOUT_MS = 180_000;

    final Region region;
    final Machine machine;
    private ApplicationProgram program = createProgram();
    private int sentCount;

    VersionedRegion(Environment template) {
        region = new Region(template, new CurrentVersion());
        region.stopWorkers();
        machine = region.fleet.machines().get(0);
        machine.useStableName();
        region.getCluster().createTopic(SECOND_INPUT, 1, 1 << 20);
    }

    private static ApplicationProgram createProgram(Feature... selected) {
        Set<Feature> features = Set.of(selected);
        var counts = features.contains(Feature.MIGRATED_STORE) ? COUNTS.withVersion(2) : COUNTS;
        var stores = features.contains(Feature.EXTRA_STORE) ? List.of(counts, EXTRA) : List.of(counts);
        Function<TaskContext, Processor<String, String>> counter = task -> record -> {
            List<Long> values = new ArrayList<>();
            for (var spec : stores) {
                var store = task.getKeyValueStore(spec);
                Long previous = store.get(record.requireKey());
                values.add(previous == null ? 1 : previous + 1);
                store.put(record.requireKey(), values.get(values.size() - 1));
            }
            task.getOutput(OUTPUT).emit(record.getKey(), record.getValue() + ":" + values);
        };
        var builder = Application.builder().addOutput(OUTPUT, Partitioning.SAME_AS_INPUT);
        stores.forEach(builder::addStore);
        if (!features.contains(Feature.STAGE)) {
            builder.addErasure(counts, key -> key.getBytes(UTF_8));
        }
        if (features.contains(Feature.STAGE)) {
            builder.addInput(INPUT, Processors.forward(STAGE)).addRepartition(STAGE, counter);
        } else if (features.contains(Feature.HELD_INPUT)) {
            builder.addInput(INPUT, InputMode.HELD, counter);
        } else if (features.contains(Feature.INPUT_FROM_END)) {
            builder.addInput(INPUT, counter).startAt(StartPosition.END);
        } else {
            builder.addInput(INPUT, counter);
        }
        for (Feature feature : selected) {
            switch (feature) {
                case SECOND_INPUT ->
                    builder.addInput(
                            REFUNDS,
                            features.contains(Feature.HELD_INPUT) ? InputMode.HELD : InputMode.MERGED,
                            counter);
                case SECOND_INPUT_FROM_END -> builder.addInput(REFUNDS, counter).startAt(StartPosition.END);
                case DROPPED_STORE -> builder.dropStore("extra");
                case DROPPED_STAGE -> builder.dropTopic(STAGE);
                case MIGRATED_STORE -> builder.migrateStore(COUNTS, counts, (key, count) -> count * 1_000);
                case SHORT_WINDOW, LONG_WINDOW ->
                    builder.addStore(WindowedSetSpec.of(
                            "seen",
                            Serdes.String(),
                            Serdes.String(),
                            Duration.ofDays(feature == Feature.SHORT_WINDOW ? 7 : 30)));
                default -> {}
            }
        }
        return new ApplicationProgram(builder.build(), Workload.APPLICATION_ID);
    }

    static String getStageTopic() {
        return STAGE.resolveName(Workload.APPLICATION_ID);
    }

    /** Replaces the worker by one with {@code features}, and lets it join. */
    void startWorker(Feature... features) {
        stopWorker();
        program = createProgram(features);
        Set<String> existing = region.getCluster()
                .describeTopics(program.getTopics().listAll())
                .topics()
                .keySet();
        program.getTopics().listAll().stream()
                .filter(topic -> !existing.contains(topic))
                .forEach(this::recreateTopic);
        machine.setEnabled(true);
        waitUntil("the worker's start", () -> machine.getProcess() != null);
        runFor(30_000);
    }

    /** As {@link #startWorker}, and then processes ten records of each input. */
    void runVersion(Feature... features) {
        startWorker(features);
        waitUntil("the running task", () -> region.fleet.countCopies(0, PhaseName.RUNNING) == 1);
        program.getTopics().listSourceInputs().forEach(input -> processRecords(input, 10));
    }

    void stopWorker() {
        machine.setEnabled(false);
        if (machine.getProcess() != null) {
            machine.getProcess().requestStop();
        }
        waitUntil("the worker's exit", () -> machine.getProcess() == null);
    }

    void recreateTopic(String topic) {
        region.getCluster().createTopic(topic, region.getTaskCount(), 1 << 20);
    }

    void loseChangelog() {
        stopWorker();
        recreateTopic(program.getTopics().getChangelog());
    }

    /** Processes a record, and leaves only its owner's commits in a new changelog, as if that owner had not noticed the new topic. */
    void commitToRecreatedChangelog() {
        stopWorker();
        String changelog = program.getTopics().getChangelog();
        int formerCount = region.readRecords(changelog, 0).size();
        machine.setEnabled(true);
        processRecord();
        stopWorker();
        var records = region.readRecords(changelog, 0);
        recreateTopic(changelog);
        var transaction = region.getCluster().beginTransaction();
        records.subList(formerCount, records.size())
                .forEach(record -> transaction.append(
                        new ProducerRecord<>(changelog, 0, record.key(), record.value(), record.headers())));
        transaction.commit();
    }

    void loseControlTopic() {
        stopWorker();
        recreateTopic(program.getTopics().getControl().topic());
    }

    void loseBothTopics() {
        loseChangelog();
        loseControlTopic();
    }

    void loseDisk() {
        machine.replaceDisk(StateDisk.createEmpty(region.environment.drawSeed()));
    }

    void advanceEventTime(int durationMs) {
        sentCount += durationMs;
    }

    void sendRecords(String topic, int count) {
        for (int index = 0; index < count; index++) {
            region.getCluster()
                    .append(new ProducerRecord<>(
                            topic,
                            0,
                            Workload.START_TIME_MS + sentCount,
                            KEY.getBytes(UTF_8),
                            ("record-" + ++sentCount + "@" + region.getChangelogId()).getBytes(UTF_8)));
        }
    }

    /** Returns the counts in the result of the last of {@code count} new records. */
    String processRecords(String topic, int count) {
        runFor(5_000);
        sendRecords(topic, count);
        String prefix = "record-" + sentCount + "@" + region.getChangelogId() + ":";
        waitUntil("the result of " + prefix, () -> getLastResult().startsWith(prefix));
        return getLastResult().substring(prefix.length());
    }

    String processRecord() {
        return processRecords(Region.INPUT, 1);
    }

    private String getLastResult() {
        var results = region.readRecords(Region.OUTPUT, 0);
        return results.isEmpty()
                ? ""
                : new String(results.get(results.size() - 1).value(), UTF_8);
    }

    /** Runs {@code attest restore}, and returns the losses of the plans that it has had to accept. */
    List<Loss> restore(boolean isFailover) {
        return acceptPlans(hashes -> region.runRestore(region.createProcess(), isFailover, hashes));
    }

    /** Runs {@code attest recover apply} on the disk and then without it. Returns the losses as {@link #restore}. */
    List<Loss> recover() {
        List<Loss> losses = runCommand(recovery -> recovery.recoverDisk(StateDisk.DIRECTORY));
        losses.addAll(runCommand(Recovery::resumeTasks));
        return losses;
    }

    List<Loss> runCommand(Consumer<Recovery> command) {
        stopWorker();
        return acceptPlans(hashes -> new RecoverProcess(
                        region.environment,
                        region.fleet,
                        new History(region.environment.workload(), 1),
                        machine.getDisk())
                .runCommand(hashes, command));
    }

    private static List<Loss> acceptPlans(Consumer<Set<String>> command) {
        Set<String> hashes = new HashSet<>();
        List<Loss> losses = new ArrayList<>();
        while (true) {
            try {
                command.accept(hashes);
                return losses;
            } catch (AcceptanceRequiredException e) {
                assertThat(hashes).hasSizeLessThan(8);
                hashes.add(e.getPlan().computeHash());
                losses.addAll(e.getPlan().losses());
            }
        }
    }

    void runFor(long durationMs) {
        region.environment.scheduler().runFor(durationMs);
        region.environment.recorder().throwIfViolated();
    }

    void waitUntil(String description, BooleanSupplier condition) {
        for (long elapsedMs = 0; !condition.getAsBoolean(); elapsedMs += 250) {
            assertThat(elapsedMs)
                    .as(() -> description + "; the workers report " + region.fleet.describeWorkers())
                    .isLessThan(TIMEOUT_MS);
            runFor(250);
        }
    }

    private final class CurrentVersion implements Workload {
        @Override
        public ApplicationProgram getProgram() {
            return program;
        }

        @Override
        public ProducerRecord<byte[], byte[]> createInput(int partition, long eventTimeMs) {
            throw new UnsupportedOperationException("the test sends the input");
        }

        @Override
        public int getSourcePartition(ConsumerRecord<byte[], byte[]> output) {
            return output.partition();
        }

        /** The test checks the results, so no model runs. */
        @Override
        public TaskModel createModel(int partition) {
            return null;
        }
    }
}
