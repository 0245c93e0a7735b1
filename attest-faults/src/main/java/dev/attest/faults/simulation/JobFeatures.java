package dev.attest.faults.simulation;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;

import dev.attest.api.ApplicationBuilder;
import dev.attest.api.Topic;
import dev.attest.dsl.Aggregator;
import dev.attest.dsl.JoinWindows;
import dev.attest.dsl.KStream;
import dev.attest.dsl.SessionWindows;
import dev.attest.dsl.StreamsBuilder;
import dev.attest.dsl.TimeWindows;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;

/**
 * One version of a DSL job. An input value is {@code <account> <timestamp>}, and a result is {@code <step> <key> <time> <value>}.
 *
 * @param generations the suffix of each step's name
 */
record JobFeatures(Set<Feature> features, long graceSeconds, long gapSeconds, Map<String, Integer> generations) {
    enum Feature {
        WINDOWS,
        MERGER,
        SESSIONS,
        GLOBAL_JOIN,
        MAX_DELAY,
        EXTRACTOR,
        SECOND_STAGE,
        DEDUPLICATION,
        /** Puts the deduplication before the second stage. */
        EARLY_DEDUPLICATION,
        ROLL_UP_TOPIC,
        STREAM_JOIN,
        LEFT_JOIN
    }

    static final JobFeatures NONE = new JobFeatures(Set.of(), 0, 1, Map.of());
    static final Serde<String> STRINGS = Serdes.String();
    private static final List<Long> GRACE_SECONDS = List.of(0L, 5L, 15L, 45L);
    private static final long WINDOW_MS = 2_000;
    private static final long ROLL_UP_MS = 6_000;
    private static final long MAX_DELAY_MS = 3_000;
    private static final Topic<String, String> OUTPUT = Topic.of("output", STRINGS, STRINGS);

    boolean has(Feature feature) {
        return features.contains(feature);
    }

    /** Returns this version with one random change. */
    JobFeatures drawChange(SplittableRandom random) {
        int index = random.nextInt(Feature.values().length + 4);
        if (index == Feature.values().length) {
            return new JobFeatures(features, graceSeconds, 3 - gapSeconds, generations);
        } else if (index > Feature.values().length + 1) {
            return new JobFeatures(
                    features, GRACE_SECONDS.get(random.nextInt(GRACE_SECONDS.size())), gapSeconds, generations);
        }
        Feature feature = index < Feature.values().length ? Feature.values()[index] : Feature.WINDOWS;
        Set<Feature> changed = EnumSet.noneOf(Feature.class);
        changed.addAll(features);
        if (!changed.remove(feature)) {
            changed.add(feature);
        }
        return new JobFeatures(changed, graceSeconds, gapSeconds, generations);
    }

    /** A roll-up is renamed with its windows, because it would otherwise mix the results of two steps. */
    JobFeatures renameStep(String step, int generation) {
        Map<String, Integer> changed = new HashMap<>(generations);
        changed.put(step, generation);
        if (step.equals("windows")) {
            changed.put("sums", generation);
        }
        return new JobFeatures(features, graceSeconds, gapSeconds, changed);
    }

    private String getName(String step) {
        return step + generations.getOrDefault(step, 0);
    }

    /** Returns the model of each step that has results, by its name. */
    Map<String, StepModel> listSteps() {
        Map<String, StepModel> steps = new TreeMap<>(Map.of("totals", new StepModel.Totals()));
        if (has(Feature.WINDOWS)) {
            steps.put(getName("windows"), new StepModel.Windows(WINDOW_MS, /* isByAccount= */ true));
            steps.put(getName("sums"), new StepModel.Windows(ROLL_UP_MS, /* isByAccount= */ false));
        }
        if (has(Feature.STREAM_JOIN)) {
            steps.put(getName("matches"), new StepModel.Windows(WINDOW_MS, /* isByAccount= */ true));
        }
        if (has(Feature.SESSIONS)) {
            steps.put(getName("sessions"), new StepModel.Sessions(1_000 * gapSeconds));
        }
        if (has(Feature.GLOBAL_JOIN)) {
            steps.put("lookup", new StepModel.Constant("found"));
        }
        if (has(Feature.DEDUPLICATION)) {
            steps.put("unique", new StepModel.Constant("new"));
        }
        return steps;
    }

