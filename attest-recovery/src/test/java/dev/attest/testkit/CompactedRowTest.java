package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static dev.attest.testkit.Fixtures.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputMode;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.KeyValueStore;
import dev.attest.api.Partitioner;
import dev.attest.api.Partitioning;
import dev.attest.api.Processor;
import dev.attest.api.Processors;
import dev.attest.api.TaskContext;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import dev.attest.log.Topics;
import dev.attest.recovery.MoveInput;
import dev.attest.recovery.ResultPolicy;
import dev.attest.recovery.Resume;
import dev.attest.testkit.simulation.Route;
import dev.attest.testkit.simulation.SimulatedPartition;
import dev.attest.testkit.simulation.SimulatedTransaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A join finds the row of its time although compaction has removed unread records, or its task halts. */
class CompactedRowTest {
    private enum Job {
        MERGED,
        ORDERED_SOURCE,
        ORDERED_STAGE,
        CUSTOM
    }

    private static final Topic<String, String> ROWS = Fixtures.createTopic("rows");
    private static final Topic<String, String> STAGE = Topic.managed("stage", Serdes.String(), Serdes.String());
    private static final ResultPolicy SKIP_RESULTS = new ResultPolicy(false, true, false);

    /** Keys of task 0. */
    private static final List<String> KEYS = Stream.iterate(0, number -> number + 1)
            .map(number -> "key-" + number)
            .filter(key -> Partitioner.MURMUR2.selectPartition(key.getBytes(UTF_8), Deployment.TASK_COUNT) == 0)
            .limit(12)
            .toList();

    private static final String EUR = KEYS.get(0);
    private static final String USD = KEYS.get(1);

    private final Deployment deployment = new Deployment(1, "input", "rows", "output");
    private long timeMs;
    private int rowPartition;

    CompactedRowTest() {
        deployment.cluster.createTopics(
                new Topics(
                        TestDriver.APPLICATION_ID,
                        List.of(),
                        List.of(STAGE.resolveName(TestDriver.APPLICATION_ID)),
                        List.of()),
                Deployment.TASK_COUNT,
                1 << 20);
    }

    @ParameterizedTest
    @EnumSource
    void recordWhoseRowWasRemovedHaltsUntilTheLossIsAccepted(Job job) {
        Application application = stopAfterFirstJoin(job);
        send(ROWS, EUR, "2");
        send(INPUT, EUR, "");
        send(ROWS, EUR, "3");
        send(ROWS, EUR, "4");
        send(INPUT, EUR, "");
        compactRows();

        deployment.deploy(application, 0);
        deployment.deploy(application, 0);

        assertThat(readResults()).containsExactly("1");
        assertThat(readHalt()).contains("rows-0", "--skip-results", "min.compaction.lag.ms");
        assertThatThrownBy(() -> acceptGaps(ResultPolicy.EXACT)).hasMessageContaining("--skip-results");
        acceptGaps(SKIP_RESULTS);
        assertThat(readResults()).hasSize(3).endsWith("4");

        deployment.killWorker(0);
        send(ROWS, EUR, "5");
        send(INPUT, EUR, "");
        send(ROWS, EUR, "6");
        send(ROWS, USD, "6");
        compactRows();
        deployment.deploy(application, 0);
        assertThat(readResults()).as("the acceptance covers no later gap").hasSize(3);
        assertThat(readHalt()).contains("rows-0");
    }

    @ParameterizedTest
    @EnumSource
    void recordsBeforeAndAfterTheGapsCauseNoHalt(Job job) {
        Application application = stopAfterFirstJoin(job);
        send(INPUT, EUR, "");
        send(ROWS, USD, "1");
        send(ROWS, EUR, "2");
        send(ROWS, EUR, "3");
        send(ROWS, EUR, "4");
        send(INPUT, EUR, "");
        compactRows();

        deployment.deploy(application, 0);

        assertThat(readResults()).containsExactly("1", "1", "4");
    }

