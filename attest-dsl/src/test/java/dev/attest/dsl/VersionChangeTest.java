package dev.attest.dsl;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ZERO;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputRecord;
import dev.attest.api.Partitioner;
import dev.attest.api.Partitioning;
import dev.attest.api.Topic;
import dev.attest.api.WindowSpec;
import dev.attest.config.ConfigurationException;
import dev.attest.testkit.TestDriver;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A new version of a job gives exact results, or is refused with a way on that works. */
class VersionChangeTest {
    private static final Serde<String> STRINGS = Serdes.String();
    private static final Topic<String, String> INPUT = Topic.of("input", STRINGS, STRINGS);
    private static final Topic<String, String> OTHER = Topic.of("other", STRINGS, STRINGS);
    private static final Topic<String, String> ROWS = Topic.of("rows", STRINGS, STRINGS);
    private static final Topic<String, String> OUTPUT = Topic.of("output", STRINGS, STRINGS);
    private static final long START_MS = 1_200_000_000_000L;
    private static final long HOUR_MS = 3_600_000;

    private TestDriver driver;

    private static ApplicationBuilder defineJob(Consumer<StreamsBuilder> steps) {
        StreamsBuilder builder = new StreamsBuilder();
        steps.accept(builder);
        return builder.toApplicationBuilder();
    }

    private static ApplicationBuilder defineCounts(
            Function<KStream<String, String>, WindowResults<String, Long>> step) {
        return defineJob(job -> step.apply(job.stream(INPUT))
                .toStream((key, window, count) -> key + "=" + count)
                .to(OUTPUT));
    }

    private void start(ApplicationBuilder job) {
        driver = new TestDriver(job.build(), 2);
        driver.processInput();
    }

    private void deploy(ApplicationBuilder job) {
        driver.processInput();
        driver.crashAndUpgrade(job.build());
        driver.processInput();
    }

    private void assertRefused(ApplicationBuilder job, String... parts) {
        assertThatThrownBy(() -> deploy(job))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContainingAll(parts);
    }

    /** Follows a refusal, after which no worker runs. */
    private void restart(ApplicationBuilder job) {
        driver.crashAndUpgrade(job.build());
    }

    private List<String> readResults() {
        return driver.readOutput(OUTPUT).stream().map(InputRecord::getValue).toList();
    }

    private void closeWindows(long timestampMs) {
        IntStream.range(0, 2).forEach(task -> driver.sendToPartition(INPUT, task, "end", "end", timestampMs));
    }

    private static ApplicationBuilder defineSessions(String name, long gapSeconds) {
        return defineCounts(
                stream -> stream.windowedBy(SessionWindows.ofInactivityGapAndGrace(ofSeconds(gapSeconds), ZERO))
                        .count(name));
    }

    @Test
    void changedSessionGapIsRefusedDespiteTheDropOfItsTimers() {
        start(defineSessions("visits", 60));
        driver.send(INPUT, "a", "", START_MS);
        String timers = "visits-sessions-60000-60001";
        assertRefused(defineSessions("visits", 120).dropStore(timers), "gap of 60000 ms", "dropStore(\"visits\")");

        restart(defineSessions("visits-2", 120).dropStore("visits").dropStore(timers));
        driver.send(INPUT, "a", "", START_MS + HOUR_MS);
        closeWindows(START_MS + 2 * HOUR_MS);
        assertThat(readResults()).containsExactly("a=1");
    }

    private static ApplicationBuilder defineRunningCount() {
        return defineJob(job -> job.stream(INPUT)
                .count("visits")
                .toStream()
                .mapValues(String::valueOf)
                .to(OUTPUT));
    }

    @Test
    void runningCountCannotBecomeSessionsOrSlidingWindows() {
        start(defineRunningCount());
        assertRefused(defineSessions("visits", 60), "holds plain values");
        restart(defineRunningCount());
        assertRefused(
                defineCounts(stream -> stream.windowedBy(SlidingWindows.ofTimeDifferenceAndGrace(ofSeconds(5), ZERO))
                        .count("visits")),
                "would read as sliding windows");
    }

