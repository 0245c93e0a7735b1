package dev.attest.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.CommittedState;
import dev.attest.api.InputMode;
import dev.attest.api.InputRecord;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Partitioner;
import dev.attest.api.Partitioning;
import dev.attest.api.Processor;
import dev.attest.api.Processors;
import dev.attest.api.TaskContext;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import dev.attest.api.WindowSpec;
import dev.attest.api.WindowedSetSpec;
import dev.attest.execution.ApplicationProgram;
import dev.attest.faults.KnownBug;
import dev.attest.faults.simulation.HaltPrediction;
import dev.attest.log.Topics;
import dev.attest.runtime.Clock;
import dev.attest.testkit.simulation.ClusterFixture;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedDisk;
import dev.attest.testkit.simulation.SimulatedPartition;
import dev.attest.testkit.simulation.StaleBroker;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults that a worker cannot distinguish from normal operation. This package gives access to {@link DriverWorker}. */
class MissingEvidenceTest {
    private static final Topic<String, String> INPUT = Topic.of("input", Serdes.String(), Serdes.String());
    private static final Topic<String, String> ADDED = Topic.of("added", Serdes.String(), Serdes.String());
    private static final Topic<String, String> OUTPUT = Topic.of("output", Serdes.String(), Serdes.String());
    private static final Topic<String, String> TIMED = Topic.of("timed", Serdes.String(), Serdes.String());
    private static final TimerSpec<String> TIMERS = TimerSpec.of("timers", Serdes.String());
    private static final WindowedSetSpec<String, String> IDS =
            WindowedSetSpec.of("ids", Serdes.String(), Serdes.String(), Duration.ofHours(2));
    private static final Topics TOPICS = new Topics(
            TestDriver.APPLICATION_ID, List.of(), List.of(INPUT.name(), ADDED.name(), OUTPUT.name()), List.of());
    private static final int TASK_COUNT = 2;
    private static final long MINUTE_MS = 60_000;

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedCluster cluster = new SimulatedCluster(scheduler);
    private final SimulatedDisk disk = new SimulatedDisk(1);
    private DriverWorker worker;
    private long workerClockOffsetMs;

    @BeforeEach
    void createTopics() {
        cluster.createTopics(TOPICS, TASK_COUNT, 1 << 20);
    }

    /** The cases are an equally fast worker and a first timestamp. */
    @ParameterizedTest
    @CsvSource({"240, true", "0, false"})
    void futureTimestampCountsIfNothingContradictsFastBrokers(long workerLeadMinutes, boolean hasEarlierRecord) {
        long leadMinutes = 240;
        cluster.setBrokerClocks(broker -> scheduler.getEpochMs() + leadMinutes * MINUTE_MS);
        workerClockOffsetMs = workerLeadMinutes * MINUTE_MS;
        if (hasEarlierRecord) {
            appendRecord(INPUT, 0, "key", 0);
        }
        appendRecord(INPUT, 0, "key", leadMinutes * MINUTE_MS);
        long lastTimestampMs = scheduler.getEpochMs() + leadMinutes * MINUTE_MS;
        restartWorker(createBuilder()
                .addInput(
                        INPUT,
                        task -> record -> task.getOutput(OUTPUT).emit("key", Long.toString(task.getStreamTimeMs()))));

        assertThat(readResults()).last().as("stream time").isEqualTo(Long.toString(lastTimestampMs));
    }

    /** The brokers are 4 hours fast, the producer's clock rises to theirs in steps, and the worker is right. */
    @Test
    void noEntryExpiresEarlyAfterAFastFirstTimestamp() {
        cluster.setBrokerClocks(broker -> scheduler.getEpochMs() + 240 * MINUTE_MS);
        IntStream.range(0, 4).forEach(step -> appendRecord(INPUT, 0, "key", (90 + step * 50L) * MINUTE_MS));
        for (long offsetMinutes : new long[] {0, 0, -25}) {
            workerClockOffsetMs = offsetMinutes * MINUTE_MS;
            restartWorker(defineDeduplication());

            assertThat(readResults())
                    .as("results with a worker offset of %d minutes", offsetMinutes)
                    .containsExactly("accepted", "duplicate", "duplicate");
        }

        workerClockOffsetMs = 240 * MINUTE_MS;
        restartWorker(defineDeduplication());
        assertThat(readResults()).as("results once the clocks agree").hasSize(4);
    }