    @ParameterizedTest
    @EnumSource(names = "CUSTOM", mode = EnumSource.Mode.EXCLUDE)
    void rowThatNoRemovedRecordCanHaveReplacedCausesNoHalt(Job job) {
        send(ROWS, USD, "dollar");
        Application application = stopAfterFirstJoin(job);
        send(ROWS, EUR, "2");
        send(INPUT, USD, "");
        send(ROWS, EUR, "3");
        send(INPUT, EUR, "");
        send(ROWS, EUR, "4");
        compactRows();

        deployment.deploy(application, 0);

        assertThat(readResults()).containsExactly("1", "dollar", "3");
    }

    @ParameterizedTest
    @EnumSource
    void firstLoadOfACompactedTableCausesNoHalt(Job job) {
        for (int version = 0; version < 500; version++) {
            send(ROWS, KEYS.get(version % 2), Integer.toString(version));
            send(INPUT, EUR, "");
        }
        compactRows();
        Application application = buildJoin(job);

        for (int start = 0; start < 8; start++) {
            deployment.restartWorker(0, application);
            deployment.scheduler.runFor(150L * start);
        }
        deployment.deploy(application, 0);

        assertThat(readResults()).hasSize(500).endsWith("498", "498");
    }

    @ParameterizedTest
    @EnumSource
    void transactionsOfTheTablesProducerCauseNoHalt(Job job) {
        Application application = stopAfterFirstJoin(job);
        for (String value : List.of("2", "aborted", "3")) {
            SimulatedTransaction transaction = deployment.cluster.beginTransaction();
            transaction.append(createRecord(ROWS, EUR, value));
            if (value.equals("aborted")) {
                transaction.abort();
            } else {
                transaction.commit();
            }
            send(INPUT, EUR, "");
        }

        deployment.deploy(application, 0);

        assertThat(readResults()).containsExactly("1", "2", "2", "3");
    }

    @Test
    void recordThatATableHasOvertakenHaltsAfterTheTableHasBecomeCustom() {
        deployment.deploy(stopAfterFirstJoin(Job.ORDERED_STAGE), 0);
        removeRowOfAWaitingRecord();
        Route fetch = new Route(Route.Kind.FETCH, new TopicPartition(STAGE.resolveName(TestDriver.APPLICATION_ID), 0));
        deployment.restartWorker(0, buildJoin(Job.ORDERED_STAGE));
        deployment.getWorker(0).getLog().getConnection().setRoutesDown(fetch::equals);
        deployment.settle();
        assertThat(deployment.readControl().getTask(0).halt()).isNull();

        deployment.deploy(
                createBuilder()
                        .addInput(ROWS, Processors.declareTable(CompactedRowTest::storeRows))
                        .addInput(INPUT, Processors.forward(STAGE))
                        .addRepartition(STAGE, CompactedRowTest::joinRows)
                        .requireDeterminism(Duration.ofMillis(1))
                        .build(),
                0);

        assertThat(readResults()).containsExactly("1");
        assertThat(readHalt()).contains("rows-0", "--skip-results");
    }

    @Test
    void callThatUsesAnotherStoreThanACustomTableCausesNoHalt() {
        var counts = KeyValueSpec.of("counts", Serdes.String(), Serdes.String());
        Application application = createBuilder()
                .addStore(counts)
                .addInput(ROWS, Processors.declareTable(CompactedRowTest::storeRows))
                .addInput(INPUT, task -> record -> {
                    task.getKeyValueStore(counts).put(record.requireKey(), "");
                    task.getOutput(OUTPUT).emit("", "counted");
                })
                .build();
        send(ROWS, EUR, "1");
        deployment.deploy(application, 0);
        removeRowOfAWaitingRecord();

        deployment.deploy(application, 0);

        assertThat(readResults()).containsExactly("counted");
    }