    ApplicationBuilder defineJob() {
        StreamsBuilder job = new StreamsBuilder();
        Topic<String, String> topic = Topic.of("input", STRINGS, STRINGS);
        KStream<String, String> input = has(Feature.EXTRACTOR)
                ? job.stream(topic, record -> Long.parseLong(getField(record.requireValue(), 1)))
                : job.stream(topic);
        KStream<String, String> accounts = input.keyBy("by-account", value -> getField(value, 0), STRINGS);
        accounts.aggregate("totals", () -> "0 0", JobFeatures::addToTotal, STRINGS)
                .toStream()
                .mapValues((account, total) -> "totals " + account + " " + total)
                .to(OUTPUT);
        KStream<String, String> staged = has(Feature.SECOND_STAGE) ? accounts.repartition(getName("again")) : accounts;
        // The second stage has a reader in every version, so a store can move across it.
        staged.foreach((account, value) -> {});
        if (has(Feature.WINDOWS)) {
            addWindows(job, accounts);
        }
        if (has(Feature.STREAM_JOIN)) {
            addJoin(accounts);
        }
        if (has(Feature.SESSIONS)) {
            String name = getName("sessions");
            staged.windowedBy(SessionWindows.ofInactivityGapAndGrace(ofSeconds(gapSeconds), ZERO))
                    .count(name)
                    .toStream((key, window, count) -> name + " " + key + " " + window.startMs() + " " + count)
                    .to(OUTPUT);
        }
        if (has(Feature.GLOBAL_JOIN)) {
            accounts.leftJoin(
                            "lookup",
                            job.globalTable(Topic.of("rows", STRINGS, STRINGS)),
                            (key, value) -> "row",
                            (value, row) -> "lookup " + value + " " + row)
                    .to(OUTPUT);
        }
        if (has(Feature.DEDUPLICATION)) {
            (has(Feature.EARLY_DEDUPLICATION) ? accounts : staged)
                    .flatMapValues(value -> List.of(value, value))
                    .deduplicate("unique", value -> value, STRINGS, ofMinutes(1))
                    .mapValues(value -> "unique " + value + " new")
                    .to(OUTPUT);
        }
        ApplicationBuilder builder = job.toApplicationBuilder();
        return has(Feature.MAX_DELAY) ? builder.setMaxDelay(ofMillis(MAX_DELAY_MS)) : builder;
    }

    private static String getField(String value, int index) {
        return value.split(" ", -1)[index];
    }

    /** A total is {@code <timestamp of the latest record> <count>}. */
    private static String addToTotal(String account, String value, String total) {
        return getField(value, 1) + " " + (Long.parseLong(getField(total, 1)) + 1);
    }

    /** Each record matches only itself. */
    private void addJoin(KStream<String, String> accounts) {
        String name = getName("matches");
        JoinWindows windows = JoinWindows.ofTimeDifferenceAndGrace(ZERO, ofSeconds(4));
        (has(Feature.LEFT_JOIN)
                        ? accounts.leftJoin("pairs", accounts, (left, right) -> left, windows)
                        : accounts.join("pairs", accounts, (left, right) -> left, windows))
                .windowedBy(TimeWindows.ofSizeAndGrace(ofMillis(WINDOW_MS), ZERO))
                .count(name)
                .toStream((key, window, count) -> name + " " + key + " " + window.startMs() + " " + count)
                .to(OUTPUT);
    }

    private void addWindows(StreamsBuilder job, KStream<String, String> accounts) {
        String name = getName("windows");
        String sumsName = getName("sums");
        var windowed = accounts.windowedBy(TimeWindows.ofSizeAndGrace(ofMillis(WINDOW_MS), ofSeconds(graceSeconds)));
        Aggregator<String, String, Long> counter = (key, value, count) -> count + 1;
        var counts = has(Feature.MERGER)
                ? windowed.aggregate(name, () -> 0L, counter, Long::sum, Serdes.Long())
                : windowed.aggregate(name, () -> 0L, counter, Serdes.Long());
        counts.toStream((key, window, count) -> name + " " + key + " " + window.startMs() + " " + count)
                .to(OUTPUT);
        Topic<String, Long> middle = Topic.of("middle", STRINGS, Serdes.Long());
        if (has(Feature.ROLL_UP_TOPIC)) {
            counts.toStream().to(middle);
        }
        (has(Feature.ROLL_UP_TOPIC) ? job.stream(middle) : counts.toStream())
                .keyBy("all", count -> "all", STRINGS)
                .windowedBy(TimeWindows.ofSizeAndGrace(ofMillis(ROLL_UP_MS), ZERO))
                .reduce(sumsName, Long::sum)
                .toStream((key, window, sum) -> sumsName + " " + key + " " + window.startMs() + " " + sum)
                .to(OUTPUT);
    }
}
