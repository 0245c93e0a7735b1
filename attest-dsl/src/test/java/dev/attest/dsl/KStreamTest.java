package dev.attest.dsl;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.CommittedState;
import dev.attest.api.InputRecord;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.StoreSpec;
import dev.attest.api.Topic;
import dev.attest.testkit.TaskHaltedException;
import dev.attest.testkit.TestDriver;
import java.util.List;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

/** What the random pipelines of attest-faults leave out. */
class KStreamTest {
    private static final Topic<String, String> INPUT = Topic.of("input", Serdes.String(), Serdes.String());
    private static final Topic<String, String> OTHER = Topic.of("other", Serdes.String(), Serdes.String());
    private static final Topic<String, String> OUTPUT = Topic.of("output", Serdes.String(), Serdes.String());
    private static final JoinWindows RANGE = JoinWindows.ofTimeDifferenceAndGrace(ofMillis(10), ZERO);

    private final StreamsBuilder builder = new StreamsBuilder();
    private final KStream<String, String> input = builder.stream(INPUT);

    @Test
    void statelessStepsPassNullsAndHeadersThroughAStage() {
        input.mapValues(value -> value)
                .withValueSerde(Serdes.String())
                .repartition("stage")
                .to(OUTPUT);
        TestDriver driver = new TestDriver(builder.build(), 2);

        driver.send(INPUT, null, null, 7, new RecordHeader("trace", new byte[] {1}));

        InputRecord<String, String> result = driver.readOutput(OUTPUT).get(0);
        assertThat(describe(result)).isEqualTo("null=null@7");
        assertThat(result.getHeaders()).containsExactly(new RecordHeader("trace", new byte[] {1}));
    }

    @Test
    void nullKeyHaltsInTheNameOfItsStep() {
        input.count("totals");
        TestDriver driver = new TestDriver(builder.build());

        driver.send(INPUT, null, "value", 1);

        assertThatThrownBy(driver::processInput)
                .isInstanceOf(TaskHaltedException.class)
                .hasMessageContaining("key is null in step count(totals)");
    }

    @Test
    void badRecordHasNoEffectInAnyBranch() {
        KTable<String, Long> totals = input.count("totals");
        input.mapValues(value -> value.substring(1)).to(OUTPUT);
        TestDriver driver = new TestDriver(
                builder.toApplicationBuilder().setDeadLetterTopic(OTHER.name()).build());

        driver.send(INPUT, "key", "", 1);
        driver.send(INPUT, "key", "good", 2);

        assertThat(readLines(driver, OUTPUT)).containsExactly("key=ood@2");
        assertThat(readLines(driver, OTHER)).containsExactly("key=@1");
        Long total = driver.readCommitted(
                0, state -> state.getKeyValueStore(totals.getStore()).get("key"));
        assertThat(total).isEqualTo(1);
    }

    @Test
    void tableIsJoinedAndStreamed() {
        KTable<String, String> table = builder.table(OTHER);
        table.toStream()
                .merge(input.leftJoin("rows", table, (value, row) -> value + row))
                .to(OUTPUT);
        TestDriver driver = new TestDriver(builder.build());

        driver.send(OTHER, "key", "1", 1);
        driver.send(INPUT, "key", "a", 1);
        driver.send(OTHER, "key", null, 2);
        driver.send(INPUT, "key", "b", 3);

        assertThat(readLines(driver, OUTPUT)).containsExactly("key=1@1", "key=a1@1", "key=null@2", "key=bnull@3");
    }

    @Test
    void globalJoinFindsTheRowOfTheSameTimestamp() {
        input.leftJoin("rows", builder.globalTable(OTHER), (key, value) -> key, (value, row) -> value + row)
                .to(OUTPUT);
        TestDriver driver = new TestDriver(builder.build(), 2);

        for (int index = 0; index < 4; index++) {
            driver.send(INPUT, "key", "a", index);
            driver.send(OTHER, "key", Integer.toString(index), index);
        }

        assertThat(readLines(driver, OUTPUT)).containsExactly("key=a0@0", "key=a1@1", "key=a2@2", "key=a3@3");
    }