    @Test
    void timerThatReadsARemovedRowHalts() {
        var timers = TimerSpec.of("timers", Serdes.String());
        Application application = createBuilder()
                .addInput(ROWS, Processors.materialize(TABLE))
                .addInput(INPUT, task -> record -> task.getTimers(timers).schedule(EUR, record.getTimestampMs() + 15))
                .addTimers(
                        timers,
                        task -> (key, dueMs) -> task.getOutput(OUTPUT)
                                .emit(key, task.getKeyValueStore(TABLE).get(key)))
                .build();
        send(ROWS, EUR, "1");
        send(INPUT, EUR, "");
        deployment.deploy(application, 0);
        deployment.killWorker(0);
        send(ROWS, EUR, "2");
        send(ROWS, EUR, "3");
        send(ROWS, USD, "1");
        compactRows();

        deployment.deploy(application, 0);

        assertThat(readResults()).isEmpty();
        assertThat(readHalt()).contains("a timer or window");
    }

    @Test
    void unmergedRecordCausesNoHalt() {
        Application application = createBuilder()
                .addInput(ROWS, Processors.materialize(TABLE))
                .addInput(INPUT, InputMode.UNMERGED, CompactedRowTest::joinRows)
                .build();
        send(ROWS, EUR, "1");
        deployment.deploy(application, 0);
        removeRowOfAWaitingRecord();

        deployment.deploy(application, 0);

        assertThat(readResults()).hasSize(1);
    }

    /** Growth itself halts the job that requires determinism. */
    @ParameterizedTest
    @EnumSource(names = "ORDERED_STAGE", mode = EnumSource.Mode.EXCLUDE)
    void gapInAnAddedPartitionHalts(Job job) {
        Application application = stopAfterFirstJoin(job);
        IntStream.range(0, Deployment.TASK_COUNT).forEach(index -> deployment.cluster.addPartition(ROWS.name()));
        rowPartition = Deployment.TASK_COUNT;
        String movedKey = KEYS.stream()
                .filter(key -> Partitioner.MURMUR2.selectPartition(key.getBytes(UTF_8), 2 * Deployment.TASK_COUNT) > 0)
                .findFirst()
                .orElseThrow();
        send(ROWS, movedKey, "2");
        send(INPUT, movedKey, "");
        send(ROWS, movedKey, "3");
        send(ROWS, movedKey, "4");
        compactRows();

        deployment.deploy(application, 0);

        assertThat(readResults()).containsExactly("1");
        assertThat(readHalt()).contains("rows-" + rowPartition);
    }

    /** The record waits for the table's end, and the row that it needs is replaced meanwhile. */
    @Test
    void recordWaitsForTheRangeOfAPriorityTable() {
        Application application = createBuilder()
                .addInput(ROWS, InputMode.PRIORITY, Processors.materialize(TABLE))
                .addInput(INPUT, CompactedRowTest::joinRows)
                .build();
        send(ROWS, EUR, "1");
        deployment.deploy(application, 0);
        stopRowFetches();
        deployment.scheduler.runFor(1_000);
        send(ROWS, "filler", "");
        deployment.scheduler.runFor(1_000);
        send(ROWS, EUR, "2");
        send(INPUT, EUR, "");
        deployment.scheduler.runFor(2_000);

        for (int index = 0; index < 4_000; index++) {
            send(ROWS, "filler-" + index, "");
        }
        send(ROWS, EUR, "3");
        send(ROWS, USD, "1");
        compactRows();
        deployment.getWorker(0).getLog().getConnection().setRoutesDown(route -> false);
        deployment.settle();

        assertThat(readResults()).containsExactly("3");
    }