    @Test
    void otherOperationContinuesWithTheValuesOnlyIfItAcceptsThem() {
        Consumer<StreamsBuilder> sum = job -> job.stream(INPUT)
                .aggregate("visits", () -> 0L, (key, value, total) -> total + 10, Serdes.Long())
                .toStream()
                .mapValues(String::valueOf)
                .to(OUTPUT);
        String format = "count: StringSerializer, LongSerializer";
        start(defineRunningCount());
        driver.send(INPUT, "a", "", START_MS);
        assertRefused(defineJob(sum), "acceptStoreFormat(\"visits\", \"" + format + "\")");

        restart(defineJob(sum).acceptStoreFormat("visits", format));
        driver.send(INPUT, "a", "", START_MS);
        assertThat(readResults()).containsExactly("1", "11");
    }

    private static ApplicationBuilder defineJoin(long windowSeconds, long graceSeconds) {
        return defineJob(job -> job.stream(INPUT)
                .join(
                        "pairs",
                        job.stream(OTHER),
                        String::concat,
                        JoinWindows.ofTimeDifferenceAndGrace(ofSeconds(windowSeconds), ofSeconds(graceSeconds)))
                .to(OUTPUT));
    }

    @Test
    void joinDurationsWithTheSameSumAreRefused() {
        start(defineJoin(5, 30));
        assertRefused(defineJoin(30, 5), "match for 5000 ms");
    }

    /** The running count keeps the stage, so that a merger only adds a store and a stage. */
    private static ApplicationBuilder defineTwoCounts(String name, boolean hasMerger) {
        return defineJob(job -> {
            KStream<String, String> keyed = job.stream(INPUT).keyBy("by-value", value -> value, STRINGS);
            var unused = keyed.count("totals");
            var windows = keyed.windowedBy(TimeWindows.ofSizeAndGrace(ofMinutes(1), ZERO));
            Aggregator<String, String, Long> counter = (key, value, count) -> count + 1;
            (hasMerger
                            ? windows.aggregate(name, () -> 0L, counter, Long::sum, Serdes.Long())
                            : windows.aggregate(name, () -> 0L, counter, Serdes.Long()))
                    .toStream((key, window, count) -> key + "=" + count)
                    .to(OUTPUT);
        });
    }

    @Test
    void windowsCannotStartToCombine() {
        start(defineTwoCounts("counts", false));
        assertRefused(defineTwoCounts("counts", true), "results of a combiner", "dropStore(\"counts\")");

        restart(defineTwoCounts("counts-2", true).dropStore("counts"));
        IntStream.range(0, 2).forEach(task -> driver.sendToPartition(INPUT, task, "key", "a", START_MS));
        closeWindows(START_MS + HOUR_MS);
        assertThat(readResults()).containsExactly("a=2");
    }

    @Test
    void windowsCannotStopCombiningDespiteTheDropOfTheCombiner() {
        start(defineTwoCounts("counts", true));
        assertRefused(
                defineTwoCounts("counts", false)
                        .dropStore("counts-combiner")
                        .dropTopic(Topic.managed("counts-partials", STRINGS, STRINGS)),
                "results of a combiner");
    }

    /** With {@code isStaged}, combines the counts of each value, and combines those again for each 10 minutes. */
    private static ApplicationBuilder defineRollUp(boolean isStaged, Duration grace) {
        return defineCounts(stream -> {
            KStream<String, String> input = isStaged ? stream.keyBy("by-value", value -> value, STRINGS) : stream;
            KStream<String, Long> minutes = input.windowedBy(TimeWindows.ofSizeAndGrace(ofMinutes(1), grace))
                    .sideOutputLateData(OTHER)
                    .count("minutes")
                    .toStream();
            return (isStaged ? minutes.keyBy("all", count -> "a", STRINGS) : minutes)
                    .windowedBy(TimeWindows.ofSizeAndGrace(ofMinutes(10), ZERO))
                    .reduce("sums", Long::sum);
        });
    }