    @Test
    void streamJoinsATableOfAnotherKey() {
        KTable<String, String> table = builder.stream(OTHER)
                .map((key, value) -> KeyValue.pair(value, key))
                .withKeySerde(Serdes.String())
                .withValueSerde(Serdes.String())
                .toTable("owners");
        input.join("lookup", table, String::concat).to(OUTPUT);
        TestDriver driver = new TestDriver(builder.build(), 4);

        for (int index = 0; index < 8; index++) {
            driver.send(OTHER, "owner-" + index, "key", 10L * index);
            driver.send(INPUT, "key", "", 10L * index + 5);
        }

        assertThat(readLines(driver, OUTPUT)).hasSize(8).allMatch(line -> line.matches("key=owner-(\\d)@\\1?5"));
    }

    @Test
    void streamJoinsItselfByTwoKeys() {
        input.repartition("by-key")
                .join("pairs", input.keyBy("by-value", value -> value, Serdes.String()), String::concat, RANGE)
                .to(OUTPUT);
        TestDriver driver = new TestDriver(builder.build(), 3);

        driver.send(INPUT, "a", "b", 1);
        driver.send(INPUT, "b", "c", 2);

        assertThat(readLines(driver, OUTPUT)).containsExactly("b=cb@2");
    }

    @Test
    void unmatchedResultOfATimerBehindAStageIsKept() {
        input.<String>processWithTimers("delay", context -> new StreamProcessor<>() {
                    @Override
                    public void process(String key, String value) {
                        context.scheduleTimer(context.getTimestampMs() + 5);
                    }

                    @Override
                    public void onTimer(String key, long timeMs) {
                        context.forward("due");
                    }
                })
                .withValueSerde(Serdes.String())
                .repartition("stage")
                .leftJoin("pairs", builder.stream(OTHER), (left, right) -> left + right, RANGE)
                .to(OUTPUT);
        TestDriver driver = new TestDriver(builder.build());

        driver.send(INPUT, "key", "", 1);
        driver.send(OTHER, "other", "", 100);

        assertThat(readLines(driver, OUTPUT)).containsExactly("key=duenull@6");
    }

    @Test
    void joinKeepsARecordThatIsFarAheadUntilItsTime() {
        input.leftJoin("pairs", builder.stream(OTHER), String::concat, RANGE).to(OUTPUT);
        TestDriver driver = new TestDriver(builder.build());
        long timestampMs = TestDriver.START_TIME.plusSeconds(7_200).toEpochMilli();
        driver.send(INPUT, "key", "ahead", timestampMs);
        driver.processInput();

        driver.setWallClock(TestDriver.START_TIME.plusSeconds(7_200));
        driver.send(OTHER, "key", "-match", timestampMs);

        assertThat(readLines(driver, OUTPUT)).containsExactly("key=ahead-match@" + timestampMs);
    }

    @Test
    void manyRecordsOfOneKeyAndTimeAllExpire() {
        input.leftJoin("pairs", builder.stream(OTHER), (left, right) -> left, RANGE)
                .to(OUTPUT);
        TestDriver driver = new TestDriver(builder.build());

        for (int index = 0; index < 512; index++) {
            driver.send(INPUT, "key", Integer.toString(index), 1);
        }
        driver.send(OTHER, "other", "", 100);

        assertThat(readLines(driver, OUTPUT)).hasSize(512).doesNotHaveDuplicates();
    }