    /** The record with the higher offset has the earlier time, so compaction keeps the wrong one for good. */
    @Test
    void gapInAnOrderedStageThatIsATableHalts() {
        Application application = createBuilder()
                .addInput(INPUT, task -> {
                    var rows = task.getOutput(ROWS);
                    var stage = task.getOutput(STAGE);
                    return record -> (record.requireValue().isEmpty() ? stage : rows).emit(EUR, record.getValue());
                })
                .addRepartition(ROWS, Processors.materialize(TABLE))
                .addRepartition(STAGE, CompactedRowTest::joinRows)
                .build();
        send(INPUT, EUR, "1");
        send(INPUT, EUR, "");
        deployment.deploy(application, 0);
        stopRowFetches();
        deployment.cluster.append(new ProducerRecord<>("input", 1, timeMs + 200, new byte[1], "older".getBytes(UTF_8)));
        deployment.settle();
        timeMs += 1_000;
        send(INPUT, EUR, "2");
        send(INPUT, EUR, "");
        deployment.settle();
        send(INPUT, EUR, "3");
        send(INPUT, EUR, "");
        deployment.settle();
        compactRows();

        deployment.deploy(application, 0);

        assertThat(readResults()).containsExactly("1");
        assertThat(readHalt()).contains("rows-0", "ordered stage", "--skip-results");
        acceptGaps(SKIP_RESULTS);
        assertThat(readResults()).hasSize(3).endsWith("3");
    }

    /** Task 0 reads the only partition, and the recovery must not look for those of the other tasks. */
    @Test
    void gapInAForwardedTableHaltsUntilTheLossIsAccepted() {
        deployment.cluster.createTopic(ROWS.name(), 1, 1 << 20);
        Application application = createBuilder()
                .addInput(ROWS.withAnyPartitionCount(), Processors.forwardTable(STAGE))
                .addOutput(STAGE, Partitioning.BROADCAST)
                .addInput(STAGE, Processors.materialize(TABLE))
                .addInput(INPUT, CompactedRowTest::joinRows)
                .build();
        send(ROWS, EUR, "0");
        send(ROWS, EUR, "1");
        send(ROWS, USD, "1");
        compactRows();
        send(INPUT, EUR, "");
        deployment.deploy(application, 0);
        removeRowOfAWaitingRecord();

        deployment.deploy(application, 0);

        assertThat(readResults()).containsExactly("1");
        assertThat(readHalt()).contains("rows-0", "--skip-results");
        acceptGaps(SKIP_RESULTS);
        deployment.cluster.append(new ProducerRecord<>("input", 3, timeMs + 1, EUR.getBytes(UTF_8), new byte[0]));
        deployment.settle();
        assertThat(readResults()).hasSize(2);
        assertThat(deployment.readValues("output", 3)).containsExactly("3");
    }

    @Test
    void inputWithAnyPartitionCountCanGrow() {
        deployment.cluster.createTopic(ROWS.name(), 1, 1 << 20);
        deployment.deploy(
                createBuilder()
                        .addInput(ROWS.withAnyPartitionCount(), Processors.forward(OUTPUT))
                        .build(),
                0,
                1);

        for (rowPartition = 1; rowPartition < 2 * Deployment.TASK_COUNT + 2; rowPartition++) {
            deployment.cluster.addPartition(ROWS.name());
            send(ROWS, EUR, Integer.toString(rowPartition));
            deployment.settle();
        }

        assertThat(deployment.readValues("output", 0)).containsExactly("4", "8");
        assertThat(deployment.readValues("output", 1)).containsExactly("1", "5", "9");
    }

    static Stream<Arguments> listJobsAndSeeds() {
        return Stream.of(Job.values()).flatMap(job -> IntStream.range(0, 8).mapToObj(seed -> Arguments.of(job, seed)));
    }

    @ParameterizedTest
    @MethodSource("listJobsAndSeeds")
    void everyResultIsThatOfTheUncompactedTable(Job job, int seed) {
        Random random = new Random(seed);
        Application application = stopAfterFirstJoin(job);
        Map<String, String> rows = new HashMap<>(Map.of(EUR, "1"));
        List<String> expected = new ArrayList<>(List.of("1"));
        for (int round = 0; round < 12 && deployment.readControl().getTask(0).halt() == null; round++) {
            for (int step = random.nextInt(16); step >= 0; step--) {
                String key = KEYS.get(Math.min(random.nextInt(KEYS.size()), random.nextInt(KEYS.size())));
                if (random.nextInt(4) == 0) {
                    send(INPUT, key, "");
                    expected.add(String.valueOf(rows.get(key)));
                } else {
                    send(ROWS, key, rows.compute(key, (same, old) -> random.nextInt(6) == 0 ? null : "v" + timeMs));
                }
            }
            compactRows();
            deployment.restartWorker(0, application);
            deployment.scheduler.runFor(random.nextInt(4_000));
            deployment.killWorker(0);
        }
        deployment.deploy(application, 0);

        List<String> results = readResults();
        boolean isHalted = deployment.readControl().getTask(0).halt() != null;
        assertThat(results).isEqualTo(isHalted ? expected.subList(0, results.size()) : expected);
    }

