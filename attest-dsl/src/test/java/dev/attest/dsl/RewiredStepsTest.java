package dev.attest.dsl;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputRecord;
import dev.attest.api.Topic;
import dev.attest.api.WindowSpec;
import dev.attest.config.ConfigurationException;
import dev.attest.testkit.TestDriver;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A new version changes what precedes a step, and keeps the step. */
class RewiredStepsTest {
    private static final Serde<String> STRINGS = Serdes.String();
    private static final Topic<String, String> INPUT = Topic.of("input", STRINGS, STRINGS);
    private static final Topic<String, String> OTHER = Topic.of("other", STRINGS, STRINGS);
    private static final Topic<String, Long> MIDDLE = Topic.of("middle", STRINGS, Serdes.Long());
    private static final Topic<String, Long> OUTPUT = Topic.of("output", STRINGS, Serdes.Long());
    private static final long START_MS = 1_200_000_000_000L;
    private static final long END_MS = START_MS + ofHours(9).toMillis();

    private TestDriver driver;

    private void start(ApplicationBuilder job) {
        driver = new TestDriver(job.build(), 2);
        // No partition gets a floor, so each task has its own time.
        driver.setWallClock(Instant.ofEpochMilli(END_MS));
    }

    private void deploy(ApplicationBuilder job) {
        driver.processInput();
        driver.crashAndUpgrade(job.build());
        driver.processInput();
    }

    private void closeWindows(List<Topic<String, String>> topics) {
        for (Topic<String, String> topic : topics) {
            IntStream.range(0, 2)
                    .forEach(task -> driver.sendToPartition(topic, task, "end-" + topic.name(), "", END_MS));
        }
    }

    private long sumResults() {
        return driver.readOutput(OUTPUT).stream()
                .mapToLong(InputRecord::requireValue)
                .sum();
    }

    private static WindowSpec<String, Long> defineWindows(String name, Duration grace) {
        return WindowSpec.tumbling(name, STRINGS, Serdes.Long(), ofMinutes(1), grace);
    }

    /** Only the first windows have {@code grace} in their definition. The steps behind the topic are delayed by it. */
    private static ApplicationBuilder defineRollUp(String receivers, Duration grace) {
        StreamsBuilder job = new StreamsBuilder();
        job.stream(INPUT)
                .windowedBy(TimeWindows.ofSizeAndGrace(ofMinutes(1), grace))
                .count("minutes")
                .toStream()
                .to(MIDDLE);
        KStream<String, Long> stream = job.stream(MIDDLE);
        for (String receiver : receivers.split(" ", -1)) {
            stream = switch (receiver) {
                case "stage" -> stream.repartition(receiver);
                case "sessions" ->
                    stream.windowedBy(SessionWindows.ofInactivityGapAndGrace(ofSeconds(1), ZERO))
                            .reduce(receiver, Long::sum)
                            .toStream();
                default ->
                    stream.windowedBy(TimeWindows.ofSizeAndGrace(ofMinutes(1), ZERO))
                            .reduce(receiver, Long::sum)
                            .toStream();
            };
        }
        stream.to(OUTPUT);
        return job.toApplicationBuilder().setMaxDelay(ofHours(10));
    }

    @ParameterizedTest
    @CsvSource({
        "sums, 3600 10",
        "sessions sums, 3600 10",
        "sums sessions stage totals, 3600 10",
        "sessions stage sums, 3600 1800 0",
        "sums sessions, 3600 600 7200",
        "sums stage totals, 10 3600 0 3600"
    })
    void stepsBehindATopicLoseNothingWhenAGracePeriodChanges(String receivers, String graceSeconds) {
        List<Duration> graces = Stream.of(graceSeconds.split(" "))
                .map(seconds -> ofSeconds(Long.parseLong(seconds)))
                .toList();
        start(defineRollUp(receivers, graces.get(0)));
        int[] minutes = {0, 0};
        for (int version = 0; version < graces.size(); version++) {
            if (version > 0) {
                deploy(defineRollUp(receivers, graces.get(version))
                        .migrateWindows(
                                defineWindows("minutes", graces.get(version - 1)),
                                defineWindows("minutes", graces.get(version))));
                driver.crashAndRecover();
            }
            for (int task = 0; task < 2; task++) {
                for (int count = version == 0 ? 70 + 20 * task : 3; count > 0; count--) {
                    driver.sendToPartition(INPUT, task, "key-" + task, "", START_MS + 60_000L * minutes[task]++);
                }
            }
        }
        closeWindows(List.of(INPUT));
        driver.setWallClock(Instant.ofEpochMilli(END_MS).plus(ofHours(11)));

        assertThat(sumResults()).isEqualTo(minutes[0] + minutes[1]);
    }

