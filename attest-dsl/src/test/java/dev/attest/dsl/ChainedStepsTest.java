package dev.attest.dsl;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ZERO;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.InputRecord;
import dev.attest.api.Partitioner;
import dev.attest.api.Partitioning;
import dev.attest.api.Topic;
import dev.attest.testkit.TestDriver;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No record is lost or changes its task between two steps, whatever delays or partitions it. */
class ChainedStepsTest {
    private static final Serde<String> STRINGS = Serdes.String();
    private static final Topic<String, String> INPUT = Topic.of("input", STRINGS, STRINGS);
    private static final Topic<String, String> OTHER = Topic.of("other", STRINGS, STRINGS);
    private static final Topic<String, String> MIDDLE = Topic.of("middle", STRINGS, STRINGS);
    private static final Topic<String, String> LATE = Topic.of("late", STRINGS, STRINGS);
    private static final Topic<String, Long> COUNTS = Topic.of("counts", STRINGS, Serdes.Long());
    private static final TimeWindows SHORT_WINDOWS = TimeWindows.ofSizeAndGrace(ofMillis(10), ZERO);
    private static final int TASK_COUNT = 2;

    private final StreamsBuilder builder = new StreamsBuilder();
    private final KStream<String, String> input = builder.stream(INPUT);

    /** Each gives one result with the value 1 for a record that has no neighbor. */
    enum Receiver {
        TUMBLING,
        COMBINED,
        SLIDING,
        SESSIONS,
        JOIN;

        KStream<String, Long> countRecords(KStream<String, String> stream) {
            KStream<String, String> typed = stream.withValueSerde(STRINGS);
            KStream<String, String> tapped = typed.sideOutputLateData(LATE);
            return switch (this) {
                case TUMBLING -> tapped.windowedBy(SHORT_WINDOWS).count("next").toStream();
                case COMBINED ->
                    typed.keyBy("by-value", value -> value, STRINGS)
                            .windowedBy(SHORT_WINDOWS)
                            .sideOutputLateData(LATE)
                            .count("next")
                            .toStream();
                case SLIDING ->
                    tapped.windowedBy(SlidingWindows.ofTimeDifferenceAndGrace(ofMillis(5), ZERO))
                            .count("next")
                            .toStream();
                case SESSIONS ->
                    tapped.windowedBy(SessionWindows.ofInactivityGapAndGrace(ofMillis(5), ZERO))
                            .count("next")
                            .toStream();
                case JOIN ->
                    tapped.join("next", typed, (left, right) -> 1L, JoinWindows.ofTimeDifferenceAndGrace(ZERO, ZERO));
            };
        }
    }