    private static ApplicationBuilder migrateGrace(boolean isStaged, Duration former, Duration current) {
        ApplicationBuilder builder = defineRollUp(isStaged, current);
        for (String suffix : isStaged ? List.of("", "-combiner") : List.of("")) {
            builder.migrateWindows(
                            defineWindows("minutes" + suffix, 1, former), defineWindows("minutes" + suffix, 1, current))
                    .migrateWindows(
                            defineWindows("sums" + suffix, 10, former.plusMillis(1)),
                            defineWindows("sums" + suffix, 10, current.plusMillis(1)));
        }
        return builder;
    }

    private static WindowSpec<String, Long> defineWindows(String name, long sizeMinutes, Duration grace) {
        return WindowSpec.tumbling(name, STRINGS, Serdes.Long(), ofMinutes(sizeMinutes), grace);
    }

    /** Each task has its own time at each switch. Every second switch follows before the overdue windows have closed. */
    @ParameterizedTest
    @CsvSource({"true, 3600 10", "false, 3600 10", "true, 3600 1800 10", "true, 3600 600 7200", "true, 10 3600 0"})
    void windowsThatFeedEachOtherLoseNothingWhenGracePeriodsChange(boolean isStaged, String graceSeconds) {
        List<Duration> graces = Stream.of(graceSeconds.split(" "))
                .map(seconds -> ofSeconds(Long.parseLong(seconds)))
                .toList();
        start(
                isStaged
                        ? defineRollUp(true, graces.get(0)).setMaxDelay(ofHours(10))
                        : defineRollUp(false, graces.get(0)));
        driver.setWallClock(Instant.ofEpochMilli(START_MS + 5 * HOUR_MS));
        int[] minutes = {0, 0};
        for (int version = 0; version < graces.size(); version++) {
            if (version > 0) {
                ApplicationBuilder job = migrateGrace(isStaged, graces.get(version - 1), graces.get(version));
                deploy(isStaged ? job.setMaxDelay(ofHours(10)) : job);
                driver.crashAndRecover();
            }
            for (int task = 0; task < 2; task++) {
                for (int count = version == 0 ? 70 + 20 * task : 3; count > 0; count--) {
                    driver.sendToPartition(
                            INPUT, task, isStaged ? "key" : "a", "a", START_MS + 60_000L * minutes[task]++);
                }
            }
        }
        closeWindows(START_MS + 5 * HOUR_MS);

        List<String> expected = new ArrayList<>();
        for (int start = 0; start < minutes[1]; start += 10) {
            int first = Math.max(0, Math.min(10, minutes[0] - start));
            int second = Math.min(10, minutes[1] - start);
            (isStaged ? IntStream.of(first + second) : IntStream.of(first, second))
                    .filter(count -> count > 0)
                    .forEach(count -> expected.add("a=" + count));
        }
        assertThat(readResults()).containsExactlyInAnyOrderElementsOf(expected);
        assertThat(driver.readOutput(OTHER)).isEmpty();
    }

    @Test
    void recordOfAWindowThatStaysClosedDespiteALongerGracePeriodIsLate() {
        start(defineRollUp(false, ZERO));
        closeWindows(START_MS + 120_000);
        deploy(migrateGrace(false, ZERO, ofHours(1)));
        driver.send(INPUT, "a", "late", START_MS);
        assertThat(driver.readOutput(OTHER)).extracting(InputRecord::getValue).containsExactly("late");
    }

    private static ApplicationBuilder defineCount(String name, boolean hasStage) {
        return defineJob(job -> (hasStage ? job.stream(INPUT).repartition("stage") : job.stream(INPUT))
                .count(name)
                .toStream()
                .mapValues(String::valueOf)
                .to(OUTPUT));
    }

    private List<String> countKeys(Partitioner hash) {
        for (int index = 0; index < 20; index++) {
            String key = "key-" + index;
            driver.sendToPartition(INPUT, hash.selectPartition(key.getBytes(UTF_8), 2), key, "", START_MS);
        }
        return readResults();
    }