    @Test
    void addedStepsAreDelayedAlthoughAnotherOperatorIsAhead() {
        StreamsBuilder first = new StreamsBuilder();
        first.stream(OTHER).foreach((key, value) -> {});
        start(first.toApplicationBuilder());
        closeWindows(List.of(OTHER));
        StreamsBuilder next = new StreamsBuilder();
        next.stream(OTHER).foreach((key, value) -> {});
        next.stream(INPUT, InputRecord::getTimestampMs)
                .windowedBy(TimeWindows.ofSizeAndGrace(ofMinutes(1), ofMinutes(1)))
                .count("minutes")
                .toStream()
                .to(MIDDLE);
        next.stream(MIDDLE)
                .windowedBy(TimeWindows.ofSizeAndGrace(ofMinutes(1), ZERO))
                .reduce("sums", Long::sum)
                .toStream()
                .to(OUTPUT);

        deploy(next.toApplicationBuilder().setMaxDelay(ofHours(10)));
        IntStream.range(0, 50)
                .forEach(minute -> driver.sendToPartition(INPUT, minute % 2, "key", "", START_MS + 60_000L * minute));
        closeWindows(List.of(INPUT));
        driver.setWallClock(Instant.ofEpochMilli(END_MS).plus(ofHours(11)));

        assertThat(sumResults()).isEqualTo(50);
    }

    private static ApplicationBuilder defineJoin(boolean isLeftJoin, boolean isStaged, boolean isSwapped) {
        StreamsBuilder job = new StreamsBuilder();
        KStream<String, String> left = job.stream(isSwapped ? OTHER : INPUT);
        KStream<String, String> right = job.stream(isSwapped ? INPUT : OTHER);
        JoinWindows windows = JoinWindows.ofTimeDifferenceAndGrace(ofSeconds(5), ofMinutes(10));
        KStream<String, String> pairs = (isLeftJoin
                        ? left.leftJoin("pairs", right, (first, second) -> first + second, windows)
                        : left.join("pairs", right, (first, second) -> first + second, windows))
                .withValueSerde(STRINGS);
        (isStaged ? pairs.repartition("stage") : pairs)
                .windowedBy(TimeWindows.ofSizeAndGrace(ofMinutes(1), ZERO))
                .count("counts")
                .toStream()
                .to(OUTPUT);
        return isStaged ? job.toApplicationBuilder().setMaxDelay(ofHours(10)) : job.toApplicationBuilder();
    }

    /** The windows allow for a left join in their grace period, and for an inner one in a delay. */
    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false", "false, true"})
    void windowsCountEveryPairWhenTheKindOfTheirJoinChanges(boolean wasLeftJoin, boolean isStaged) {
        start(defineJoin(wasLeftJoin, isStaged, false));
        IntStream.range(0, 300)
                .forEach(index ->
                        driver.sendToPartition(INPUT, index % 2, "key-" + index, "", START_MS + 1_000L * index));
        IntStream.range(0, 2)
                .forEach(task -> driver.sendToPartition(OTHER, task, "key-" + (298 + task), "", START_MS + 299_000));
        WindowSpec<String, Long> behindLeftJoin = defineWindows("counts", ofMillis(605_001));
        WindowSpec<String, Long> behindInnerJoin = defineWindows("counts", ZERO);

        deploy(defineJoin(!wasLeftJoin, isStaged, false)
                .migrateWindows(
                        wasLeftJoin ? behindLeftJoin : behindInnerJoin,
                        wasLeftJoin ? behindInnerJoin : behindLeftJoin));
        IntStream.range(0, 298)
                .forEach(index ->
                        driver.sendToPartition(OTHER, index % 2, "key-" + index, "", START_MS + 1_000L * index));
        closeWindows(List.of(INPUT, OTHER));

        assertThat(sumResults()).isEqualTo(300);
    }

