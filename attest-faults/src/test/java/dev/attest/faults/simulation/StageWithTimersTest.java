package dev.attest.faults.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputMode;
import dev.attest.api.InputRecord;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Partitioner;
import dev.attest.api.Processor;
import dev.attest.api.Processors;
import dev.attest.api.TaskContext;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import dev.attest.api.WindowSpec;
import dev.attest.api.WindowedSetSpec;
import dev.attest.testkit.TestDriver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class StageWithTimersTest {
    private static final Topic<String, String> INPUT = Topic.of("input", Serdes.String(), Serdes.String());
    private static final Topic<String, String> OUTPUT = Topic.of("output", Serdes.String(), Serdes.String());
    private static final Topic<String, String> STAGE = Topic.managed("stage", Serdes.String(), Serdes.String());
    private static final Topic<String, String> ADDED_STAGE = Topic.managed("added", Serdes.String(), Serdes.String());
    private static final Topic<String, String> ROWS = Topic.of("rows", Serdes.String(), Serdes.String());
    private static final KeyValueSpec<String, String> TABLE =
            KeyValueSpec.of("table", Serdes.String(), Serdes.String());
    private static final TimerSpec<String> TIMERS = TimerSpec.of("timers", Serdes.String());

    @Test
    void timerWaitsForTheBacklogOfEachSourceTask() {
        TestDriver driver = new TestDriver(
                Application.builder()
                        .addOutput(OUTPUT)
                        .addInput(INPUT, InputMode.UNTIMED, Processors.forward(STAGE))
                        .addRepartition(STAGE, task -> record -> {
                            if (record.getTimestampMs() == 0) {
                                task.getTimers(TIMERS).schedule("key", 30_000);
                                task.getOutput(OUTPUT).emit("key", "record");
                            }
                        })
                        .uses(TIMERS)
                        .addTimers(
                                TIMERS,
                                task -> (key, timeMs) -> task.getOutput(OUTPUT).emit(key, "timer"))
                        .build(),
                2);
        for (int partition = 0; partition < 2; partition++) {
            driver.sendToPartition(INPUT, partition, "key", "", 0);
            driver.sendToPartition(INPUT, partition, "key", "", 60_000);
        }

        assertThat(driver.readOutput(OUTPUT))
                .extracting(InputRecord::getValue)
                .as("the timer follows the earlier records of both source tasks")
                .containsExactly("record", "record", "timer");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1_000})
    void feedbackStageCancelsATimerOfItsOwnSource(long delayMs) {
        TestDriver driver = new TestDriver(
                createTimerSource()
                        .uses(TIMERS, STAGE)
                        .addFeedback(STAGE, Duration.ofMillis(delayMs), StageWithTimersTest::cancelTimers)
                        .uses(TIMERS)
                        .build(),
                2);
        driver.send(INPUT, "key", "cancel", 0);
        driver.send(INPUT, "key", "keep", 7);
        driver.send(INPUT, "key", "cancel", 60_000);

        assertThat(driver.readOutput(OUTPUT)).map(InputRecord::getTimestampMs).containsExactly(30_007L);
    }

    @Test
    void stageThatSharesTimersWithItsSourceIsRefusedWithoutFeedback() {
        TestDriver driver = new TestDriver(createTimerSource()
                .uses(TIMERS, STAGE)
                .addRepartition(STAGE, StageWithTimersTest::cancelTimers)
                .uses(TIMERS)
                .build());
        driver.send(INPUT, "key", "cancel", 0);
        driver.send(INPUT, "key", "cancel", 60_000);

        assertThatThrownBy(driver::processInput).hasMessageContaining("addFeedback");
        assertThat(driver.readOutput(OUTPUT))
                .as("the timer that a repartitioned record cancels")
                .isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"MERGED", "UNMERGED", "UNTIMED"})
    void secondStageCancelsATimerOfAnotherSource(InputMode mode) {
        TestDriver driver = new TestDriver(
                Application.builder()
                        .addOutput(OUTPUT)
                        .addTimers(
                                TIMERS,
                                task -> (key, timeMs) -> task.getOutput(OUTPUT).emit(key, "timer"))
                        .addInput(
                                INPUT,
                                mode,
                                task -> record ->
                                        task.getTimers(TIMERS).schedule("key", record.getTimestampMs() + 30_000))
                        .uses(TIMERS)
                        .addInput(ROWS, InputMode.UNTIMED, Processors.forward(ADDED_STAGE))
                        .addRepartition(ADDED_STAGE, Processors.forward(STAGE))
                        .addRepartition(STAGE, StageWithTimersTest::cancelTimers)
                        .uses(TIMERS)
                        .build(),
                2);
        LongStream.of(0, 7, 60_000).forEach(timeMs -> driver.send(INPUT, "key", "", timeMs));
        driver.send(ROWS, "key", "", 0);

        assertThat(driver.readOutput(OUTPUT)).map(InputRecord::getTimestampMs).containsExactly(30_007L);
    }

    @Test
    void undeclaredUseInALaterCallHaltsBeforeAnyWrongResult() {
        TestDriver driver = new TestDriver(createTimerSource()
                .addRepartition(STAGE, task -> record -> {
                    if (record.getTimestampMs() > 0) {
                        cancelTimers(task).process(record);
                    }
                })
                .build());
        LongStream.of(0, 7, 60_000).forEach(timeMs -> driver.send(INPUT, "key", "cancel", timeMs));

        assertThatThrownBy(driver::processInput).hasMessageContainingAll("store timers", "uses()");
        assertThat(driver.readOutput(OUTPUT)).as("results before the halt").isEmpty();
    }

    /** The source, which is added last, schedules a timer for each record, and forwards those with the value "cancel". */
    private static ApplicationBuilder createTimerSource() {
        return Application.builder()
                .addOutput(OUTPUT)
                .addTimers(
                        TIMERS, task -> (key, timeMs) -> task.getOutput(OUTPUT).emit(key, "timer"))
                .addInput(INPUT, InputMode.MERGED, task -> record -> {
                    task.getTimers(TIMERS).schedule("key", record.getTimestampMs() + 30_000);
                    if (record.requireValue().equals("cancel")) {
                        task.getOutput(STAGE).emit("key", "");
                    }
                });
    }

    private static Processor<String, String> cancelTimers(TaskContext task) {
        return record -> task.getTimers(TIMERS).cancel("key", record.getTimestampMs() + 30_000);
    }

    @Test
    void timerFollowsItsStageWhenAProcessorWritesToAnotherStage() {
        Function<Topic<String, String>, Application> createVersion = firstStage -> createTimerBuilder(OUTPUT)
                .addInput(INPUT, InputMode.UNTIMED, Processors.forward(firstStage))
                .addRepartition(ADDED_STAGE, Processors.forward(STAGE))
                .build();
        TestDriver driver = new TestDriver(createVersion.apply(STAGE));
        driver.send(INPUT, "key", "first", 0);
        assertThat(driver.readOutput(OUTPUT)).hasSize(1);
        driver.crashAndUpgrade(createVersion.apply(ADDED_STAGE));
        driver.send(INPUT, "key", "early", 1);
        driver.send(INPUT, "key", "late", 60_000);

        assertThat(driver.readOutput(OUTPUT))
                .map(InputRecord::getValue)
                .hasSize(3)
                .as("order of the timer")
                .containsExactly("early", "timer", "late");
    }

    @Test
    void stageMergesWritersOfDifferentModesThatLookItUpPerCall() {
        TestDriver driver = new TestDriver(createTimerBuilder(OUTPUT)
                .addInput(INPUT, InputMode.UNTIMED, StageWithTimersTest::forwardWithLookupPerCall)
                .addInput(ROWS, InputMode.MERGED, StageWithTimersTest::forwardWithLookupPerCall)
                .build());
        driver.send(ROWS, "key", "early", 1);
        driver.send(INPUT, "key", "late", 60_000);

        assertThat(driver.readOutput(OUTPUT))
                .map(InputRecord::getValue)
                .hasSize(2)
                .as("order of two writers")
                .containsExactly("early", "late");
    }

    @Test
    void timerOfAnIdleTaskPrecedesLaterRecordsOfAnAddedStage() {
        assertTimerOfAnIdleTaskPrecedesAnAddedStage(Processors.forward(STAGE));
    }

    @Test
    void timerOfAnIdleTaskPrecedesAnAddedStageWithLookupsPerCall() {
        assertTimerOfAnIdleTaskPrecedesAnAddedStage(StageWithTimersTest::forwardWithLookupPerCall);
    }

    @Test
    void stageIsMergedWithAStageThatLooksUpItsStorePerCall() {
        Topic<String, String> emptyInput = Topic.of("empty", Serdes.String(), Serdes.String());
        TestDriver driver = new TestDriver(Application.builder()
                .addStore(TABLE)
                .addOutput(OUTPUT)
                .addInput(ROWS, InputMode.UNTIMED, Processors.forward(STAGE))
                .addInput(INPUT, InputMode.UNTIMED, Processors.forward(ADDED_STAGE))
                .addInput(emptyInput, InputMode.MERGED, Processors.forward(ADDED_STAGE))
                .addRepartition(
                        STAGE, task -> record -> task.getKeyValueStore(TABLE).put("key", record.getValue()))
                .uses(TABLE)
                .addRepartition(ADDED_STAGE, task -> {
                    var table = task.getKeyValueStore(TABLE);
                    return record -> task.getOutput(OUTPUT).emit("key", table.get("key"));
                })
                .addTimers(TIMERS, task -> (key, timeMs) -> {})
                .build());
        for (int index = 0; index < 20; index++) {
            driver.send(ROWS, "key", "row" + index, index * 1_000L);
            driver.send(INPUT, "key", "", index * 1_000L + 500);
        }

        assertThat(driver.readOutput(OUTPUT))
                .map(InputRecord::getValue)
                .hasSize(20)
                .as("row that the stage joins")
                .isEqualTo(
                        IntStream.range(0, 20).mapToObj(index -> "row" + index).toList());
    }

    private static Processor<String, String> forwardWithLookupPerCall(TaskContext task) {
        return record -> task.getOutput(STAGE).emit(record.getKey(), record.getValue());
    }

    private static void assertTimerOfAnIdleTaskPrecedesAnAddedStage(
            Function<TaskContext, Processor<String, String>> sourceFactory) {
        TestDriver driver = new TestDriver(
                createTimerBuilder(OUTPUT)
                        .addInput(INPUT, InputMode.UNTIMED, sourceFactory)
                        .build(),
                2);
        driver.send(INPUT, "key", "first", 0);
        assertThat(driver.readOutput(OUTPUT)).hasSize(1);
        driver.crashAndUpgrade(createTimerBuilder(ADDED_STAGE)
                .addInput(INPUT, InputMode.UNTIMED, sourceFactory)
                .addRepartition(ADDED_STAGE, Processors.forward(OUTPUT))
                .build());
        int timerPartition = Partitioner.MURMUR2.selectPartition("key".getBytes(UTF_8), 2);
        String otherKey = IntStream.range(0, 100)
                .mapToObj(index -> "key-" + index)
                .filter(key -> Partitioner.MURMUR2.selectPartition(key.getBytes(UTF_8), 2) != timerPartition)
                .findFirst()
                .orElseThrow();
        driver.send(INPUT, otherKey, "late", 60_000);

        assertThat(driver.readOutput(OUTPUT))
                .map(InputRecord::getValue)
                .hasSize(2)
                .as("order of the timer")
                .containsExactly("timer", "late");
    }

    @Test
    void declaredTableFeedsItsStageInOrderBeforeAnyTaskHasSharedItsStore() {
        TestDriver driver = new TestDriver(
                createTimerBuilder(OUTPUT)
                        .addStore(TABLE)
                        .addInput(ROWS, InputMode.MERGED, Processors.declareTable(task -> record -> {
                            task.getKeyValueStore(TABLE).put("key", record.getValue());
                            task.getOutput(STAGE).emit("key", "row");
                        }))
                        .uses(TABLE, STAGE)
                        .addInput(
                                INPUT,
                                InputMode.UNTIMED,
                                task -> record -> task.getOutput(STAGE)
                                        .emit(
                                                "key",
                                                "joined "
                                                        + task.getKeyValueStore(TABLE)
                                                                .get("key")))
                        .uses(TABLE, STAGE)
                        .build(),
                2);
        driver.sendToPartition(ROWS, 1, "key", "", 1);
        driver.sendToPartition(INPUT, 0, "key", "", 60_000);

        assertThat(driver.readOutput(OUTPUT))
                .map(InputRecord::getValue)
                .hasSize(2)
                .as("order of the row")
                .containsExactly("row", "joined null");
    }

    @Test
    void firstHandlerCallThatLooksUpADeclaredTableFindsItsRows() {
        assertTimerFindsTheRowOfADeclaredTable(List.of("key"));
    }

    @Test
    void secondHandlerCallOfADueTimeThatLooksUpADeclaredTableFindsItsRows() {
        assertTimerFindsTheRowOfADeclaredTable(List.of("ignored", "key"));
    }

    private static void assertTimerFindsTheRowOfADeclaredTable(List<String> timerKeys) {
        TestDriver driver = new TestDriver(Application.builder()
                .addStore(TABLE)
                .addOutput(OUTPUT)
                .addInput(
                        ROWS,
                        InputMode.MERGED,
                        Processors.declareTable(
                                task -> record -> task.getKeyValueStore(TABLE).put("key", record.getValue())))
                .uses(TABLE)
                .addInput(INPUT, InputMode.UNTIMED, task -> record -> {
                    timerKeys.forEach(key -> task.getTimers(TIMERS).schedule(key, record.getTimestampMs() + 30_000));
                    task.getOutput(STAGE).emit("key", "");
                })
                .uses(TIMERS, STAGE)
                .addRepartition(STAGE, task -> record -> {})
                .addTimers(TIMERS, task -> (key, timeMs) -> {
                    if (!key.equals("ignored")) {
                        task.getOutput(OUTPUT)
                                .emit(
                                        key,
                                        String.valueOf(
                                                task.getKeyValueStore(TABLE).get(key)));
                    }
                })
                .uses(TABLE)
                .build());
        driver.send(INPUT, "key", "", 1);
        driver.send(ROWS, "key", "row", 5_000);
        driver.send(INPUT, "key", "", 60_000);

        assertThat(driver.readOutput(OUTPUT))
                .map(InputRecord::getValue)
                .hasSize(1)
                .as("row that the timer reads")
                .containsExactly("row");
    }

    /** The stage schedules a timer for its record of time 0. Its records and the timer go to {@code target} with one key. */
    private static ApplicationBuilder createTimerBuilder(Topic<String, String> target) {
        return Application.builder()
                .addOutput(OUTPUT)
                .addRepartition(STAGE, task -> record -> {
                    if (record.getTimestampMs() == 0) {
                        task.getTimers(TIMERS).schedule("key", 30_000);
                    }
                    task.getOutput(target).emit("key", record.getValue());
                })
                .uses(TIMERS, target)
                .addTimers(
                        TIMERS, task -> (key, timeMs) -> task.getOutput(target).emit(key, "timer"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void stageAndItsSourceEachJoinTheTableOfTheirTime(boolean hasTimeToLive) {
        var table = hasTimeToLive ? TABLE.withTimeToLive(Duration.ofMillis(500)) : TABLE;
        TestDriver driver = new TestDriver(createTableBuilder(table)
                .addInput(
                        INPUT,
                        InputMode.MERGED,
                        task -> record -> task.getOutput(STAGE).emit("key", formatRows(task, table)))
                .uses(table, STAGE)
                .addRepartition(
                        STAGE,
                        task -> record -> task.getOutput(OUTPUT)
                                .emit(
                                        record.getValue(),
                                        formatRows(task, table)
                                                + task.getKeyValueStore(table).get("a")))
                .uses(table)
                .build());
        driver.send(ROWS, "a", "1", 10);
        driver.send(ROWS, "a\0", "1", 10);
        driver.send(INPUT, "key", "", 10);
        driver.send(ROWS, "a", "2", 20);
        driver.send(ROWS, "a", "3", 20);
        driver.send(ROWS, "b", "1", 20);
        driver.send(INPUT, "key", "", 25);
        driver.send(ROWS, "a", null, 30);
        driver.send(ROWS, "a\0", null, 30);
        driver.send(INPUT, "key", "", 35);
        driver.send(ROWS, "", "1", 1_000);
        driver.send(ROWS, "b", "2", 1_000);

        assertThat(driver.readOutput(OUTPUT))
                .map(record -> record.getKey() + record.getValue())
                .containsExactly("[a=1, a\0=1][a=1, a\0=1]1", "[a=3, a\0=1, b=1][a=3, a\0=1, b=1]3", "[b=1][b=1]null");
    }

    @Test
    void secondStageAndItsTimerScanTheTableOfTheirTime() {
        Topic<String, String> second = Topic.managed("second", Serdes.String(), Serdes.String());
        var timers = TimerSpec.of("reports", Serdes.String());
        TestDriver driver = new TestDriver(createTableBuilder(TABLE)
                .addInput(INPUT, InputMode.UNTIMED, Processors.forward(STAGE))
                .addRepartition(STAGE, Processors.forward(second))
                .addRepartition(second, task -> record -> {
                    task.getOutput(OUTPUT).emit("key", formatRows(task, TABLE));
                    task.getTimers(timers).schedule("key", record.getTimestampMs() + 1_500);
                })
                .uses(TABLE, timers)
                .addTimers(
                        timers, task -> (key, timeMs) -> task.getOutput(OUTPUT).emit(key, formatRows(task, TABLE)))
                .build());
        Random random = new Random(1);
        SortedMap<String, String> rows = new TreeMap<>();
        List<String> expected = new ArrayList<>();
        for (int timeMs = 1; timeMs <= 4_000; timeMs++) {
            String key = "key-" + random.nextInt(400);
            String value = random.nextInt(3) == 0 ? null : Integer.toString(timeMs);
            if (timeMs == 1_000 || timeMs == 2_500) {
                expected.add(rows.entrySet().toString());
            } else {
                rows.compute(key, (absent, previous) -> value);
                driver.send(ROWS, key, value, timeMs);
            }
        }
        driver.send(INPUT, "key", "", 1_000);

        assertThat(driver.readOutput(OUTPUT)).map(InputRecord::getValue).isEqualTo(expected);
    }

    @Test
    void laterRowReplacesTheWriteOfAStage() {
        TestDriver driver = new TestDriver(createTableBuilder(TABLE)
                .addInput(INPUT, InputMode.MERGED, Processors.forward(STAGE))
                .addRepartition(STAGE, task -> record -> {
                    var rows = task.getKeyValueStore(TABLE);
                    rows.put("key", rows.get("key") + record.getValue());
                    task.getOutput(OUTPUT).emit("key", rows.get("key"));
                })
                .uses(TABLE)
                .build());
        driver.send(ROWS, "key", "1", 10);
        driver.send(INPUT, "key", "a", 11);
        driver.send(INPUT, "key", "b", 12);
        driver.send(ROWS, "key", "2", 20);
        driver.send(INPUT, "key", "c", 21);

        assertThat(driver.readOutput(OUTPUT)).map(InputRecord::getValue).containsExactly("1a", "1ab", "2c");
    }

    /** The timers make the job depend on time. */
    private static ApplicationBuilder createTableBuilder(KeyValueSpec<String, String> table) {
        return Application.builder()
                .addStore(table)
                .addOutput(OUTPUT)
                .addTimers(TIMERS, task -> (key, timeMs) -> {})
                .addInput(ROWS, InputMode.MERGED, Processors.materialize(table));
    }

    private static String formatRows(TaskContext task, KeyValueSpec<String, String> table) {
        return task.getKeyValueStore(table).scan(null, null).toList().toString();
    }

    @Test
    void stageCancelsATimerOfAnotherStage() {
        Topic<String, String> local = Topic.managed("local", Serdes.String(), Serdes.String());
        TestDriver driver = new TestDriver(
                Application.builder()
                        .addOutput(OUTPUT)
                        .addInput(INPUT, InputMode.UNTIMED, task -> record -> {
                            task.getOutput(local).emit("key", "");
                            if (record.requireValue().equals("cancel")) {
                                task.getOutput(STAGE).emit("key", "");
                            }
                        })
                        .addRepartition(
                                local,
                                task -> record ->
                                        task.getTimers(TIMERS).schedule("key", record.getTimestampMs() + 30_000))
                        .uses(TIMERS)
                        .addRepartition(
                                STAGE,
                                task -> record ->
                                        task.getTimers(TIMERS).cancel("key", record.getTimestampMs() + 30_000))
                        .uses(TIMERS)
                        .addTimers(
                                TIMERS,
                                task -> (key, timeMs) -> task.getOutput(OUTPUT).emit(key, "timer"))
                        .build(),
                2);

        driver.send(INPUT, "key", "cancel", 0);
        driver.send(INPUT, "key", "keep", 1);
        driver.send(INPUT, "key", "cancel", 60_000);

        assertThat(driver.readOutput(OUTPUT)).map(InputRecord::getTimestampMs).containsExactly(30_001L);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 2_048})
    void setWaitsForTheBacklogOfEachSourceTask(int taskCount) {
        var seen = WindowedSetSpec.of("seen", Serdes.String(), Serdes.String(), Duration.ofSeconds(20));
        TestDriver driver = new TestDriver(
                Application.builder()
                        .addStore(seen)
                        .addOutput(OUTPUT)
                        .addInput(INPUT, InputMode.UNTIMED, Processors.forward(STAGE))
                        .addRepartition(
                                STAGE,
                                Processors.deduplicate(seen, InputRecord::requireValue, Processors.forward(OUTPUT)))
                        .build(),
                taskCount);

        for (int partition = 0; partition < taskCount; partition++) {
            driver.sendToPartition(INPUT, partition, "key", "first", 0);
            driver.sendToPartition(INPUT, partition, "key", "second", 60_000);
        }

        assertThat(driver.readOutput(OUTPUT))
                .extracting(InputRecord::getValue)
                .as("results of one ID with equal timestamps")
                .containsExactly("first", "second");
    }

    @Test
    void windowWaitsForWhatAnEarlierWindowRepartitions() {
        Topic<String, String> second = Topic.managed("second", Serdes.String(), Serdes.String());
        var inner =
                WindowSpec.tumbling("inner", Serdes.String(), Serdes.String(), Duration.ofSeconds(2), Duration.ZERO);
        var outer = WindowSpec.tumbling(
                "outer", Serdes.String(), Serdes.String(), Duration.ofSeconds(2), Duration.ofSeconds(20));
        TestDriver driver = new TestDriver(
                Application.builder()
                        .addOutput(OUTPUT)
                        .addInput(INPUT, InputMode.UNTIMED, Processors.forward(STAGE))
                        .addRepartition(
                                STAGE,
                                task -> record -> task.getWindowStore(inner)
                                        .update("key", record.getTimestampMs(), () -> "", text -> "counted"))
                        .uses(inner)
                        .addWindows(
                                inner,
                                task -> (key, window, text) ->
                                        task.getOutput(second).emit(key, text))
                        .addRepartition(
                                second,
                                task -> record -> task.getWindowStore(outer)
                                        .update(
                                                "key",
                                                record.getTimestampMs(),
                                                () -> "",
                                                text -> record.requireValue()))
                        .uses(outer)
                        .addWindows(
                                outer,
                                task -> (key, window, text) ->
                                        task.getOutput(OUTPUT).emit(key, text))
                        .build(),
                2);
        driver.send(INPUT, "key", "", 0);
        driver.send(INPUT, "key", "", 60_000);

        assertThat(driver.readOutput(OUTPUT))
                .extracting(InputRecord::getValue)
                .as("results of the second level of windows")
                .containsExactly("counted");
    }
}