    @ParameterizedTest
    @EnumSource
    void resultsOfAnInnerJoinAreNotLate(Receiver receiver) {
        JoinWindows range = JoinWindows.ofTimeDifferenceAndGrace(ofMillis(5), ofMillis(300));
        receiver.countRecords(input.join("pairs", builder.stream(OTHER), String::concat, range))
                .to(COUNTS);
        TestDriver driver = new TestDriver(builder.build(), TASK_COUNT);

        for (long timestampMs : List.of(1_200L, 1_000L, 1_400L, 1_100L)) {
            driver.send(INPUT, "key", "a", timestampMs);
            driver.send(OTHER, "key", "b", timestampMs);
            driver.processInput();
            driver.crashAndRecover();
        }
        advanceTime(driver);

        assertThat(readCounts(driver)).containsExactly(1L, 1L, 1L, 1L);
        assertThat(driver.readOutput(LATE)).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void windowResultsAreNotLateBehindATopicOfTheJob(Receiver receiver) {
        receiver.countRecords(builder.stream(MIDDLE)).to(COUNTS);
        input.windowedBy(TimeWindows.ofSizeAndGrace(ofMillis(100), ofMillis(500)))
                .reduce("first", String::concat)
                .toStream()
                .to(MIDDLE);
        TestDriver driver = new TestDriver(builder.build(), TASK_COUNT);

        IntStream.range(10, 14).forEach(index -> driver.send(INPUT, "key", "a", 100L * index));
        advanceTime(driver);

        assertThat(readCounts(driver)).containsExactly(1L, 1L, 1L, 1L);
        assertThat(driver.readOutput(LATE)).isEmpty();
    }

    @Test
    void lateOutputPassesAMerge() {
        input.sideOutputLateData(LATE)
                .merge(builder.stream(OTHER))
                .windowedBy(SHORT_WINDOWS)
                .count("windows")
                .toStream()
                .to(COUNTS);
        TestDriver driver = new TestDriver(builder.build());

        driver.send(INPUT, "key", "timely", 100);
        driver.send(INPUT, "key", "late", 1);

        assertThat(driver.readOutput(LATE)).extracting(InputRecord::getValue).containsExactly("late");
    }

    @Test
    void lateRecordsOfACombinerAreInThePartitionOfTheirKey() {
        input.keyBy("by-value", value -> value, STRINGS)
                .windowedBy(SHORT_WINDOWS)
                .sideOutputLateData(LATE)
                .count("windows")
                .toStream()
                .to(COUNTS);
        TestDriver driver = new TestDriver(builder.build(), TASK_COUNT);

        advanceTime(driver);
        IntStream.range(0, TASK_COUNT).forEach(task -> driver.sendToPartition(INPUT, task, "key", "card", 1));

        int expected = Partitioner.MURMUR2.selectPartition("card".getBytes(UTF_8), TASK_COUNT);
        assertThat(driver.readOutput(LATE))
                .extracting(InputRecord::getPartition)
                .containsExactly(expected, expected);
    }

    @Test
    void mergeOfASourceAndAStageGivesAKeyOneState() {
        input.merge(builder.stream(OTHER).keyBy("by-value", value -> value, STRINGS))
                .count("totals")
                .toStream()
                .to(COUNTS);
        TestDriver driver = new TestDriver(builder.build(), TASK_COUNT);

        int otherTask = 1 - Partitioner.MURMUR2.selectPartition("key".getBytes(UTF_8), TASK_COUNT);
        driver.sendToPartition(INPUT, otherTask, "key", "", 1);
        driver.send(OTHER, "", "key", 2);

        assertThat(readCounts(driver)).containsExactly(1L, 2L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void topicThatKeepsTheTasksOfAStageGivesAKeyOneStateWithASource(boolean isSourceWritten) {
        Topic<String, String> middle = Topic.of("middle", STRINGS, STRINGS);
        builder.stream(OTHER).keyBy("by-value", value -> value, STRINGS).to(middle, Partitioning.SAME_AS_INPUT);
        if (isSourceWritten) {
            input.to(middle, Partitioning.SAME_AS_INPUT);
        }
        (isSourceWritten ? builder.stream(middle) : input.merge(builder.stream(middle)))
                .count("totals")
                .toStream()
                .to(COUNTS);
        TestDriver driver = new TestDriver(builder.build(), TASK_COUNT);

        int otherTask = 1 - Partitioner.MURMUR2.selectPartition("key".getBytes(UTF_8), TASK_COUNT);
        driver.sendToPartition(INPUT, otherTask, "key", "", 1);
        driver.send(OTHER, "", "key", 2);

        assertThat(readCounts(driver)).containsExactly(1L, 2L);
    }

    @Test
    void combinedAggregateCanExceedTheSizeOfARecord() {
        input.keyBy("by-page", value -> "page", STRINGS)
                .windowedBy(SHORT_WINDOWS)
                .reduce("visitors", String::concat)
                .toStream((key, window, visitors) -> (long) visitors.length())
                .to(COUNTS);
        TestDriver driver = new TestDriver(builder.build(), TASK_COUNT);

        IntStream.range(0, 25).forEach(index -> driver.send(INPUT, "key", "x".repeat(50_000), 1));
        advanceTime(driver);

        assertThat(readCounts(driver)).containsExactly(1_250_000L);
    }

    private static void advanceTime(TestDriver driver) {
        IntStream.range(0, TASK_COUNT).forEach(task -> driver.sendToPartition(INPUT, task, "end", "end", 100_000));
    }

    private static List<Long> readCounts(TestDriver driver) {
        return driver.readOutput(COUNTS).stream().map(InputRecord::getValue).toList();
    }
}