    @Test
    void swappedSidesOfAJoinAreRefused() {
        start(defineJoin(false, false, false));

        assertThatThrownBy(() -> deploy(defineJoin(false, false, true)))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContainingAll("'pairs-left'", "'pairs-right'", "Keep the sides");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void outputCannotCrossAStageThatStays(boolean wasStaged) {
        Function<Boolean, ApplicationBuilder> versions = isStaged -> {
            StreamsBuilder job = new StreamsBuilder();
            KStream<String, String> input = job.stream(INPUT);
            KStream<String, String> staged = input.repartition("stage");
            var unused = staged.count("counts");
            (isStaged ? staged : input).to(OTHER);
            return job.toApplicationBuilder();
        };
        start(versions.apply(wasStaged));

        assertThatThrownBy(() -> deploy(versions.apply(!wasStaged)))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("writes topic other across stage test-stage");
    }

    /** Another step keeps the stage {@code stageName}. */
    private static ApplicationBuilder defineCount(String position, String stageName) {
        StreamsBuilder job = new StreamsBuilder();
        KStream<String, String> input = job.stream(INPUT);
        KStream<String, String> staged = input.repartition(stageName);
        staged.foreach((key, value) -> {});
        (position.equals("before") ? input : position.equals("behind") ? staged : input.repartition("own"))
                .count("counts")
                .toStream()
                .to(OUTPUT);
        return job.toApplicationBuilder();
    }

    @ParameterizedTest
    @ValueSource(strings = {"before behind", "behind before", "behind own"})
    void storeCanCrossOnlyAStageThatGetsAnotherName(String change) {
        String[] positions = change.split(" ", -1);
        start(defineCount(positions[0], "stage"));
        driver.send(INPUT, "key", "", START_MS);

        assertThatThrownBy(() -> deploy(defineCount(positions[1], "stage")))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("moves store 'counts' across stage test-stage");
        driver.crashAndUpgrade(defineCount(positions[1], "stage-2")
                .dropTopic(Topic.managed("stage", STRINGS, STRINGS))
                .build());
        driver.send(INPUT, "key", "", START_MS);

        assertThat(driver.readOutput(OUTPUT)).extracting(InputRecord::getValue).containsExactly(1L, 2L);
    }

    private static <V> ApplicationBuilder defineStagedCount(String stage, Serde<V> serde, V value) {
        StreamsBuilder job = new StreamsBuilder();
        job.stream(INPUT)
                .mapValues(text -> value)
                .withValueSerde(serde)
                .repartition(stage)
                .count("counts")
                .toStream()
                .to(OUTPUT);
        return job.toApplicationBuilder();
    }

    @Test
    void stageWithAnotherSerdeNeedsAnotherName() {
        start(defineStagedCount("first", Serdes.Long(), 1L));
        driver.send(INPUT, "key", "", START_MS);

        assertThatThrownBy(() -> deploy(defineStagedCount("first", Serdes.Double(), 1.0)))
                .hasMessageContaining("Give the stage another name");

        start(defineStagedCount("first", Serdes.Long(), 1L));
        driver.send(INPUT, "key", "", START_MS);
        deploy(defineStagedCount("second", Serdes.Double(), 1.0)
                .dropTopic(Topic.managed("first", STRINGS, Serdes.Long())));
        driver.send(INPUT, "key", "", START_MS);
        assertThat(driver.readOutput(OUTPUT)).map(InputRecord::getValue).containsExactly(1L, 2L);
    }

    private static ApplicationBuilder defineTableJoin(boolean writesUpdates) {
        StreamsBuilder job = new StreamsBuilder();
        KTable<String, String> rows = job.table(OTHER);
        job.stream(INPUT)
                .repartition("stage")
                .join("joined", rows, (value, row) -> Long.parseLong(row))
                .to(OUTPUT);
        if (writesUpdates) {
            rows.toStream().mapValues(row -> Long.parseLong(row)).to(MIDDLE);
        }
        return job.toApplicationBuilder().setMaxDelay(ofHours(10));
    }

    /** The table is 100 rows ahead of the stage's records, because the input of one task is idle. */
    @ParameterizedTest
    @ValueSource(strings = {"true", "true true", "true false", "true false true"})
    void waitingRecordsJoinTheRowsOfTheirTimeWhenTheTableGetsASuccessor(String versions) {
        start(defineTableJoin(false));
        LongConsumer sendMinute = minute -> {
            driver.send(OTHER, "key", Long.toString(minute), START_MS + 60_000 * minute);
            driver.sendToPartition(INPUT, 0, "key", "", START_MS + 60_000 * minute + 1);
        };
        LongStream.range(0, 100).forEach(sendMinute);
        assertThat(driver.readOutput(OUTPUT)).isEmpty();

        long idleTimeMs = START_MS;
        for (String writesUpdates : versions.split(" ", -1)) {
            deploy(defineTableJoin(Boolean.parseBoolean(writesUpdates)));
            idleTimeMs += ofMinutes(20).toMillis();
            driver.sendToPartition(INPUT, 1, "no row", "", idleTimeMs);
        }
        LongStream.range(100, 110).forEach(sendMinute);
        driver.setWallClock(Instant.ofEpochMilli(END_MS).plus(ofHours(11)));

        assertThat(driver.readOutput(OUTPUT))
                .map(InputRecord::getValue)
                .isEqualTo(LongStream.range(0, 110).boxed().toList());
        if (versions.endsWith("true")) {
            assertThat(driver.readOutput(MIDDLE))
                    .map(InputRecord::getValue)
                    .isEqualTo(LongStream.range(100, 110).boxed().toList());
        }
    }

    /** In 0.4.0, the merge had no stage, and its windows did not combine. */
    @Test
    void stageBehindAMergeOfTwoHashesMakesNoWindowsCombine() {
        StreamsBuilder job = new StreamsBuilder();
        job.stream(INPUT)
                .merge(job.stream(OTHER).repartition("other-by-key"))
                .deduplicate("seen", value -> value, STRINGS, ofHours(1))
                .keyBy("by-value", value -> value, STRINGS)
                .windowedBy(TimeWindows.ofSizeAndGrace(ofMinutes(1), ZERO))
                .count("counts")
                .toStream()
                .to(OUTPUT);

        assertThat(job.describe())
                .contains("stage(seen-repartition)", "stage(by-value)")
                .doesNotContain("counts-partials");
    }
}
