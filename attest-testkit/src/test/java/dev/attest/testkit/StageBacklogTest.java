package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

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
import dev.attest.api.TransientException;
import dev.attest.api.WindowHandler;
import dev.attest.api.WindowSpec;
import dev.attest.api.WindowedSetSpec;
import dev.attest.execution.ApplicationProgram;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job with a repartition stage gives the same results for a backlog as for input that it processes at once. */
class StageBacklogTest {
    private static final int RECORD_COUNT = 20;
    private static final Topic<String, String> ROWS = Fixtures.createTopic("rows");
    private static final Topic<String, String> STAGE = Topic.managed("stage", Serdes.String(), Serdes.String());
    private static final Topic<String, String> SECOND_STAGE = Topic.managed("second", Serdes.String(), Serdes.String());
    private static final KeyValueSpec<String, String> TABLE =
            KeyValueSpec.of("table", Serdes.String(), Serdes.String());
    private static final WindowedSetSpec<String, String> SEEN =
            WindowedSetSpec.of("seen", Serdes.String(), Serdes.String(), Duration.ofSeconds(10));

    @ParameterizedTest
    @EnumSource(names = {"UNTIMED", "MERGED"})
    void stageJoinsTheRowOfItsTimeInAJobWithoutExpiry(InputMode mode) {
        TestDriver driver = new TestDriver(createBuilder()
                .addInput(ROWS, InputMode.MERGED, Processors.materialize(TABLE))
                .addInput(INPUT, mode, Processors.forward(STAGE))
                .addRepartition(STAGE, joinTable(OUTPUT))
                .build());

        sendRowsAndEvents(driver, 500);

        assertThat(readValues(driver)).isEqualTo(listJoinedValues());
    }