    private static ApplicationBuilder defineDeduplication() {
        return createBuilder()
                .addStore(IDS)
                .addInput(
                        INPUT,
                        task -> record -> task.getOutput(OUTPUT)
                                .emit("key", task.getWindowedSet(IDS).add("key", "id") ? "accepted" : "duplicate"));
    }

    @Test
    void slowWorkerFollowsLiveInputFromTheFirstRecordOn() {
        workerClockOffsetMs = -240 * MINUTE_MS;
        for (int step = 0; step < 5; step++) {
            appendRecord(INPUT, 0, "key", 0);
            restartWorker(defineDeduplication());
            worker.kill();
            scheduler.runFor(40 * MINUTE_MS);
        }

        assertThat(readResults()).hasSize(5);
    }

    @Test
    void fastFirstTimestampExpiresNoImportedId() {
        cluster.setBrokerClocks(broker -> scheduler.getEpochMs() + 240 * MINUTE_MS);
        appendRecord(ADDED, 0, "key", 0);
        appendRecord(INPUT, 0, "key", 240 * MINUTE_MS);
        restartWorker(defineDeduplication()
                .addInput(
                        ADDED,
                        InputMode.PRIORITY,
                        task -> record -> task.getWindowedSet(IDS).restorePair("key", "id", record.getTimestampMs())));

        assertThat(readResults()).doesNotContain("accepted");
    }

    @Test
    @KnownBug("timely records that are late")
    void timestampThatIsUnderAnHourAheadClosesNoWindow() {
        var windows = WindowSpec.tumbling(
                "counts", Serdes.String(), Serdes.Long(), Duration.ofMinutes(1), Duration.ofMinutes(1));
        appendRecord(INPUT, 0, "key", 50 * MINUTE_MS);
        appendRecord(INPUT, 0, "key", 0);
        restartWorker(createBuilder()
                .addInput(
                        INPUT,
                        task -> record -> task.getWindowStore(windows)
                                .update("key", record.getTimestampMs(), () -> 0L, count -> count + 1))
                .addWindows(
                        windows,
                        task -> (key, window, count) -> {},
                        task -> late -> task.getOutput(OUTPUT).emit(late.key(), "late")));

        assertThat(readResults()).as("timely records that are late").isEmpty();
    }

    @Test
    @KnownBug("results in timestamp order")
    void taskDoesNotLeadAPartitionThatTwoStaleBrokersLack() {
        var keys = IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> "key-" + index)
                .filter(key -> Partitioner.MURMUR2.selectPartition(key.getBytes(UTF_8), 2 * TASK_COUNT) == TASK_COUNT)
                .limit(50)
                .toList();
        keys.forEach(key -> appendRecord(INPUT, 0, key, -2 * MINUTE_MS));
        restartWorker(createBuilder()
                .addInput(
                        INPUT,
                        task -> record -> task.getOutput(OUTPUT).emit("key", Long.toString(record.getTimestampMs()))));
        cluster.setStaleBroker(
                new StaleBroker(cluster, partition -> false, /* coordinatesGroup= */ false, /* probability= */ 1)
                        .withSecondBroker());
        IntStream.range(0, TASK_COUNT).forEach(index -> cluster.addPartition(INPUT.name()));
        appendRecord(INPUT, TASK_COUNT, keys.get(0), -MINUTE_MS);
        appendRecord(INPUT, 0, keys.get(0), 0);
        scheduler.runFor(5_000);
        cluster.setStaleBroker(null);
        scheduler.runFor(15_000);