    @Test
    void stageCanPrecedeAStoreWhoseProducersUseMurmur2() {
        start(defineCount("visits", false));
        assertThat(countKeys(Partitioner.MURMUR2)).containsOnly("1");
        deploy(defineCount("visits", true));
        assertThat(countKeys(Partitioner.MURMUR2)).containsOnly("2");
        deploy(defineCount("visits", false));
        assertThat(countKeys(Partitioner.MURMUR2)).containsOnly("3");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void storeCannotCrossAStageIfItsProducersUseAnotherHash(boolean hadStage) {
        Function<String, ApplicationBuilder> next = name -> hadStage
                ? defineCount(name, false).dropTopic(Topic.managed("stage", STRINGS, STRINGS))
                : defineCount(name, true);
        start(defineCount("visits", hadStage));
        assertThat(countKeys(Partitioner.CRC32)).containsOnly("1");
        assertRefused(next.apply("visits"), "keys would lose their state", "dropStore(\"visits\")");

        restart(next.apply("visits-2").dropStore("visits"));
        assertThat(countKeys(Partitioner.CRC32)).containsOnly("1");
    }

    @Test
    void keysOfAnyTaskShowTheHashOfTheProducers() {
        int taskCount = 18;
        driver = new TestDriver(defineCount("visits", false).build(), taskCount);
        for (int index = 0; index < 200; index++) {
            String key = "key-" + index;
            if (Partitioner.CRC32.selectPartition(key.getBytes(UTF_8), taskCount) == taskCount - 1) {
                driver.sendToPartition(INPUT, taskCount - 1, key, "", START_MS);
            }
        }
        assertRefused(defineCount("visits", true), "keys would lose their state");
    }

    private static ApplicationBuilder defineCountBehindTopic(String name, Partitioning partitioning) {
        return defineJob(job -> {
            job.stream(INPUT).to(OTHER, partitioning);
            job.stream(OTHER).count(name).toStream().mapValues(String::valueOf).to(OUTPUT);
        });
    }

    @ParameterizedTest
    @CsvSource({"SAME_AS_INPUT, KEY_HASH", "KEY_HASH, SAME_AS_INPUT"})
    void storeCannotFollowAnotherPartitioningOfItsTopic(Partitioning former, Partitioning current) {
        start(defineCountBehindTopic("visits", former));
        assertThat(countKeys(Partitioner.CRC32)).containsOnly("1");
        assertRefused(
                defineCountBehindTopic("visits", current), "keys would lose their state", "dropStore(\"visits\")");

        restart(defineCountBehindTopic("visits-2", current).dropStore("visits"));
        assertThat(countKeys(Partitioner.CRC32)).hasSize(20).containsOnly("1");
        assertThat(countKeys(Partitioner.CRC32)).hasSize(20).containsOnly("2");
    }

    private static ApplicationBuilder defineWindowCount(boolean hasStage) {
        return defineJob(job -> {
            KStream<String, Long> results = job.stream(INPUT)
                    .windowedBy(TimeWindows.ofSizeAndGrace(ofMinutes(1), ZERO))
                    .count("minutes")
                    .toStream();
            (hasStage ? results.repartition("stage") : results)
                    .count("total")
                    .toStream()
                    .mapValues(String::valueOf)
                    .to(OUTPUT);
        });
    }

    @Test
    void storeOfAHandlerCannotCrossAStageIfTheProducersUseAnotherHash() {
        start(defineWindowCount(false));
        assertThat(countKeys(Partitioner.CRC32)).isEmpty();
        assertRefused(defineWindowCount(true), "keys would lose their state", "dropStore(\"total\")");
    }

    @Test
    void addedStreamThatBringsTheFirstStageKeepsItsHistory() {
        start(defineRunningCount());
        closeWindows(START_MS + HOUR_MS);
        assertThat(readResults()).hasSize(2);

        restart(defineJob(job -> {
            var unused = job.stream(INPUT).count("visits");
            job.stream(OTHER, record -> Long.parseLong(record.requireValue()))
                    .windowedBy(TimeWindows.ofSizeAndGrace(ofMinutes(1), ZERO))
                    .count("history")
                    .toStream((key, window, count) -> key + "=" + count)
                    .to(OUTPUT);
        }));
        driver.send(OTHER, "a", "" + START_MS, START_MS);
        driver.send(OTHER, "a", "" + (START_MS + 2 * HOUR_MS), START_MS);
        assertThat(readResults()).containsExactly("a=1");
    }

    private static ApplicationBuilder defineLookup(String reading) {
        return defineJob(job -> {
            KStream<String, String> stream = job.stream(INPUT);
            switch (reading) {
                case "stream" -> job.stream(ROWS).foreach((key, value) -> {});
                case "table" -> stream = stream.leftJoin("lookup", job.table(ROWS), (value, row) -> "row " + row);
                case "globalTable" ->
                    stream = stream.leftJoin(
                            "lookup", job.globalTable(ROWS), (key, value) -> key, (value, row) -> "row " + row);
                default -> {}
            }
            stream.to(OUTPUT);
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"stream", "table"})
    void topicThatIsReadInAnotherWayMustBeDroppedFirst(String former) {
        String current = former.equals("stream") ? "table" : "globalTable";
        start(defineLookup(former));
        driver.send(ROWS, "a", "1", START_MS);
        assertRefused(defineLookup(current), "table 'rows' would lack the earlier rows");

        restart(defineLookup("none").dropTopic(ROWS).dropStore("rows"));
        deploy(defineLookup(current));
        driver.send(INPUT, "a", "", START_MS + 1);
        assertThat(readResults()).containsExactly("row 1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"globalTable", "table", "tableWithSuccessor"})
    void recordBehindStreamTimeFindsTheOlderRowOfAnAddedTable(String kind) {
        Function<Boolean, ApplicationBuilder> versions = hasTable -> defineJob(job -> {
            KStream<String, String> stream = job.stream(INPUT).repartition("stage");
            var unused = stream.count("visits");
            if (hasTable && kind.equals("globalTable")) {
                stream.leftJoin("lookup", job.globalTable(ROWS), (key, value) -> key, (value, row) -> "row " + row)
                        .to(OUTPUT);
            } else if (hasTable) {
                KTable<String, String> table = job.table(ROWS);
                stream.leftJoin("lookup", table, (value, row) -> "row " + row).to(OUTPUT);
                if (kind.equals("tableWithSuccessor")) {
                    table.toStream().to(OTHER);
                }
            }
        });
        start(versions.apply(false));
        driver.send(INPUT, "a", "", START_MS);
        driver.processInput();

        driver.crashAndUpgrade(versions.apply(true).build());
        driver.send(ROWS, "a", "1", START_MS - HOUR_MS);
        driver.send(INPUT, "a", "", START_MS - 1_000);
        assertThat(readResults()).containsExactly("row 1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void addedGlobalTableHasItsRowsInATaskThatIsBehind(boolean isOrderedBefore) {
        Function<Boolean, ApplicationBuilder> versions = hasTable -> defineJob(job -> {
            KStream<String, String> stream = job.stream(INPUT);
            if (isOrderedBefore) {
                job.stream(OTHER)
                        .repartition("stage")
                        .deduplicate("seen", value -> value, STRINGS, ofHours(1))
                        .to(OUTPUT);
            }
            (hasTable
                            ? stream.leftJoin(
                                    "lookup",
                                    job.globalTable(ROWS),
                                    (key, value) -> value,
                                    (value, row) -> "row " + row)
                            : stream)
                    .to(OUTPUT);
        });
        // An idle partition then stays behind the other one.
        start(isOrderedBefore ? versions.apply(false).setMaxDelay(ofHours(2)) : versions.apply(false));
        driver.setWallClock(Instant.ofEpochMilli(START_MS + 2 * HOUR_MS));
        for (Topic<String, String> topic : isOrderedBefore ? List.of(INPUT, OTHER) : List.of(INPUT)) {
            driver.sendToPartition(topic, 0, "ahead", "ahead", START_MS + HOUR_MS);
            driver.sendToPartition(topic, 1, "behind", "behind", START_MS);
        }
        var unused = readResults();

        driver.crashAndUpgrade(versions.apply(true).build());
        driver.sendToPartition(ROWS, 0, "EUR", "1.1", START_MS - HOUR_MS);
        driver.sendToPartition(INPUT, 1, "behind", "EUR", START_MS + 1);
        assertThat(readResults()).filteredOn(result -> result.startsWith("row")).containsExactly("row 1.1");
    }
}
