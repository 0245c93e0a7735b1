package dev.attest.faults.simulation;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.Topic;
import dev.attest.api.WindowSpec;
import dev.attest.control.Definition;
import dev.attest.control.DefinitionHistory;
import dev.attest.dsl.Aggregator;
import dev.attest.dsl.KStream;
import dev.attest.dsl.SessionWindows;
import dev.attest.dsl.StreamsBuilder;
import dev.attest.dsl.TimeWindows;
import dev.attest.execution.ApplicationProgram;
import dev.attest.faults.simulation.workload.Workload;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;

/**
 * Draws successive versions of one DSL job, and follows the advice of each refusal. An input value is {@code <account> <sequence>}.
 * Each result begins with the name of its step.
 */
final class RandomJobVersions {
    static final long WINDOW_MS = 2_000;
    static final long ROLL_UP_MS = 6_000;
    static final long MAX_DELAY_MS = 3_000;

    private static final Serde<String> STRINGS = Serdes.String();
    private static final Topic<String, String> OUTPUT = Topic.of("output", STRINGS, STRINGS);
    private static final Pattern RENAMED_STEP = Pattern.compile("dropStore\\(\"(windows|sums|sessions)");
    private static final Pattern MISSING_STORE = Pattern.compile("store '([^'#]+)[^']*', which this worker does not");
    private static final Pattern MISSING_TOPIC = Pattern.compile("has used topic (\\S+) as");

    private final SplittableRandom random;
    private final Map<String, Integer> generations = new HashMap<>(Map.of("windows", 0, "sums", 0, "sessions", 0));
    private boolean hasWindows;
    private boolean hasMerger;
    private boolean hasSessions;
    private boolean hasGlobalJoin;
    private boolean hasMaxDelay;
    private long graceSeconds;
    private long gapSeconds = 1;
    private Application current;

    RandomJobVersions(SplittableRandom random) {
        this.random = random;
        changeFeatures(8);
        current = defineJob().build();
    }

    Application getCurrent() {
        return current;
    }

    /** Returns the current names of the steps that count, with their window sizes. */
    Map<String, Long> listWindowSteps() {
        return hasWindows ? Map.of(getName("windows"), WINDOW_MS, getName("sums"), ROLL_UP_MS) : Map.of();
    }

    boolean hasGlobalJoin() {
        return hasGlobalJoin;
    }

    private String getName(String step) {
        return step + generations.get(step);
    }

    private void changeFeatures(int count) {
        for (int index = 0; index < count; index++) {
            switch (random.nextInt(9)) {
                case 0, 1 -> {
                    hasWindows = !hasWindows;
                    List.of("windows", "sums").forEach(this::renameStep);
                }
                case 2 -> hasMerger = !hasMerger;
                case 3 -> hasSessions = !hasSessions;
                case 4 -> hasGlobalJoin = !hasGlobalJoin;
                case 5 -> hasMaxDelay = !hasMaxDelay;
                case 6 -> gapSeconds = 3 - gapSeconds;
                default -> graceSeconds = 15L * random.nextInt(4);
            }
        }
    }

    private void renameStep(String step) {
        generations.merge(step, 1, Integer::sum);
    }

    /** Returns the next version, with the declarations that {@code history} demands. */
    Application drawNext(DefinitionHistory history) {
        changeFeatures(1 + random.nextInt(2));
        Set<String> droppedStores = new TreeSet<>();
        Set<String> droppedTopics = new TreeSet<>();
        while (true) {
            ApplicationBuilder builder = defineJob();
            builder.build().windows().forEach(windows -> addMigration(builder, windows.spec()));
            droppedStores.forEach(builder::dropStore);
            droppedTopics.forEach(topic -> builder.dropTopic(Topic.of(topic, STRINGS, STRINGS)));
            Application next = builder.build();
            String conflict =
                    history.findConflict(Definition.fromProgram(new ApplicationProgram(next, Workload.APPLICATION_ID)));
            if (conflict == null) {
                current = next;
                return next;
            }
            Matcher step = RENAMED_STEP.matcher(conflict);
            if (step.find()) {
                renameStep(step.group(1));
                // A roll-up would otherwise mix the results of two steps.
                if (step.group(1).equals("windows")) {
                    renameStep("sums");
                }
            } else if (!addMatch(MISSING_STORE, conflict, droppedStores)
                    && !addMatch(MISSING_TOPIC, conflict, droppedTopics)) {
                throw new AssertionError("the refusal names no way on: " + conflict);
            }
        }
    }

    private static boolean addMatch(Pattern pattern, String conflict, Set<String> names) {
        Matcher matcher = pattern.matcher(conflict);
        return matcher.find() && names.add(matcher.group(1));
    }

    private <K, V> void addMigration(ApplicationBuilder builder, WindowSpec<K, V> next) {
        current.windows().stream()
                .map(Application.WindowBinding::spec)
                .filter(former ->
                        former.name().equals(next.name()) && !former.grace().equals(next.grace()))
                .forEach(former -> builder.migrateWindows(
                        WindowSpec.tumbling(
                                next.name(), next.keySerde(), next.valueSerde(), next.size(), former.grace()),
                        next));
    }

    private ApplicationBuilder defineJob() {
        StreamsBuilder job = new StreamsBuilder();
        KStream<String, String> input = job.stream(Topic.of("input", STRINGS, STRINGS));
        KStream<String, String> accounts = input.keyBy("by-account", value -> value.split(" ", -1)[0], STRINGS);
        accounts.toTable("latest")
                .toStream()
                .mapValues(value -> "latest " + value)
                .to(OUTPUT);
        if (hasWindows) {
            addWindows(accounts);
        }
        if (hasSessions) {
            accounts.windowedBy(SessionWindows.ofInactivityGapAndGrace(ofSeconds(gapSeconds), ZERO))
                    .count(getName("sessions"))
                    .toStream()
                    .foreach((key, count) -> {});
        }
        if (hasGlobalJoin) {
            accounts.leftJoin(
                            "lookup",
                            job.globalTable(Topic.of("rows", STRINGS, STRINGS)),
                            (key, value) -> "row",
                            (value, row) -> "lookup " + value + " " + row)
                    .to(OUTPUT);
        }
        ApplicationBuilder builder = job.toApplicationBuilder();
        return hasWindows || hasSessions || hasGlobalJoin || hasMaxDelay
                ? builder.setMaxDelay(ofMillis(MAX_DELAY_MS))
                : builder;
    }

    private void addWindows(KStream<String, String> accounts) {
        String name = getName("windows");
        String sumsName = getName("sums");
        var windowed = accounts.windowedBy(TimeWindows.ofSizeAndGrace(ofMillis(WINDOW_MS), ofSeconds(graceSeconds)));
        Aggregator<String, String, Long> counter = (key, value, count) -> count + 1;
        var counts = hasMerger
                ? windowed.aggregate(name, () -> 0L, counter, Long::sum, Serdes.Long())
                : windowed.aggregate(name, () -> 0L, counter, Serdes.Long());
        counts.toStream((key, window, count) -> name + " " + key + " " + window.startMs() + " " + count)
                .to(OUTPUT);
        counts.toStream()
                .keyBy("all", count -> "all", STRINGS)
                .windowedBy(TimeWindows.ofSizeAndGrace(ofMillis(ROLL_UP_MS), ZERO))
                .reduce(sumsName, Long::sum)
                .toStream((key, window, sum) -> sumsName + " " + key + " " + window.startMs() + " " + sum)
                .to(OUTPUT);
    }
}