        assertThat(readResults())
                .hasSize(keys.size() + 2)
                .as("results in timestamp order")
                .isSorted();
    }

    /** The delay is that of a reader of 2,048 partitions. */
    @Test
    @KnownBug("a result or a reported stall")
    void inputBehindADeposedLeaderDoesNotWaitSilently() {
        restartWorker(defineForwarding());
        cluster.setStaleBroker(new StaleBroker(
                        cluster,
                        new TopicPartition(INPUT.name(), 0)::equals,
                        /* coordinatesGroup= */ false,
                        /* probability= */ 1)
                .withIdleCheckDelayMs(20_480));
        appendRecord(INPUT, 0, "key", 0);
        scheduler.runFor(10_000);

        assertThat(!readResults().isEmpty()
                        || worker.getStatus().report().copies().stream().anyMatch(copy -> copy.stall() != null))
                .as("a result or a reported stall")
                .isTrue();
    }

    @Test
    void futureTimestampsStillWaitAfterASlowWorkerTakesOver() {
        cluster.setBrokerClocks(broker -> scheduler.getEpochMs() + 240 * MINUTE_MS);
        IntStream.range(0, 4).forEach(step -> appendRecord(INPUT, 0, "key", step * 55L * MINUTE_MS));
        restartWorker(defineForwarding());
        assertThat(readResults()).hasSize(2);

        workerClockOffsetMs = -25 * MINUTE_MS;
        restartWorker(defineForwarding());

        assertThat(readResults()).as("results under the slow worker").hasSize(2);
    }

    @Test
    void timerOfLevel2WaitsForTheStageOfAnUntimedSource() {
        assertTimerOfLevel2Waits("timer-untimed-source", createBuilder(), InputMode.UNTIMED, ADDED);
    }

    @Test
    void timerOfLevel2WaitsForTheStageBesideAnIdleTimedSource() {
        cluster.createTopic(TIMED.name(), TASK_COUNT, 1 << 20);
        assertTimerOfLevel2Waits(
                "timer-idle-timed-source",
                createBuilder().addInput(TIMED, InputMode.UNMERGED, task -> record -> {}),
                InputMode.UNTIMED,
                ADDED);
    }

    @Test
    void timerOfLevel2PrecedesTheTimedSourceThatScheduledIt() {
        cluster.createTopic(TIMED.name(), TASK_COUNT, 1 << 20);
        loadLevel1Fixture("timer-scheduled-by-source");
        restartWorker(addTimerOfFirstRecord(createBuilder())
                .addInput(TIMED, InputMode.UNMERGED, MissingEvidenceTest::scheduleTimerOfFirstRecord)
                .addInput(INPUT, InputMode.UNTIMED, Processors.forward(ADDED))
                .addRepartition(ADDED, task -> record -> {}));

        appendRecord(TIMED, 0, "early", 0);
        appendRecord(TIMED, 0, "late", 10 * MINUTE_MS);
        scheduler.runFor(10 * MINUTE_MS + 15_000);

        assertThat(readResults()).containsExactly("first", "early", "timer", "late");
    }

    @Test
    void timerOfLevel2WaitsForTheStageOfATimedSource() {
        assertTimerOfLevel2Waits("timer-timed-source", createBuilder(), InputMode.MERGED, ADDED);
    }

    @Test
    void timerOfLevel2WaitsForASecondStage() {
        Topic<String, String> firstStage = Topic.of("first-stage", Serdes.String(), Serdes.String());
        cluster.createTopic(firstStage.name(), TASK_COUNT, 1 << 20);
        assertTimerOfLevel2Waits(
                "timer-second-stage",
                createBuilder().addRepartition(firstStage, Processors.forward(ADDED)),
                InputMode.UNTIMED,
                firstStage);
    }

    private void assertTimerOfLevel2Waits(
            String fixtureName, ApplicationBuilder builder, InputMode sourceMode, Topic<String, String> firstStage) {
        loadLevel1Fixture(fixtureName);
        restartWorker(addTimerOfFirstRecord(builder)
                .addInput(
                        INPUT,
                        sourceMode,
                        task -> record -> task.getOutput(firstStage).emit("key", record.getValue()))
                .addRepartition(ADDED, MissingEvidenceTest::scheduleTimerOfFirstRecord));

        for (int partition = 0; partition < TASK_COUNT; partition++) {
            appendRecord(INPUT, partition, "early", 0);
            appendRecord(INPUT, partition, "late", 10 * MINUTE_MS);
        }
        scheduler.runFor(10 * MINUTE_MS + 15_000);

        worker.throwNextHalt();
        assertThat(readResults())
                .hasSize(6)
                .as("order of the timer")
                .containsExactly("first", "early", "early", "timer", "late", "late");
    }

    private static ApplicationBuilder addTimerOfFirstRecord(ApplicationBuilder builder) {
        return builder.addTimers(
                TIMERS, task -> (key, timeMs) -> task.getOutput(OUTPUT).emit(key, "timer"));
    }

    private static Processor<String, String> scheduleTimerOfFirstRecord(TaskContext task) {
        var timers = task.getTimers(TIMERS);
        return record -> {
            if (record.requireValue().equals("first")) {
                timers.schedule("key", record.getTimestampMs() + 5 * MINUTE_MS);
            }
            task.getOutput(OUTPUT).emit("key", record.getValue());
        };
    }

    @Test
    void queryFindsARenewedEntryThatAStageWroteAtLevel3() {
        assertQueryFindsRenewedEntry(/* hasEntry= */ false);
    }

    @Test
    void queryFindsARenewedEntryThatAStageWroteBelowLevel3() {
        loadLevel1Fixture("stage-entry");
        assertQueryFindsRenewedEntry(/* hasEntry= */ true);
    }

    private void assertQueryFindsRenewedEntry(boolean hasEntry) {
        var store = KeyValueSpec.of("store", Serdes.String(), Serdes.String()).withTimeToLive(Duration.ofMinutes(10));
        ApplicationBuilder builder = createBuilder()
                .addStore(store)
                .addInput(INPUT, InputMode.MERGED, Processors.forward(ADDED))
                .addRepartition(ADDED, task -> {
                    var entries = task.getKeyValueStore(store);
                    return record -> entries.put("key", "present");
                });
        var program = new ApplicationProgram(builder.build(), TestDriver.APPLICATION_ID);
        int receiver = Partitioner.MURMUR2.selectPartition("key".getBytes(UTF_8), TASK_COUNT);
        Supplier<String> readEntry = () -> {
            var result = worker.readCommitted(
                    receiver,
                    (reader, commit) -> program.readCommittedState(
                            reader,
                            commit,
                            state ->
                                    String.valueOf(state.getKeyValueStore(store).get("key"))));
            assertThat(scheduler.runUntil(result::isDone, 10_000)).isTrue();
            return result.join();
        };
        restartWorker(builder);
        if (!hasEntry) {
            appendRecord(INPUT, receiver, "key", 0);
        }
        scheduler.runFor(30_000);
        assertThat(readEntry.get()).isEqualTo("present");
        worker.kill();
        for (int partition = 0; partition < TASK_COUNT; partition++) {
            appendRecord(INPUT, partition, "key", 8 * MINUTE_MS);
            appendRecord(INPUT, partition, "key", 16 * MINUTE_MS);
        }
        SimulatedPartition lagging = cluster.getPartition(new TopicPartition(INPUT.name(), 1 - receiver));
        lagging.beginOutage();
        restartWorker(builder);

        String entryDuringLag = readEntry.get();
        lagging.endOutage();
        scheduler.runFor(MINUTE_MS);

        assertThat(readEntry.get()).isEqualTo("present");
        assertThat(entryDuringLag).as("entry whose renewal waits in the stage").isEqualTo("present");
    }

    @Test
    void untimedOutlierThatUsesAStoreMakesNoRecordLateWithoutABacklog() {
        assertThat(countRecordsAroundOutlier(TestDriver::processInput)).containsExactly("20", "20", "20");
    }

    @Test
    void untimedOutlierThatUsesAStoreMakesNoRecordOfABacklogLate() {
        assertThat(countRecordsAroundOutlier(driver -> {}))
                .hasSize(3)
                .as("counts of the backlog's windows")
                .containsExactly("20", "20", "20");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void successorsOfAnOutlierInASharedOperatorAreLateInEverySchedule(boolean isBacklog) {
        TestDriver driver =
                sendRecordsAroundOutlier(/* sharesStore= */ true, isBacklog ? unused -> {} : TestDriver::processInput);

        var results = driver.readOutput(OUTPUT).stream()
                .collect(Collectors.partitioningBy(
                        record -> record.requireValue().equals("late")));
        assertThat(results.get(false)).map(InputRecord::getValue).containsExactly("16", "10", "10", "6");
        assertThat(results.get(true))
                .map(InputRecord::getTimestampMs)
                .isEqualTo(IntStream.range(6, 36)
                        .mapToObj(second -> second * 1_000L + 100)
                        .toList());
        assertThat(driver.readCommitted(0, CommittedState::getLateRecordCount)).isEqualTo(30);
    }

    /** The outlier does not reach the stage, so it closes no window. */
    private static List<String> countRecordsAroundOutlier(Consumer<TestDriver> afterEachSecond) {
        return sendRecordsAroundOutlier(/* sharesStore= */ false, afterEachSecond).readOutput(OUTPUT).stream()
                .map(InputRecord::requireValue)
                .toList();
    }

    /** With {@code sharesStore}, each record arrives at the time of its timestamp. */
    private static TestDriver sendRecordsAroundOutlier(boolean sharesStore, Consumer<TestDriver> afterEachSecond) {
        var outliers = KeyValueSpec.of("outliers", Serdes.String(), Serdes.String());
        var windows = WindowSpec.tumbling(
                "counts", Serdes.String(), Serdes.Long(), Duration.ofSeconds(10), Duration.ofSeconds(5));
        Topic<String, String> stage = Topic.managed("stage", Serdes.String(), Serdes.String());
        TestDriver driver = new TestDriver(createBuilder()
                .addStore(outliers)
                .addInput(ADDED, InputMode.UNTIMED, Processors.forward(stage))
                .uses(sharesStore ? outliers : stage)
                .addInput(INPUT, InputMode.UNTIMED, task -> record -> {
                    if (record.requireValue().equals("outlier")) {
                        task.getKeyValueStore(outliers).put(record.requireKey(), record.getValue());
                    } else {
                        task.getOutput(stage).emit(record.getKey(), record.getValue());
                    }
                })
                .uses(outliers, stage)
                .addRepartition(
                        stage,
                        task -> record -> task.getWindowStore(windows)
                                .update("key", record.getTimestampMs(), () -> 0L, count -> count + 1))
                .uses(windows)
                .addWindows(
                        windows,
                        task -> (key, window, count) -> task.getOutput(OUTPUT).emit(key, count.toString()),
                        task -> late -> task.getOutput(OUTPUT).emit(late.key(), "late"))
                .build());
        for (int second = 0; second < 36; second++) {
            if (sharesStore) {
                driver.setWallClock(Instant.ofEpochSecond(second + 1));
            }
            if (second == 6) {
                driver.send(INPUT, "key", "outlier", 2 * MINUTE_MS);
            }
            driver.send(INPUT, "key", "valid", second * 1_000L + 100);
            driver.send(ADDED, "key", "valid", second * 1_000L + 200);
            afterEachSecond.accept(driver);
        }
        driver.setWallClock(TestDriver.START_TIME);
        return driver;
    }

    @Test
    void keyGetsStateInOneTaskAfterTheControlTopicLosesItsTailWhileNoWorkerRuns() {
        String key = IntStream.range(0, 100)
                .mapToObj(Integer::toString)
                .filter(candidate -> Partitioner.MURMUR2.selectPartition(candidate.getBytes(UTF_8), TASK_COUNT)
                        != Partitioner.CRC32.selectPartition(candidate.getBytes(UTF_8), TASK_COUNT))
                .findFirst()
                .orElseThrow();
        restartWorker(definePartitionCheck());
        SimulatedPartition control = cluster.getPartition(TOPICS.getControl());
        long endOffset = control.getOffsets().end();
        appendRecord(INPUT, 0, key, 0);
        scheduler.runFor(5_000);
        worker.kill();
        control.loseTail(endOffset);

        cluster.getPartition(new TopicPartition(TOPICS.getChangelog(), 0)).beginOutage();
        appendRecord(INPUT, 1, key, 0);
        restartWorker(definePartitionCheck());

        assertThat(readResults()).isNotEmpty().as("results of a key with state").hasSize(1);
    }

    @Test
    void rollbackHaltsNoTaskThatWasNotAcquiredWhileTheOutputWasShared() {
        appendRecord(INPUT, 1, "first", 0);
        restartWorker(defineForwarding());
        SimulatedPartition changelog = cluster.getPartition(new TopicPartition(TOPICS.getChangelog(), 1));
        changelog.beginOutage();
        restartWorker(Application.builder()
                .addOutput(OUTPUT, Partitioning.KEY_HASH)
                .addInput(INPUT, Processors.forward(OUTPUT)));
        IntStream.range(0, 20).forEach(index -> appendRecord(INPUT, 0, "key-" + index, 0));
        scheduler.runFor(15_000);
        assertThat(readResults()).hasSize(21);
        worker.kill();
        changelog.endOutage();

        appendRecord(INPUT, 1, "last", 0);
        restartWorker(defineForwarding());

        worker.throwNextHalt();
        assertThat(readResults()).hasSize(22).endsWith("last");
    }

    @Test
    void auditPredictsTheHaltAfterAnExpiredTombstone() {
        long retentionMs = 2 * MINUTE_MS;
        cluster.setTombstoneRetentionMs(retentionMs);
        var table = KeyValueSpec.of("table", Serdes.String(), Serdes.String());
        ApplicationBuilder builder = defineForwarding().addStore(table).addInput(ADDED, Processors.materialize(table));
        appendRecord(ADDED, 0, "deleted", 0);
        restartWorker(builder);
        worker.kill();
        cluster.append(new ProducerRecord<byte[], byte[]>(
                ADDED.name(), 0, scheduler.getEpochMs(), "deleted".getBytes(UTF_8), null));
        SimulatedPartition rows = cluster.getPartition(new TopicPartition(ADDED.name(), 0));
        for (int pass = 0; pass < 2; pass++) {
            appendRecord(ADDED, 0, "kept", 0);
            scheduler.runFor(2 * retentionMs);
            rows.compact(rows.getOffsets().end(), retentionMs);
        }

        String prediction = HaltPrediction.predictHalt(cluster, scheduler, TOPICS);
        restartWorker(builder);

        assertThatThrownBy(worker::throwNextHalt).hasMessageContaining("delete.retention.ms");
        assertThat(prediction).as("predicted halt after a compaction gap").contains("delete.retention.ms");
    }

    /** Loads the topics that an older release has left after the first input record of the test. */
    private void loadLevel1Fixture(String name) {
        ClusterFixture.loadFile(Path.of("src/test/resources/level-1", name + ".txt"), cluster, scheduler);
    }

    private static ApplicationBuilder createBuilder() {
        return Application.builder().addOutput(OUTPUT, Partitioning.SAME_AS_INPUT);
    }

    private static ApplicationBuilder defineForwarding() {
        return createBuilder().addInput(INPUT, Processors.forward(OUTPUT));
    }

    private static ApplicationBuilder definePartitionCheck() {
        var store = KeyValueSpec.of("store", Serdes.String(), Serdes.String());
        return createBuilder()
                .addStore(store)
                .checkPartitioning(Partitioner.LEARNED, store, key -> key.getBytes(UTF_8))
                .addInput(INPUT, task -> record -> {
                    task.getPartitionCheck().addKey(record.requireKey().getBytes(UTF_8));
                    task.getKeyValueStore(store).put(record.requireKey(), "state");
                    task.getOutput(OUTPUT).emit(record.getKey(), record.getValue());
                });
    }

    private void restartWorker(ApplicationBuilder builder) {
        if (worker != null) {
            worker.kill();
        }
        Clock clock = new Clock() {
            @Override
            public long getEpochMs() {
                return scheduler.getEpochMs() + workerClockOffsetMs;
            }

            @Override
            public long getMonotonicMs() {
                return scheduler.getMonotonicMs();
            }
        };
        worker = new DriverWorker(
                new ApplicationProgram(builder.build(), TestDriver.APPLICATION_ID), scheduler, clock, cluster, disk);
        scheduler.runFor(15_000);
    }

    /** Appends a record with {@code text} as its key and value, whose timestamp is {@code leadMs} in the future. */
    private void appendRecord(Topic<String, String> topic, int partition, String text, long leadMs) {
        byte[] bytes = text.getBytes(UTF_8);
        cluster.append(new ProducerRecord<>(topic.name(), partition, scheduler.getEpochMs() + leadMs, bytes, bytes));
    }

    private List<String> readResults() {
        return Stream.of(0, 1)
                .flatMap(partition ->
                        cluster.getPartition(new TopicPartition(OUTPUT.name(), partition)).readCommitted(0).stream())
                .map(record -> new String(record.value(), UTF_8))
                .toList();
    }
}