    @Test
    void closedWindowsLeaveNoStateAndLateRecordsAreCounted() {
        input.windowedBy(SlidingWindows.ofTimeDifferenceAndGrace(ofMillis(10), ofMillis(2)))
                .count("sliding")
                .toStream()
                .foreach((key, count) -> {});
        input.windowedBy(SessionWindows.ofInactivityGapAndGrace(ofMillis(3), ofMillis(2)))
                .count("sessions")
                .toStream()
                .foreach((key, count) -> {});
        input.outerJoin("pairs", input, (left, right) -> "", RANGE).foreach((key, value) -> {});
        builder.stream(OTHER).foreach((key, value) -> {});
        var application = builder.build();
        TestDriver driver = new TestDriver(application);

        for (long timestampMs : List.of(0, 5, 5, 30, 41)) {
            driver.send(INPUT, "key", "", timestampMs);
        }
        driver.send(INPUT, "key", "", 1);
        driver.send(INPUT, "key", "", 31);
        driver.send(OTHER, "key", "", 1_000);

        assertThat(driver.readCommitted(0, CommittedState::getLateRecordCount))
                .as("two records in two windows and on both sides of the join")
                .isEqualTo(8);
        for (StoreSpec store : application.stores()) {
            long entryCount = driver.readCommitted(
                    0,
                    state -> state.getKeyValueStore((KeyValueSpec<?, ?>) store)
                            .scan(null, null)
                            .count());
            assertThat(entryCount).as(store.name()).isZero();
        }
    }

    @Test
    void tumblingWindowsSendOnePartialAggregateForEachTaskKeyAndWindow() {
        input.keyBy("by-value", value -> value, Serdes.String())
                .windowedBy(TimeWindows.ofSizeAndGrace(ofMillis(100), ZERO))
                .count("totals")
                .toStream((key, window, count) -> count.toString())
                .to(OUTPUT);
        TestDriver driver = new TestDriver(builder.build(), 4);

        for (int index = 0; index <= 200; index++) {
            driver.sendToPartition(INPUT, index % 4, "", "same", index);
        }

        assertThat(readLines(driver, OUTPUT)).containsExactly("same=100@99", "same=100@199");
        assertThat(builder.describe()).contains("stage(totals-partials)").doesNotContain("stage(by-value)");
    }

    @Test
    void stageOfKeyByRemainsForItsOtherSteps() {
        KStream<String, String> keyed = input.keyBy("by-value", value -> value, Serdes.String());
        keyed.windowedBy(TimeWindows.ofSizeAndGrace(ofMillis(100), ZERO))
                .reduce("windows", String::concat)
                .toStream()
                .to(OUTPUT);
        keyed.reduce("totals", String::concat).toStream().to(OTHER);
        TestDriver driver = new TestDriver(builder.build(), 2);

        driver.sendToPartition(INPUT, 0, "", "a", 1);
        driver.sendToPartition(INPUT, 1, "", "a", 2);
        driver.sendToPartition(INPUT, 1, "", "a", 100);

        assertThat(readLines(driver, OUTPUT)).containsExactly("a=aa@99");
        assertThat(readLines(driver, OTHER)).containsExactly("a=a@1", "a=aa@2", "a=aaa@100");
    }

    @Test
    void changedWindowsAreRefused() {
        TestDriver driver = new TestDriver(defineSessions(10).build());
        driver.send(INPUT, "key", "", 1);
        driver.processInput();

        assertThatThrownBy(() -> {
                    driver.crashAndUpgrade(defineSessions(20).build());
                    driver.processInput();
                })
                .hasMessageContaining("store 'visits' holds sessions with a gap of 10 ms");
    }

    private static StreamsBuilder defineSessions(long gapMs) {
        StreamsBuilder builder = new StreamsBuilder();
        builder.stream(INPUT)
                .windowedBy(SessionWindows.ofInactivityGapAndGrace(ofMillis(gapMs), ZERO))
                .reduce("visits", String::concat)
                .toStream()
                .to(OUTPUT);
        return builder;
    }

    private static List<String> readLines(TestDriver driver, Topic<String, String> topic) {
        return driver.readOutput(topic).stream().map(KStreamTest::describe).toList();
    }

    private static String describe(InputRecord<String, String> record) {
        return record.getKey() + "=" + record.getValue() + "@" + record.getTimestampMs();
    }
}