    private Application stopAfterFirstJoin(Job job) {
        Application application = buildJoin(job);
        send(ROWS, EUR, "1");
        send(INPUT, EUR, "");
        deployment.deploy(application, 0);
        deployment.killWorker(0);
        return application;
    }

    private void removeRowOfAWaitingRecord() {
        deployment.killWorker(0);
        send(ROWS, EUR, "2");
        send(INPUT, EUR, "");
        send(ROWS, EUR, "3");
        send(ROWS, USD, "1");
        compactRows();
    }

    private static Application buildJoin(Job job) {
        ApplicationBuilder builder = createBuilder()
                .addInput(
                        ROWS,
                        job == Job.CUSTOM
                                ? Processors.declareTable(CompactedRowTest::storeRows)
                                : Processors.materialize(TABLE));
        return switch (job) {
            case MERGED, CUSTOM ->
                builder.addInput(INPUT, CompactedRowTest::joinRows).build();
            case ORDERED_SOURCE ->
                builder.addInput(INPUT, CompactedRowTest::joinRows)
                        .addRepartition(STAGE, task -> record -> {})
                        .build();
            case ORDERED_STAGE ->
                builder.addInput(INPUT, Processors.forward(STAGE))
                        .addRepartition(STAGE, CompactedRowTest::joinRows)
                        .requireDeterminism(Duration.ofMillis(1))
                        .build();
        };
    }

    private static ApplicationBuilder createBuilder() {
        return Application.builder().addStore(TABLE).addOutput(OUTPUT, Partitioning.SAME_AS_INPUT);
    }

    private static Processor<String, String> storeRows(TaskContext task) {
        return record -> task.getKeyValueStore(TABLE).put(record.requireKey(), record.getValue());
    }

    private static Processor<String, String> joinRows(TaskContext task) {
        KeyValueStore<String, String> table = task.getKeyValueStore(TABLE);
        return record -> task.getOutput(OUTPUT).emit("", String.valueOf(table.get(record.requireKey())));
    }

    private void send(Topic<String, String> topic, String key, String value) {
        deployment.cluster.append(createRecord(topic, key, value));
    }

    private ProducerRecord<byte[], byte[]> createRecord(Topic<String, String> topic, String key, String value) {
        timeMs += 10;
        return new ProducerRecord<>(
                topic.name(),
                topic.equals(ROWS) ? rowPartition : 0,
                timeMs,
                key.getBytes(UTF_8),
                value == null ? null : value.getBytes(UTF_8));
    }

    private void stopRowFetches() {
        Route fetch = new Route(Route.Kind.FETCH, new TopicPartition("rows", 0));
        deployment.getWorker(0).getLog().getConnection().setRoutesDown(fetch::equals);
    }

    private void compactRows() {
        SimulatedPartition rows = deployment.cluster.getPartition(new TopicPartition("rows", rowPartition));
        rows.compact(rows.getOffsets().end(), Long.MAX_VALUE);
    }

    private List<String> readResults() {
        return deployment.readValues("output", 0);
    }

    private String readHalt() {
        return deployment.readControl().getTask(0).halt().reason();
    }

    private void acceptGaps(ResultPolicy policy) {
        DeploymentRecovery recovery = new DeploymentRecovery(deployment);
        recovery.applyAction(log -> MoveInput.movePositions(log, List.of(0), Map.of(), false, policy));
        recovery.applyAction(log -> Resume.clearHalts(log, List.of(0), ResultPolicy.EXACT));
        deployment.scheduler.runFor(60_000);
    }
}