    @ParameterizedTest
    @CsvSource({"UNTIMED,true", "UNTIMED,false", "UNMERGED,true", "UNMERGED,false"})
    void independentSourceJoinsTheRowWithItsOwnTimestamp(InputMode mode, boolean isTableFirst) {
        ApplicationBuilder builder = createBuilder().addStore(SEEN);
        if (isTableFirst) {
            builder.addInput(ROWS, InputMode.MERGED, Processors.materialize(TABLE));
        }
        builder.addInput(INPUT, mode, joinTable(STAGE)).addRepartition(STAGE, Processors.forward(OUTPUT));
        if (!isTableFirst) {
            builder.addInput(ROWS, InputMode.MERGED, Processors.materialize(TABLE));
        }
        TestDriver driver = new TestDriver(builder.build());

        sendRowsAndEvents(driver, 0);

        assertThat(readValues(driver)).isEqualTo(listJoinedValues());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void stageJoinsATableThatAnotherStageMaterializes(boolean isBacklog) {
        TestDriver driver = new TestDriver(
                createBuilder()
                        .addInput(ROWS, Processors.forward(STAGE))
                        .addInput(INPUT, Processors.forward(SECOND_STAGE))
                        .addRepartition(STAGE, Processors.materialize(TABLE))
                        .addRepartition(SECOND_STAGE, joinTable(OUTPUT))
                        .build(),
                2);

        for (int index = 0; index < RECORD_COUNT; index++) {
            driver.sendToPartition(ROWS, index % 2, "key", "row" + index, index * 1_000L);
            driver.sendToPartition(INPUT, 1, "key", "event" + index, index * 1_000L + 500);
            if (!isBacklog) {
                driver.processInput();
                driver.crashAndRecover();
            }
        }

        assertThat(readValues(driver)).isEqualTo(listJoinedValues());
    }

    @Test
    void queryReadsEachStoreAsOfTheTimeOfItsOperator() {
        KeyValueSpec<String, String> sourceStore = createExpiringStore("source");
        KeyValueSpec<String, String> stageStore = createExpiringStore("stage");
        Application application = Application.builder()
                .addStore(sourceStore)
                .addStore(stageStore)
                .addStore(SEEN)
                .addInput(INPUT, InputMode.MERGED, task -> record -> {
                    task.getKeyValueStore(sourceStore).put(record.requireValue(), "present");
                    task.getOutput(STAGE).emit(null, record.getValue());
                })
                .uses(sourceStore, STAGE)
                .addRepartition(STAGE, task -> record -> {
                    task.getKeyValueStore(stageStore).put("session", "present");
                    task.getWindowedSet(SEEN).add("session", record.requireValue());
                })
                .uses(stageStore, SEEN)
                .build();
        ApplicationProgram program = new ApplicationProgram(application, TestDriver.APPLICATION_ID);
        Deployment deployment = new Deployment(1, "input", STAGE.resolveName(TestDriver.APPLICATION_ID));
        Supplier<String> readEntries = () -> {
            var result = deployment
                    .getWorker(0)
                    .readCommitted(
                            0,
                            (reader, commit) -> program.readCommittedState(
                                    reader,
                                    commit,
                                    state -> state.getKeyValueStore(sourceStore).get("first") + " "
                                            + state.getKeyValueStore(stageStore).get("session") + " "
                                            + state.containsMember(SEEN, "session", "first")));
            deployment.settle();
            return result.getNow("no answer");
        };
        long startMs = deployment.scheduler.getEpochMs();
        deployment.sendToAll("input", "first", startMs);
        deployment.deploy(application, 0);
        var lagging = deployment.cluster.getPartition(new TopicPartition("input", 1));
        deployment.killWorker(0);
        deployment.sendToAll("input", "second", startMs + 8_000);
        deployment.sendToAll("input", "third", startMs + 16_000);
        lagging.beginOutage();

        for (int restart = 0; restart < 2; restart++) {
            deployment.deploy(application, 0);
            assertThat(readEntries.get()).isEqualTo("null present true");
        }
        lagging.endOutage();
        deployment.settle();
        assertThat(readEntries.get()).isEqualTo("null present false");
    }

    @ParameterizedTest
    @ValueSource(strings = {"0", "malformed"})
    void discardedRecordsWithLaterTimestampsMakeNoOtherRecordLate(String outlier) {
        WindowSpec<String, Long> counts = createWindows("counts", 5);
        TestDriver driver = new TestDriver(createBuilder()
                .setDeadLetterTopic("dead-letters")
                .addInput(ROWS, InputMode.UNTIMED, Processors.forward(STAGE))
                .addInput(INPUT, InputMode.UNTIMED, task -> record -> {
                    if (Long.parseLong(record.requireValue()) > 0) {
                        task.getOutput(STAGE).emit(record.getKey(), record.getValue());
                    }
                })
                .addRepartition(STAGE, countRecords(counts))
                .addWindows(
                        counts,
                        task -> (key, window, count) -> task.getOutput(OUTPUT).emit(key, count.toString()))
                .build());

        for (int second = 0; second < 36; second++) {
            if (second == 6) {
                driver.send(INPUT, "key", outlier, 120_000);
                driver.send(INPUT, "key", outlier, 121_000);
            }
            driver.send(INPUT, "key", "1", second * 1_000L + 100);
            driver.send(ROWS, "key", "1", second * 1_000L + 200);
        }

        assertThat(readValues(driver)).containsExactly("20", "20", "20");
    }

    @Test
    void untimedSourcesThatShareAStoreRunInTimestampOrder() {
        TestDriver driver = new TestDriver(createBuilder()
                .addStore(SEEN)
                .addInput(
                        ROWS,
                        InputMode.UNTIMED,
                        task -> record -> task.getKeyValueStore(TABLE).put(record.requireKey(), record.getValue()))
                .uses(TABLE)
                .addInput(INPUT, InputMode.UNTIMED, joinTable(OUTPUT))
                .addInput(Fixtures.createTopic("last"), InputMode.UNTIMED, joinTable(OUTPUT))
                .addRepartition(STAGE, Processors.forward(OUTPUT))
                .build());

        driver.send(ROWS, "key", "old", 0);
        driver.send(INPUT, "key", "first", 10_000);
        driver.send(ROWS, "key", "new", 20_000);
        driver.send(INPUT, "key", "second", 30_000);
        driver.send(Fixtures.createTopic("last"), "key", "last", 40_000);

        assertThat(readValues(driver)).containsExactly("first old", "second new", "last new");
    }

    @ParameterizedTest
    @CsvSource({
        "1,MERGED,true",
        "1,MERGED,false",
        "2,MERGED,true",
        "2,MERGED,false",
        "1,UNTIMED,true",
        "1,UNTIMED,false"
    })
    void windowResultJoinsTheLastRowBeforeItsDueTime(int stageCount, InputMode mode, boolean isBacklog) {
        WindowSpec<String, Long> counts = createWindows("counts", 5);
        ApplicationBuilder builder = createBuilder()
                .addInput(ROWS, InputMode.MERGED, Processors.materialize(TABLE))
                .addInput(INPUT, InputMode.MERGED, countRecords(counts))
                .addWindows(counts, emitCounts(stageCount == 1 ? SECOND_STAGE : STAGE))
                .addOutput(SECOND_STAGE)
                .addInput(SECOND_STAGE, mode, joinTable(OUTPUT));
        if (stageCount == 2) {
            builder.addRepartition(STAGE, Processors.forward(SECOND_STAGE));
        }
        TestDriver driver = new TestDriver(builder.build());

        for (int second : new int[] {0, 9, 12, 14, 15, 19, 24, 25}) {
            driver.send(ROWS, "key", "row" + second, second * 1_000L);
            driver.send(INPUT, "key", "", second * 1_000L + 200);
            if (!isBacklog && second != 14) {
                driver.processInput();
            }
        }

        assertThat(Fixtures.readLines(driver)).containsExactly("key=2 row14@9999", "key=4 row24@19999");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void resultsOfOneWindowFromDifferentTasksFollowTheOrderOfTheStages(int graceSeconds) {
        WindowSpec<String, Long> views = createWindows("views", graceSeconds);
        WindowSpec<String, Long> clicks = createWindows("clicks", graceSeconds);
        TestDriver driver = new TestDriver(
                createBuilder()
                        .addInput(ROWS, InputMode.MERGED, countRecords(views))
                        .addInput(INPUT, InputMode.MERGED, countRecords(clicks))
                        .addWindows(views, emitCounts(STAGE))
                        .addWindows(clicks, emitCounts(SECOND_STAGE))
                        .addRepartition(
                                STAGE,
                                task -> record ->
                                        task.getKeyValueStore(TABLE).put(record.requireKey(), record.getValue()))
                        .uses(TABLE)
                        .addRepartition(SECOND_STAGE, joinTable(OUTPUT))
                        .build(),
                3);
        int receiver = Partitioner.MURMUR2.selectPartition("key".getBytes(UTF_8), 3);

        for (int index = 0; index < 4; index++) {
            for (int count = 0; count <= index; count++) {
                driver.sendToPartition(INPUT, (receiver + 1) % 3, "key", "", index * 10_000L + 6_000);
                driver.processInput();
                driver.sendToPartition(ROWS, (receiver + 2) % 3, "key", "", index * 10_000L + 6_000);
            }
        }

        assertThat(readValues(driver)).containsExactly("1 1", "2 2", "3 3");
    }

    @Test
    void windowResultPrecedesTheNextStagesWindowWithTheSameDueTime() {
        WindowSpec<String, Long> inner = createWindows("inner", 5);
        WindowSpec<String, Long> outer = createWindows("outer", 5);
        TestDriver driver = new TestDriver(createBuilder()
                .addInput(INPUT, InputMode.MERGED, countRecords(inner))
                .addWindows(inner, emitCounts(STAGE))
                .addRepartition(STAGE, countRecords(outer))
                .addWindows(outer, emitCounts(OUTPUT))
                .build());

        driver.send(INPUT, "key", "", 0);
        driver.send(INPUT, "key", "", 15_000);

        assertThat(readValues(driver)).containsExactly("1");
    }

    @Test
    void mergedSourceKeepsItsRowsAndItsTimeWhenTheOnlyStageIsRolledBack() {
        Supplier<ApplicationBuilder> createVersion = () -> createBuilder()
                .addInput(ROWS, InputMode.MERGED, Processors.materialize(TABLE))
                .addInput(
                        INPUT,
                        InputMode.MERGED,
                        task -> record -> task.getOutput(OUTPUT)
                                .emit(
                                        null,
                                        task.getKeyValueStore(TABLE).get(record.requireKey()) + "@"
                                                + task.getStreamTimeMs()))
                .addInput(Fixtures.createTopic("untimed"), InputMode.UNTIMED, task -> record -> {});
        Application staged = createVersion
                .get()
                .addRepartition(STAGE, Processors.forward(OUTPUT))
                .build();
        Deployment deployment =
                new Deployment(1, "input", "rows", "untimed", "output", STAGE.resolveName(TestDriver.APPLICATION_ID));
        deployment.deploy(createVersion.get().build(), 0);
        deployment.deploy(staged, 0);
        deployment.killWorker(0);
        for (int index = 1; index <= 3; index++) {
            deployment.sendToAll("rows", "row" + index, index * 1_000L);
            deployment.sendToAll("input", "", index * 1_000L + 500);
        }
        var lagging = deployment.cluster.getPartition(new TopicPartition("input", 0));
        lagging.beginOutage();
        deployment.deploy(staged, 0);
        assertThat(deployment.readValues("output", 0)).isEmpty();

        deployment.killWorker(0);
        lagging.endOutage();
        deployment.deploy(createVersion.get().build(), 0);
        deployment.scheduler.runFor(120_000);

        assertThat(deployment.readValues("output", 0)).containsExactly("row1@1500", "row2@2500", "row3@3500");
    }

    @Test
    void handlerReadsTheStoreOfAnotherStageAsOfItsDueTime() {
        WindowSpec<String, Long> counts = createWindows("counts", 5);
        TestDriver driver = new TestDriver(createBuilder()
                .addInput(ROWS, InputMode.UNTIMED, Processors.forward(STAGE))
                .addInput(INPUT, InputMode.UNTIMED, Processors.forward(SECOND_STAGE))
                .addInput(Fixtures.createTopic("empty"), InputMode.MERGED, Processors.forward(STAGE))
                .addRepartition(STAGE, task -> {
                    var table = task.getKeyValueStore(TABLE);
                    return record -> table.put(record.requireKey(), record.getValue());
                })
                .addRepartition(SECOND_STAGE, countRecords(counts))
                .addWindows(counts, task -> {
                    var table = task.getKeyValueStore(TABLE);
                    var output = task.getOutput(OUTPUT);
                    return (key, window, count) -> output.emit(key, count + " " + table.get(key));
                })
                .build());

        sendRowsAndEvents(driver, 500);

        assertThat(readValues(driver)).containsExactly("10 row14");
    }

    @ParameterizedTest
    @CsvSource({"MERGED,false", "MERGED,true", "UNTIMED,true"})
    void queryOmitsAnExpiredEntryOfASourceAfterAVersionAddsAStage(InputMode otherMode, boolean readsEntry) {
        KeyValueSpec<String, String> sessions = createExpiringStore("sessions");
        Supplier<ApplicationBuilder> createVersion = () -> createBuilder()
                .addStore(sessions)
                .addInput(ROWS, otherMode, task -> record -> {})
                .addInput(INPUT, InputMode.MERGED, task -> record -> {
                    if (record.requireValue().equals("login")) {
                        task.getKeyValueStore(sessions).put("key", "active");
                    } else if (task.getPartition() == 1) {
                        throw new TransientException("partition 1 delays the stages");
                    } else {
                        task.getOutput(OUTPUT)
                                .emit(
                                        null,
                                        readsEntry
                                                ? ""
                                                        + task.getKeyValueStore(sessions)
                                                                .get("key")
                                                : "null");
                    }
                })
                .uses(sessions, TABLE)
                .addRepartition(STAGE, Processors.forward(OUTPUT));
        Application extended = createVersion
                .get()
                .addRepartition(SECOND_STAGE, Processors.forward(OUTPUT))
                .build();
        Deployment deployment = new Deployment(
                1,
                "input",
                "rows",
                "output",
                STAGE.resolveName(TestDriver.APPLICATION_ID),
                SECOND_STAGE.resolveName(TestDriver.APPLICATION_ID));
        long startMs = deployment.scheduler.getEpochMs() - 60_000;
        deployment.sendToAll("input", "login", startMs);
        deployment.deploy(createVersion.get().build(), 0);
        deployment.deploy(extended, 0);
        deployment.sendToAll("input", "read", startMs + 60_000);
        deployment.settle();
        assertThat(deployment.readValues("output", 0)).containsExactly("null");

        ApplicationProgram program = new ApplicationProgram(extended, TestDriver.APPLICATION_ID);
        var answer = deployment
                .getWorker(0)
                .readCommitted(
                        0,
                        (reader, commit) -> program.readCommittedState(
                                reader,
                                commit,
                                state -> "" + state.getKeyValueStore(sessions).get("key")));
        deployment.settle();

        assertThat(answer.getNow("no answer")).isEqualTo("null");
    }

    @Test
    void tableDoesNotOvertakeTheRecordsBehindADiscardedOutlier() {
        TestDriver driver = new TestDriver(createBuilder()
                .addInput(ROWS, InputMode.MERGED, Processors.materialize(TABLE))
                .addInput(INPUT, InputMode.UNTIMED, task -> {
                    Processor<String, String> join = joinTable(STAGE).apply(task);
                    return record -> {
                        if (!record.requireValue().equals("outlier")) {
                            join.process(record);
                        }
                    };
                })
                .addRepartition(STAGE, Processors.forward(OUTPUT))
                .build());

        driver.send(INPUT, "key", "outlier", 120_000);
        sendRowsAndEvents(driver, 500);

        assertThat(readValues(driver)).isEqualTo(listJoinedValues());
    }

    @Test
    void timerWithTheSameDueTimeMakesNoWindowResultLate() {
        WindowSpec<String, Long> inner = createWindows("inner", 5);
        WindowSpec<String, Long> outer = createWindows("outer", 5);
        TimerSpec<String> heartbeats = TimerSpec.of("heartbeats", Serdes.String());
        TestDriver driver = new TestDriver(createBuilder()
                .addInput(INPUT, InputMode.MERGED, countRecords(inner))
                .addInput(
                        ROWS,
                        InputMode.MERGED,
                        task -> record -> task.getTimers(heartbeats).schedule("key", 15_000))
                .uses(heartbeats)
                .addTimers(
                        heartbeats,
                        task -> (key, timeMs) -> task.getOutput(STAGE).emit(key, "heartbeat"))
                .addWindows(inner, emitCounts(STAGE))
                .addRepartition(STAGE, countRecords(outer))
                .addWindows(outer, emitCounts(OUTPUT))
                .build());

        driver.send(ROWS, "key", "", 0);
        driver.send(INPUT, "key", "", 0);
        driver.send(INPUT, "key", "", 15_000);

        assertThat(readValues(driver)).containsExactly("1");
    }

    @Test
    void filterByStreamTimeSeesTheRowsThatPrecedeItsRecord() {
        TestDriver driver = new TestDriver(createBuilder()
                .addInput(ROWS, InputMode.MERGED, Processors.materialize(TABLE))
                .addInput(INPUT, InputMode.UNTIMED, task -> {
                    Processor<String, String> join = joinTable(STAGE).apply(task);
                    return record -> {
                        if (record.getTimestampMs() <= task.getStreamTimeMs() + 1_000) {
                            join.process(record);
                        }
                    };
                })
                .addRepartition(STAGE, Processors.forward(OUTPUT))
                .build());

        sendRows(driver);
        driver.send(INPUT, "key", "first", 5_500);
        driver.send(INPUT, "key", "second", 15_500);

        assertThat(readValues(driver)).containsExactly("first row5", "second row15");
    }

    @ParameterizedTest
    @ValueSource(strings = {"getStreamTimeMs", "isReplayed", "takeOver", "findExpectedPartition", "addKey"})
    void callThatUsesTheContextFollowsTheEarlierRecordsOfItsOperator(String methodName) {
        List<String> completedCalls = new ArrayList<>();
        byte[] key = "key".getBytes(UTF_8);
        TestDriver driver = new TestDriver(createBuilder()
                .addStore(SEEN)
                .checkPartitioning(Partitioner.MURMUR2, TABLE, storeKey -> key)
                .addInput(ROWS, InputMode.UNMERGED, task -> record -> completedCalls.add("row"))
                .uses(SEEN)
                .addInput(INPUT, InputMode.UNTIMED, task -> {
                    var handover = task.getHandover(ROWS);
                    var check = task.getPartitionCheck();
                    return record -> {
                        switch (methodName) {
                            case "getStreamTimeMs" -> task.getStreamTimeMs();
                            case "isReplayed" -> handover.isReplayed(0);
                            case "takeOver" -> handover.takeOver(0, 0);
                            case "findExpectedPartition" -> check.findExpectedPartition(key, stateKey -> false);
                            default -> check.addKey(key);
                        }
                        completedCalls.add("event");
                    };
                })
                .uses(SEEN)
                .addRepartition(STAGE, Processors.forward(OUTPUT))
                .build());

        sendRows(driver);
        driver.send(INPUT, "key", "", 60_000);
        driver.processInput();

        assertThat(completedCalls.indexOf("event")).isEqualTo(RECORD_COUNT);
    }

    @Test
    void repeatedCallSeesNoFieldOfItsDiscardedCallAndTheSameWriteTime() {
        List<Long> writeTimesMs = new ArrayList<>();
        TestDriver driver = new TestDriver(createBuilder()
                .addInput(ROWS, InputMode.MERGED, Processors.materialize(TABLE))
                .addInput(INPUT, InputMode.UNTIMED, task -> {
                    Set<String> seenValues = new HashSet<>();
                    Processor<String, String> join = joinTable(STAGE).apply(task);
                    return record -> {
                        writeTimesMs.add(task.getWriteTimeMs());
                        if (seenValues.add(record.requireValue())) {
                            join.process(record);
                        }
                    };
                })
                .addRepartition(STAGE, Processors.forward(OUTPUT))
                .build());

        sendRows(driver);
        driver.send(INPUT, "key", "event", 5_500);

        assertThat(readValues(driver)).containsExactly("event row5");
        assertThat(writeTimesMs).containsExactly(5_500L, 5_500L);
    }

    @ParameterizedTest
    @CsvSource({"true,0", "true,2", "false,0", "false,2"})
    void stagesThatShareAStoreAreMerged(boolean joinsInHandler, int mergedRecordCount) {
        WindowSpec<String, Long> sums = createWindows("sums", 5);
        Topic<String, String> mergedInput = Fixtures.createTopic("merged");
        TestDriver driver = new TestDriver(createBuilder()
                .addInput(ROWS, InputMode.UNTIMED, Processors.forward(STAGE))
                .addInput(INPUT, InputMode.UNTIMED, Processors.forward(SECOND_STAGE))
                .addInput(mergedInput, InputMode.MERGED, Processors.forward(SECOND_STAGE))
                .addRepartition(STAGE, task -> {
                    var table = task.getKeyValueStore(TABLE);
                    return record -> table.put(record.requireKey(), record.getValue());
                })
                .addRepartition(SECOND_STAGE, task -> {
                    var windows = task.getWindowStore(sums);
                    var table = joinsInHandler ? null : task.getKeyValueStore(TABLE);
                    return record -> {
                        if (table == null || ("row" + record.getTimestampMs() / 1_000).equals(table.get("key"))) {
                            windows.update("key", record.getTimestampMs(), () -> 0L, count -> count + 1);
                        }
                    };
                })
                .addWindows(sums, task -> {
                    var table = joinsInHandler ? task.getKeyValueStore(TABLE) : null;
                    var output = task.getOutput(OUTPUT);
                    return (key, window, count) -> output.emit(key, count + (table == null ? "" : table.get(key)));
                })
                .build());

        sendRowsAndEvents(driver, 500);
        for (int index = 0; index < mergedRecordCount; index++) {
            driver.send(mergedInput, "key", "", index * 1_000L + 700);
        }

        assertThat(readValues(driver)).containsExactly((10 + mergedRecordCount) + (joinsInHandler ? "row14" : ""));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void queryFollowsTheWriterOfAStoreAfterAVersionChangesAMode(boolean isWriterMerged) {
        KeyValueSpec<String, String> sessions = createExpiringStore("sessions");
        BiFunction<InputMode, InputMode, ApplicationBuilder> createVersion = (writerMode, otherMode) -> createBuilder()
                .addStore(sessions)
                .addInput(ROWS, otherMode, task -> record -> {})
                .addInput(INPUT, writerMode, task -> record -> {
                    var store = task.getKeyValueStore(sessions);
                    if (record.requireValue().equals("login")) {
                        store.put("key", "active");
                    } else {
                        task.getOutput(OUTPUT).emit(null, "" + store.get("key"));
                    }
                })
                .uses(sessions)
                .addRepartition(STAGE, Processors.forward(OUTPUT));
        ApplicationBuilder former = createVersion.apply(InputMode.MERGED, InputMode.MERGED);
        if (isWriterMerged) {

            former.addRepartition(SECOND_STAGE, Processors.forward(OUTPUT));
        }
        Application changed = (isWriterMerged
                        ? createVersion.apply(InputMode.MERGED, InputMode.UNMERGED)
                        : createVersion.apply(InputMode.UNMERGED, InputMode.MERGED))
                .build();
        Deployment deployment = new Deployment(
                1,
                "input",
                "rows",
                "output",
                STAGE.resolveName(TestDriver.APPLICATION_ID),
                SECOND_STAGE.resolveName(TestDriver.APPLICATION_ID));
        long startMs = deployment.scheduler.getEpochMs();
        deployment.deploy(
                createVersion.apply(InputMode.MERGED, InputMode.MERGED).build(), 0);
        deployment.deploy(former.build(), 0);
        deployment.sendToAll("input", "login", startMs);
        deployment.settle();
        deployment.deploy(changed, 0);
        deployment.scheduler.runFor(120_000);
        deployment.killWorker(0);
        deployment.sendToAll("input", isWriterMerged ? "login" : "read", startMs + (isWriterMerged ? 8_000 : 16_000));
        deployment.sendToAll("rows", "", startMs + 16_000);
        deployment
                .cluster
                .getPartition(new TopicPartition(isWriterMerged ? "rows" : "input", 1))
                .beginOutage();
        deployment.deploy(changed, 0);
        assertThat(deployment.readValues("output", 0)).isEqualTo(isWriterMerged ? List.of() : List.of("null"));

        ApplicationProgram program = new ApplicationProgram(changed, TestDriver.APPLICATION_ID);
        var answer = deployment
                .getWorker(0)
                .readCommitted(
                        0,
                        (reader, commit) -> program.readCommittedState(
                                reader,
                                commit,
                                state -> "" + state.getKeyValueStore(sessions).get("key")));
        deployment.settle();

        assertThat(answer.getNow("no answer")).isEqualTo(isWriterMerged ? "active" : "null");
    }

    @Test
    void untimedStagesWaitForTheSameWindowOfEveryTask() {
        WindowSpec<String, Long> views = createWindows("views", 0);
        WindowSpec<String, Long> clicks = createWindows("clicks", 0);
        TestDriver driver = new TestDriver(
                createBuilder()
                        .addInput(ROWS, InputMode.MERGED, countRecords(views))
                        .addInput(INPUT, InputMode.MERGED, countRecords(clicks))
                        .addWindows(views, emitCounts(STAGE))
                        .addWindows(clicks, emitCounts(SECOND_STAGE))
                        .addOutput(STAGE)
                        .addOutput(SECOND_STAGE)
                        .addInput(
                                STAGE,
                                InputMode.UNTIMED,
                                task -> record ->
                                        task.getKeyValueStore(TABLE).put(record.requireKey(), record.getValue()))
                        .uses(TABLE)
                        .addInput(SECOND_STAGE, InputMode.UNTIMED, joinTable(OUTPUT))
                        .build(),
                3);
        int receiver = Partitioner.MURMUR2.selectPartition("key".getBytes(UTF_8), 3);

        for (int index = 0; index < 4; index++) {
            for (int count = 0; count <= index; count++) {
                driver.sendToPartition(INPUT, (receiver + 1) % 3, "key", "", index * 10_000L + 6_000);
                driver.processInput();
                driver.sendToPartition(ROWS, (receiver + 2) % 3, "key", "", index * 10_000L + 6_000);
            }
        }

        assertThat(readValues(driver)).containsExactly("1 1", "2 2", "3 3");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void backdatedRecordOfATimerKeepsItsOrderOfEmission(boolean isBacklog) {
        TimerSpec<String> timers = TimerSpec.of("timers", Serdes.String());
        TestDriver driver = new TestDriver(createBuilder()
                .addInput(ROWS, InputMode.MERGED, Processors.materialize(TABLE))
                .addInput(
                        INPUT,
                        InputMode.MERGED,
                        task -> record -> task.getTimers(timers).schedule(record.requireKey(), 5_000))
                .uses(timers)
                .addTimers(
                        timers,
                        task -> (key, timeMs) ->
                                task.getOutput(STAGE).emit("key", key, key.equals("b") ? timeMs : 0, List.of()))
                .addRepartition(STAGE, joinTable(OUTPUT))
                .build());

        List.of("a", "b", "c").forEach(key -> driver.send(INPUT, key, "", 0));
        for (int index = 0; index < 8; index++) {
            driver.send(ROWS, "key", "row" + index, index * 1_000L);
            if (!isBacklog) {
                driver.processInput();
            }
        }

        assertThat(readValues(driver)).containsExactly("a row4", "b row4", "c row4");
    }

    @ParameterizedTest
    @CsvSource({
        "UNTIMED,0,true",
        "UNTIMED,1,true",
        "UNMERGED,0,true",
        "UNMERGED,1,true",
        "UNTIMED,0,false",
        "UNMERGED,1,false"
    })
    void firstHandlerCallAfterEachStartReadsTheDeclaredTableOfItsTime(
            InputMode mode, int laterPartition, boolean usesTimer) {
        TimerSpec<String> timers = TimerSpec.of("timers", Serdes.String());
        WindowSpec<String, Long> counts = createWindows("counts", 0);
        TestDriver driver = new TestDriver(
                createBuilder()
                        .addInput(
                                ROWS,
                                InputMode.MERGED,
                                Processors.declareTable(task ->
                                        record -> task.getKeyValueStore(TABLE).put("key", record.getValue())))
                        .uses(TABLE)
                        .addInput(INPUT, mode, task -> record -> {
                            if (record.requireValue().equals("timer")) {
                                task.getTimers(timers).schedule("key", record.getTimestampMs() + 10_000);
                            } else if (record.requireValue().equals("window")) {
                                countRecords(counts).apply(task).process(record);
                            }
                            task.getOutput(STAGE).emit("key", "");
                        })
                        .uses(timers, counts, STAGE)
                        .addRepartition(STAGE, task -> record -> {})
                        .addTimers(
                                timers,
                                task -> (key, timeMs) -> task.getOutput(OUTPUT)
                                        .emit(key, task.getKeyValueStore(TABLE).get(key)))
                        .uses(TABLE)
                        .addWindows(
                                counts,
                                task -> (key, window, count) -> task.getOutput(OUTPUT)
                                        .emit(key, task.getKeyValueStore(TABLE).get(key)))
                        .uses(TABLE)
                        .build(),
                2);

        for (long startMs = 100_000; startMs <= 200_000; startMs += 100_000) {
            driver.sendToPartition(INPUT, 0, "key", usesTimer ? "timer" : "window", startMs);
            driver.sendToPartition(ROWS, 0, "key", "earlier", startMs + 9_999);
            driver.sendToPartition(ROWS, 0, "key", "later", startMs + 10_000);
            driver.sendToPartition(INPUT, laterPartition, "key", "", startMs + 60_000);

            assertThat(driver.readOutput(OUTPUT)).map(InputRecord::getValue).containsExactly("earlier");
            driver.crashAndRecover();
        }
    }

    private static void sendRows(TestDriver driver) {
        for (int index = 0; index < RECORD_COUNT; index++) {
            driver.send(ROWS, "key", "row" + index, index * 1_000L);
        }
    }

    private static Function<TaskContext, WindowHandler<String, Long>> emitCounts(Topic<String, String> output) {
        return task -> (key, window, count) -> task.getOutput(output).emit(key, count.toString());
    }

    private static KeyValueSpec<String, String> createExpiringStore(String name) {
        return KeyValueSpec.of(name, Serdes.String(), Serdes.String()).withTimeToLive(Duration.ofSeconds(10));
    }

    private static WindowSpec<String, Long> createWindows(String name, int graceSeconds) {
        return WindowSpec.tumbling(
                name, Serdes.String(), Serdes.Long(), Duration.ofSeconds(10), Duration.ofSeconds(graceSeconds));
    }

    private static Function<TaskContext, Processor<String, String>> countRecords(WindowSpec<String, Long> windows) {
        return task -> {
            var store = task.getWindowStore(windows);
            return record -> store.update(record.requireKey(), record.getTimestampMs(), () -> 0L, count -> count + 1);
        };
    }

    private static ApplicationBuilder createBuilder() {
        return Application.builder().addStore(TABLE).addOutput(OUTPUT);
    }

    private static Function<TaskContext, Processor<String, String>> joinTable(Topic<String, String> output) {
        return task -> {
            var table = task.getKeyValueStore(TABLE);
            return record -> task.getOutput(output)
                    .emit(record.getKey(), record.getValue() + " " + table.get(record.requireKey()));
        };
    }

    private static void sendRowsAndEvents(TestDriver driver, long eventDelayMs) {
        for (int index = 0; index < RECORD_COUNT; index++) {
            driver.send(ROWS, "key", "row" + index, index * 1_000L);
            driver.send(INPUT, "key", "event" + index, index * 1_000L + eventDelayMs);
        }
    }

    private static List<String> listJoinedValues() {
        return IntStream.range(0, RECORD_COUNT)
                .mapToObj(index -> "event" + index + " row" + index)
                .toList();
    }

    private static List<String> readValues(TestDriver driver) {
        return driver.readOutput(OUTPUT).stream().map(InputRecord::requireValue).toList();
    }
}
