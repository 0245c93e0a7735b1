package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static dev.attest.testkit.Fixtures.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputMode;
import dev.attest.api.Partitioner;
import dev.attest.api.Partitioning;
import dev.attest.api.Processors;
import dev.attest.api.TaskContext;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import dev.attest.api.TransientException;
import dev.attest.execution.ApplicationProgram;
import dev.attest.log.Topics;
import dev.attest.recovery.MoveInput;
import dev.attest.recovery.ResultPolicy;
import dev.attest.recovery.Resume;
import dev.attest.testkit.simulation.SimulatedPartition;
import dev.attest.testkit.simulation.SimulatedTransaction;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No join finds a row whose tombstone has expired unread. */
class ExpiredTombstoneTest {
    private static final long RETENTION_MS = 120_000;
    private static final Topic<String, String> ROWS = Fixtures.createTopic("rows");
    private static final Application JOIN =
            buildJoin(Application.builder().addInput(ROWS, Processors.materialize(TABLE)));

    private final Deployment deployment = new Deployment(1, "input", "rows", "more-rows", "output");

    ExpiredTombstoneTest() {
        deployment.cluster.setTombstoneRetentionMs(RETENTION_MS);
        writeRow("deleted", "1");
        writeRow("kept", "1");
    }

    @Test
    void longStopHaltsUntilTheTableIsLoadedAgain() {
        deployment.cluster.append(
                new ProducerRecord<>("more-rows", 0, 0L, "old".getBytes(StandardCharsets.UTF_8), new byte[] {'0'}));
        deployment.sendToAll("more-rows", "replaced", 0);
        deployment.sendToAll("rows", "3", 1);
        deployment.deploy(JOIN, 0);
        deployment.killWorker(0);
        deleteAndCompact(2 * RETENTION_MS);
        deployment.deploy(JOIN, 0);
        assertHalt();

        acceptGapsWithBacklog();
        deployment.settle();
        deployment.deploy(JOIN, 0);
        assertThat(joinRecord()).containsExactly("[kept=1, key-0=3, new=2, old=0]", "[kept=1, key-0=3, new=2, old=0]");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void longStopAtLevel1Halts(boolean hasSupplement) {
        deployment.loadLevel1Fixture(hasSupplement ? "table-with-future-row" : "table");
        if (!hasSupplement) {
            var unused = deployment
                    .cluster
                    .connect()
                    .append(
                            Deployment.INTERNAL_TOPICS.getControl(),
                            "supplement/0".getBytes(StandardCharsets.UTF_8),
                            null);
        }
        deleteAndCompact(2 * RETENTION_MS);
        deployment.deploy(JOIN, 0);

        assertHalt();

        acceptGapsWithBacklog();
        assertThat(joinRecord()).hasSize(2).containsOnly("[kept=1, key-0=ahead, new=2]");
    }

    @Test
    void shortStopOfALongIdleTableCausesNoHalt() {
        deployment.deploy(JOIN, 0);
        deployment.scheduler.runFor(2 * RETENTION_MS);
        deployment.killWorker(0);
        deleteAndCompact(RETENTION_MS / 2);
        deployment.deploy(JOIN, 0);
        assertThat(joinRecord()).containsExactly("[kept=1, new=2]");
    }

    @Test
    void longStopWithoutCompactionCausesNoHalt() {
        deployment.deploy(JOIN, 0);
        deployment.killWorker(0);
        SimulatedTransaction transaction = deployment.cluster.beginTransaction();
        transaction.append(createRow("deleted", null));
        transaction.commit();
        deployment.scheduler.runFor(2 * RETENTION_MS);
        deployment.deploy(JOIN, 0);
        assertThat(joinRecord()).containsExactly("[kept=1]");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void runningTaskFollowsAChangedRetention(boolean isShortened) {
        deployment.cluster.setTombstoneRetentionMs(isShortened ? 100 * RETENTION_MS : RETENTION_MS);
        deployment.deploy(JOIN, 0);
        deployment.cluster.setTombstoneRetentionMs(isShortened ? RETENTION_MS : 100 * RETENTION_MS);
        deployment.scheduler.runFor(60_000);
        var connection = deployment.getWorker(0).getLog().getConnection();
        connection.setRoutesDown(route -> new TopicPartition("rows", 0).equals(route.target()));
        deployment.settle();

        deleteAndCompact(2 * RETENTION_MS);
        connection.setRoutesDown(route -> false);
        deployment.scheduler.runFor(60_000);

        assertThat(deployment.readControl().getTask(0).halt() != null).isEqualTo(isShortened);
    }

    @Test
    void retentionThatIsRaisedAfterTheExpiryPreventsNoHalt() {
        deployment.deploy(JOIN, 0);
        deployment.killWorker(0);
        deleteAndCompact(2 * RETENTION_MS);
        deployment.cluster.setTombstoneRetentionMs(100 * RETENTION_MS);
        deployment.deploy(JOIN, 0);

        assertHalt();
    }

    @Test
    void firstLoadThatOutlastsTheRetentionLeavesNoDeletedRow() {
        SimulatedTransaction transaction = deployment.cluster.beginTransaction();
        transaction.append(createRow("kept", "1"));
        deployment.deploy(JOIN, 0);
        var connection = deployment.getWorker(0).getLog().getConnection();
        connection.setRoutesDown(route -> new TopicPartition("rows", 0).equals(route.target()));
        deployment.settle();
        transaction.commit();
        deleteAndCompact(2 * RETENTION_MS);
        connection.setRoutesDown(route -> false);
        deployment.scheduler.runFor(60_000);

        assertThat(joinRecord()).containsExactly("[kept=1, new=2]");
        assertThat(deployment.readControl().getTask(0).halt()).isNull();
    }

    @Test
    void tableThatIsAddedAgainToARetainedStoreHalts() {
        deployment.deploy(buildJoin(Application.builder()), 0);
        deployment.deploy(JOIN, 0);
        deployment.deploy(buildJoin(Application.builder()), 0);
        deleteAndCompact(2 * RETENTION_MS);
        deployment.deploy(JOIN, 0);

        assertHalt();
    }

    @Test
    void customTableContinuesOnlyAfterTheOperatorAcceptsTheMissedTombstones() {
        Application custom = buildJoin(Application.builder()
                .addInput(
                        ROWS,
                        Processors.declareTable(task ->
                                record -> task.getKeyValueStore(TABLE).put(record.requireKey(), record.getValue()))));
        deployment.deploy(custom, 0);
        deployment.killWorker(0);
        deleteAndCompact(2 * RETENTION_MS);
        deployment.deploy(custom, 0);

        assertThatThrownBy(() -> acceptGaps(ResultPolicy.EXACT)).hasMessageContaining("--skip-results");
        writeRow("deleted", null);
        acceptGaps(new ResultPolicy(false, true, false));
        assertThat(joinRecord()).containsExactly("[kept=1, new=2]");
    }

    @Test
    void reloadRevivesNoExpiredRowAndRepeatsNoDeadLetter() {
        var table = TABLE.withTimeToLive(Duration.ofMinutes(1));
        Application application = Application.builder()
                .addStore(table)
                .addOutput(OUTPUT, Partitioning.SAME_AS_INPUT)
                .setDeadLetterTopic("more-rows")
                .addInput(
                        Topic.of(
                                "rows",
                                Serdes.serdeFrom(Serdes.String().serializer(), (topic, bytes) -> {
                                    if (bytes.length == 0) {
                                        throw new IllegalArgumentException("the key is empty");
                                    }
                                    return new String(bytes, StandardCharsets.UTF_8);
                                }),
                                Serdes.String()),
                        Processors.materialize(table))
                .addInput(
                        INPUT,
                        task -> record -> task.getOutput(OUTPUT)
                                .emit(
                                        "",
                                        task.getKeyValueStore(table)
                                                .scan(null, null)
                                                .toList()
                                                .toString()))
                .build();
        deployment.cluster.append(new ProducerRecord<byte[], byte[]>("rows", 0, 0L, new byte[0], new byte[0]));
        deployment.sendToAll("input", "", 3_600_000);
        deployment.deploy(application, 0);
        deployment.killWorker(0);
        deleteAndCompact(2 * RETENTION_MS);
        deployment.deploy(application, 0);

        acceptGaps(ResultPolicy.EXACT);

        assertThat(joinRecord()).containsExactly("[]", "[new=2]");
        assertThat(deployment.readValues("more-rows", 0)).as("dead letters").hasSize(1);
    }

    @Test
    void firstLoadWithinTheRetentionCausesNoHalt() {
        deleteAndCompact(2 * RETENTION_MS);
        deployment.deploy(JOIN, 0);
        assertThat(joinRecord()).containsExactly("[kept=1, new=2]");
    }

    /** This store has two inputs, so a later gap would halt the task whenever a fetch ends before it. */
    @Test
    void gapBeforeTheFirstRowCausesNoHaltUnderARetentionOfZero() {
        deleteAndCompact(2 * RETENTION_MS);
        // Compaction omits the last record.
        writeRow("kept", "1");
        writeRow("kept", "1");
        compactRows();
        deployment.cluster.setTombstoneRetentionMs(0);
        deployment.deploy(JOIN, 0);
        assertThat(joinRecord()).containsExactly("[kept=1, new=2]");
    }

    @Test
    void reloadAppliesNoTombstoneAheadOfThePosition() {
        deployment.deploy(JOIN, 0);
        deployment.killWorker(0);
        deleteAndCompact(2 * RETENTION_MS);
        deployment.cluster.append(
                new ProducerRecord<byte[], byte[]>("rows", 0, 2L, "kept".getBytes(StandardCharsets.UTF_8), null));

        assertThat(joinBacklogAfterReload()).containsExactly("[kept=1, new=2]", "[new=2]");
    }

    @Test
    void reloadDeletesARowThatIsInsertedAgainAheadOfThePosition() {
        deployment.deploy(JOIN, 0);
        deployment.killWorker(0);
        deleteAndCompact(2 * RETENTION_MS);
        deployment.cluster.append(
                new ProducerRecord<>("rows", 0, 2L, "deleted".getBytes(StandardCharsets.UTF_8), new byte[] {'2'}));

        assertThat(joinBacklogAfterReload()).containsExactly("[kept=1, new=2]", "[deleted=2, kept=1, new=2]");
    }

    @Test
    void reloadDeletesARowWhoseNextValueIsDeadLettered() {
        var values = Serdes.serdeFrom(
                Serdes.String().serializer(),
                (topic, bytes) -> Integer.toString(Integer.parseInt(new String(bytes, StandardCharsets.UTF_8))));
        Application application = Application.builder()
                .addStore(TABLE)
                .addOutput(OUTPUT, Partitioning.SAME_AS_INPUT)
                .setDeadLetterTopic("more-rows")
                .addInput(Topic.of("rows", Serdes.String(), values), Processors.materialize(TABLE))
                .addInput(
                        INPUT,
                        task -> record -> task.getOutput(OUTPUT)
                                .emit(
                                        "",
                                        String.valueOf(
                                                task.getKeyValueStore(TABLE).get("deleted"))))
                .build();
        deployment.deploy(application, 0);
        deployment.killWorker(0);
        deleteAndCompact(2 * RETENTION_MS);
        writeRow("deleted", "malformed");
        deployment.deploy(application, 0);

        acceptGaps(ResultPolicy.EXACT);
        deployment.scheduler.runFor(30_000);

        assertThat(joinRecord()).containsExactly("null");
        assertThat(deployment.readValues("more-rows", 0)).as("dead letters").hasSize(1);
    }

    @Test
    void reloadDeletesARowOfWhichAnotherTopicHasAnOlderValue() {
        deployment.sendToAll("more-rows", "older", 0);
        deployment.deploy(JOIN, 0);
        writeRow("key-0", "newer");
        deployment.settle();
        deployment.killWorker(0);
        writeRow("key-0", null);
        deleteAndCompact(2 * RETENTION_MS);

        assertThat(joinBacklogAfterReload()).containsExactly("[kept=1, new=2]", "[kept=1, new=2]");
    }

    @Test
    void recordThatArrivesBeforeResumeJoinsNoPartialTable() {
        haltAtOverwrittenRow(JOIN);
        moveInput(ResultPolicy.EXACT);
        deployment.sendToAll("input", "", 1);
        resumeTask();
        deployment.scheduler.runFor(60_000);
        deployment.deploy(JOIN, 0);

        assertThat(deployment.readValues("output", 0)).isEmpty();
        assertThat(deployment.readControl().getTask(0).halt().reason()).contains("input-0", "--skip-results");

        acceptGapsWithBacklog();
        deployment.scheduler.runFor(60_000);
        assertThat(deployment.readValues("output", 0)).containsExactly("[new=2]");
    }

    @Test
    void backlogOfASecondTableTopicNeedsNoSkippedResults() {
        haltAtOverwrittenRow(JOIN);
        deployment.sendToAll("more-rows", "3", 5);
        acceptGaps(ResultPolicy.EXACT);
        deployment.scheduler.runFor(60_000);

        assertThat(joinRecord()).containsExactly("[kept=2, key-0=3, new=2]");
    }

    @Test
    void backlogOfADeclaredTableJoinsNoPartialTable() {
        haltAtOverwrittenRow(createTableBuilder()
                .addInput(INPUT, Processors.declareTable(task -> record -> emitRows(task)))
                .build());
        deployment.sendToAll("input", "", 1);
        acceptGaps(ResultPolicy.EXACT);
        deployment.scheduler.runFor(60_000);

        assertThat(deployment.readValues("output", 0)).isEmpty();
        assertThat(deployment.readControl().getTask(0).halt().reason()).contains("input-0", "--skip-results");
    }

    @Test
    void recordThatFollowsTheCatchUpCausesNoHalt() {
        haltAtOverwrittenRow(JOIN);
        moveInput(ResultPolicy.EXACT);
        deployment.sendToAll("input", "", 11);
        resumeTask();
        deployment.scheduler.runFor(60_000);

        assertThat(deployment.readValues("output", 0)).containsExactly("[kept=2, new=2]");
    }

    @Test
    void unmergedRecordWaitsForTheCatchUp() {
        haltAtOverwrittenRow(createTableBuilder()
                .addInput(INPUT, InputMode.UNMERGED, task -> record -> emitRows(task))
                .build());
        moveInput(ResultPolicy.EXACT);
        for (int index = 0; index < 2_000; index++) {
            writeRow("new", "2");
        }
        writeRow("kept", "3");
        compactRows();
        for (int index = 0; index < 2_000; index++) {
            writeRow("new", "2");
        }
        writeRow("kept", "4");
        deployment.sendToAll("input", "", 1);
        resumeTask();
        deployment.scheduler.runFor(60_000);

        assertThat(deployment.readValues("output", 0)).containsExactly("[kept=4, new=2]");
    }

    @Test
    void timerDuringTheCatchUpReadsNoPartialTable() {
        var timers = TimerSpec.of("timers", Serdes.String());
        deployment.sendToAll("input", "", 1);
        haltAtOverwrittenRow(createTableBuilder()
                .addInput(INPUT, task -> record -> task.getTimers(timers).schedule("key", 5))
                .addTimers(timers, task -> (key, timeMs) -> emitRows(task))
                .build());
        acceptGaps(ResultPolicy.EXACT);
        deployment.scheduler.runFor(60_000);

        assertThat(deployment.readValues("output", 0)).isEmpty();
        assertThat(deployment.readControl().getTask(0).halt().reason()).contains("timer", "--skip-results");
        assertThatThrownBy(() -> acceptGaps(ResultPolicy.EXACT)).hasMessageContaining("--skip-results");

        acceptGaps(new ResultPolicy(false, true, false));
        deployment.scheduler.runFor(60_000);
        assertThat(deployment.readValues("output", 0)).containsExactly("[new=2]");
    }

    @Test
    void stageRecordOfAnotherTaskJoinsNoPartialVersion() {
        haltAtOverwrittenRow(createStageJoin());
        moveInput(ResultPolicy.EXACT);
        deployment.cluster.append(new ProducerRecord<>("input", 1, 1L, new byte[1], new byte[1]));
        resumeTask();
        deployment.scheduler.runFor(60_000);

        assertThat(deployment.readValues("output", 0)).isEmpty();
        assertThat(deployment.readControl().getTask(0).halt().reason()).contains("stage-0", "--skip-results");
    }

    @Test
    void bufferedStageRecordCountsAsABacklog() {
        Application application = createStageJoin();
        deployment.cluster.append(new ProducerRecord<>("input", 1, 1L, new byte[1], new byte[1]));
        // The open transaction keeps the stage's record in the buffer of task 0.
        deployment.cluster.beginTransaction().append(new ProducerRecord<>("input", 1, 1L, new byte[1], new byte[1]));
        haltAtOverwrittenRow(application);

        assertThatThrownBy(() -> moveInput(ResultPolicy.EXACT)).hasMessageContainingAll("stage-0", "--skip-results");
    }

    /** Creates the topic of a stage that joins all input with the table of task 0. */
    private Application createStageJoin() {
        Topic<String, String> stage = Topic.managed("stage", Serdes.String(), Serdes.String());
        deployment.cluster.createTopics(
                new Topics(
                        TestDriver.APPLICATION_ID,
                        List.of(),
                        List.of(stage.resolveName(TestDriver.APPLICATION_ID)),
                        List.of()),
                Deployment.TASK_COUNT,
                1 << 20);
        String key = Stream.iterate(0, number -> number + 1)
                .map(number -> "key-" + number)
                .filter(candidate -> Partitioner.MURMUR2.selectPartition(
                                candidate.getBytes(StandardCharsets.UTF_8), Deployment.TASK_COUNT)
                        == 0)
                .findFirst()
                .orElseThrow();
        return createTableBuilder()
                .addTimers(TimerSpec.of("unused", Serdes.String()), task -> (timerKey, timeMs) -> {})
                .addInput(
                        INPUT,
                        InputMode.MERGED,
                        task -> record -> task.getOutput(stage).emit(key, ""))
                .addRepartition(stage, task -> record -> emitRows(task))
                .uses(TABLE)
                .build();
    }

    @Test
    void queryDuringTheCatchUpIsRefused() {
        AtomicBoolean isAvailable = new AtomicBoolean();
        var values = Serdes.serdeFrom(Serdes.String().serializer(), (topic, bytes) -> {
            if (bytes[0] == '2' && !isAvailable.get()) {
                throw new TransientException("the schema registry is unavailable");
            }
            return new String(bytes, StandardCharsets.UTF_8);
        });
        Application application = Application.builder()
                .addStore(TABLE)
                .addInput(Topic.of("rows", Serdes.String(), values), Processors.materialize(TABLE))
                .build();
        haltAtOverwrittenRow(application);
        acceptGaps(ResultPolicy.EXACT);
        deployment.scheduler.runFor(60_000);
        deployment.restartWorker(0, application);
        deployment.scheduler.runFor(3_000);

        assertThat(readRow(application, "kept"))
                .failsWithin(Duration.ZERO)
                .withThrowableThat()
                .withMessageContaining("is being loaded again");

        isAvailable.set(true);
        deployment.scheduler.runFor(120_000);
        assertThat(readRow(application, "kept")).isCompletedWithValue("2");
    }

    private CompletableFuture<String> readRow(Application application, String key) {
        var program = new ApplicationProgram(application, TestDriver.APPLICATION_ID);
        CompletableFuture<String> value = deployment
                .getWorker(0)
                .readCommitted(
                        0,
                        (reader, commit) -> program.readCommittedState(
                                reader,
                                commit,
                                state -> state.getKeyValueStore(TABLE).get(key)));
        deployment.scheduler.runFor(500);
        return value;
    }

    /** The row {@code kept} exists at all times, but its only retained record has timestamp 10. */
    private void haltAtOverwrittenRow(Application application) {
        deployment.deploy(application, 0);
        deployment.killWorker(0);
        deleteAndCompact(2 * RETENTION_MS);
        deployment.cluster.append(
                new ProducerRecord<>("rows", 0, 10L, "kept".getBytes(StandardCharsets.UTF_8), new byte[] {'2'}));
        deployment.cluster.append(
                new ProducerRecord<>("rows", 0, 10L, "other".getBytes(StandardCharsets.UTF_8), (byte[]) null));
        compactRows();
        deployment.deploy(application, 0);
        assertThat(deployment.readControl().getTask(0).halt().reason()).contains("delete.retention.ms");
    }

    private void compactRows() {
        SimulatedPartition rows = deployment.cluster.getPartition(new TopicPartition("rows", 0));
        rows.compact(rows.getOffsets().end(), RETENTION_MS);
    }

    private static ApplicationBuilder createTableBuilder() {
        return Application.builder()
                .addStore(TABLE)
                .addOutput(OUTPUT, Partitioning.SAME_AS_INPUT)
                .addInput(ROWS, InputMode.MERGED, Processors.materialize(TABLE));
    }

    private static void emitRows(TaskContext task) {
        task.getOutput(OUTPUT)
                .emit("", task.getKeyValueStore(TABLE).scan(null, null).toList().toString());
    }

    private List<String> joinBacklogAfterReload() {
        deployment.deploy(JOIN, 0);
        assertHalt();
        acceptGaps(new ResultPolicy(false, true, false));
        deployment.scheduler.runFor(30_000);
        return joinRecord();
    }

    private void acceptGapsWithBacklog() {
        assertThatThrownBy(() -> acceptGaps(ResultPolicy.EXACT)).hasMessageContainingAll("input-0", "--skip-results");
        acceptGaps(new ResultPolicy(false, true, false));
    }

    private static Application buildJoin(ApplicationBuilder builder) {
        return builder.addStore(TABLE)
                .addOutput(OUTPUT, Partitioning.SAME_AS_INPUT)
                .addInput(Fixtures.createTopic("more-rows"), Processors.materialize(TABLE))
                .addInput(
                        INPUT,
                        task -> record -> task.getOutput(OUTPUT)
                                .emit(
                                        "",
                                        task.getKeyValueStore(TABLE)
                                                .scan(null, null)
                                                .toList()
                                                .toString()))
                .build();
    }

    private void assertHalt() {
        assertThat(joinRecord()).isEmpty();
        assertThat(deployment.readControl().getTask(0).halt().reason()).contains("delete.retention.ms");
    }

    private void acceptGaps(ResultPolicy policy) {
        moveInput(policy);
        resumeTask();
    }

    private void moveInput(ResultPolicy policy) {
        new DeploymentRecovery(deployment)
                .applyAction(log -> MoveInput.movePositions(log, List.of(0), Map.of(), false, policy));
    }

    private void resumeTask() {
        new DeploymentRecovery(deployment).applyAction(log -> Resume.clearHalts(log, List.of(0), ResultPolicy.EXACT));
    }

    private void deleteAndCompact(long delayMs) {
        writeRow("deleted", null);
        writeRow("new", "1");
        writeRow("new", "2");
        deployment.scheduler.runFor(delayMs);
        compactRows();
        writeRow("new", "2");
        compactRows();
    }

    private List<String> joinRecord() {
        deployment.sendToAll("input", "", 1);
        deployment.settle();
        return deployment.readValues("output", 0);
    }

    private void writeRow(String key, String value) {
        deployment.cluster.append(createRow(key, value));
    }

    private static ProducerRecord<byte[], byte[]> createRow(String key, String value) {
        return new ProducerRecord<>(
                "rows",
                0,
                0L,
                key.getBytes(StandardCharsets.UTF_8),
                value == null ? null : value.getBytes(StandardCharsets.UTF_8));
    }
}
