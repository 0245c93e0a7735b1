package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static dev.attest.testkit.Fixtures.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputMode;
import dev.attest.api.Partitioner;
import dev.attest.api.Processor;
import dev.attest.api.Processors;
import dev.attest.api.TaskContext;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import dev.attest.testkit.simulation.SimulatedTransaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rollback of an unused stage under load changes no result of the remaining stage. */
class StageDrainOrderTest {
    private static final Topic<String, String> ROWS = Fixtures.createTopic("rows");
    private static final Topic<String, String> OTHER = Fixtures.createTopic("other");
    private static final Topic<String, String> STAGE = Topic.managed("stage", Serdes.String(), Serdes.String());
    private static final Topic<String, String> UNUSED = Topic.managed("unused", Serdes.String(), Serdes.String());
    private static final List<String> SKEWED_TOPICS = List.of("skewed-0", "skewed-1", "skewed-2", "skewed-3");
    private static final int PARTITION =
            Partitioner.MURMUR2.selectPartition("key".getBytes(UTF_8), Deployment.TASK_COUNT);
    private static final long DRAIN_TIMEOUT_MS = 15_000;
    private static final long SEND_INTERVAL_MS = 100;
    private static final long STOP_TIME_MS = 100_000;

    private final Deployment deployment = new Deployment(
            1,
            "input",
            "rows",
            "other",
            "skewed-0",
            "skewed-1",
            "skewed-2",
            "skewed-3",
            "output",
            STAGE.resolveName(TestDriver.APPLICATION_ID),
            UNUSED.resolveName(TestDriver.APPLICATION_ID));
    private final List<String> expected = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"UNTIMED,true", "UNMERGED,true", "MERGED,true", "MERGED,false"})
    void joinSeesTheRowOfATransactionThatIsOpenAtTheStop(InputMode mode, boolean isJoinedInStage) {
        long durationMs = rollBackUnderLoad(
                builder -> isJoinedInStage
                        ? builder.addInput(INPUT, mode, Processors.forward(STAGE))
                        : builder.addInput(INPUT, mode, StageDrainOrderTest::joinTable)
                                .addInput(OTHER, InputMode.UNTIMED, Processors.forward(STAGE)),
                timeMs -> {
                    SimulatedTransaction transaction = deployment.cluster.beginTransaction();
                    transaction.append(createRecord("input", timeMs + 5));
                    if (timeMs == STOP_TIME_MS) {
                        var unused = deployment.getWorker(1).requestStop();
                        deployment.scheduler.runFor(1_300);
                    }
                    transaction.append(createRecord("rows", timeMs));
                    transaction.commit();
                    expected.add(timeMs + " at " + (timeMs + 5));
                });

        assertThat(deployment.readValues("output", PARTITION)).isEqualTo(expected);
        assertThat(durationMs).isLessThan(DRAIN_TIMEOUT_MS - 2_000);
    }

    @ParameterizedTest
    @EnumSource(names = {"UNTIMED", "MERGED"})
    void sourceWithLaggingTimestampsStopsBeforeTheTimeout(InputMode mode) {
        long durationMs =
                rollBackUnderLoad(builder -> builder.addInput(INPUT, mode, Processors.forward(STAGE)), timeMs -> {
                    deployment.cluster.append(createRecord("rows", timeMs));
                    deployment.cluster.append(createRecord("input", timeMs - 60_000));
                    expected.add("");
                });

        assertThat(deployment.readValues("output", PARTITION)).hasSameSizeAs(expected);
        assertThat(durationMs).isLessThan(DRAIN_TIMEOUT_MS);
    }

    @Test
    void sourcesWithManyDistinctLagsStopInOrderBeforeTheTimeout() {
        long durationMs = rollBackUnderLoad(
                builder -> {
                    SKEWED_TOPICS.forEach(topic ->
                            builder.addInput(Fixtures.createTopic(topic), InputMode.UNTIMED, task -> record -> {}));
                    return builder.addInput(INPUT, InputMode.UNTIMED, Processors.forward(STAGE));
                },
                timeMs -> {
                    // One transaction is always open, so every round admits a record until all sources have stopped.
                    SimulatedTransaction transaction = deployment.cluster.beginTransaction();
                    long skewMs = 0;
                    for (String topic : SKEWED_TOPICS) {
                        for (int partition = 0; partition < Deployment.TASK_COUNT; partition++) {
                            skewMs += 20_000;
                            transaction.append(
                                    new ProducerRecord<>(topic, partition, timeMs + skewMs, null, new byte[0]));
                        }
                    }
                    transaction.append(createRecord("input", timeMs + 5));
                    deployment.scheduler.schedule(SEND_INTERVAL_MS, () -> {
                        transaction.append(createRecord("rows", timeMs));
                        transaction.commit();
                    });
                    expected.add(timeMs + " at " + (timeMs + 5));
                });

        assertThat(durationMs).isLessThan(DRAIN_TIMEOUT_MS);
        assertThat(deployment.readValues("output", PARTITION)).isEqualTo(expected);
    }

    @Test
    void stageRecordWithALaterTimestampThanItsSourceSeesItsRow() {
        rollBackUnderLoad(
                builder -> builder.addInput(
                        INPUT,
                        InputMode.UNTIMED,
                        task -> record ->
                                task.getOutput(STAGE).emit("key", "", record.getTimestampMs() + 60_000, List.of())),
                timeMs -> {
                    deployment.cluster.append(createRecord("rows", timeMs));
                    deployment.cluster.append(createRecord("input", timeMs + 5 - 60_000));
                    expected.add(timeMs + " at " + (timeMs + 5));
                });

        assertThat(deployment.readValues("output", PARTITION)).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void callThatEmitsOnBothSidesOfTheStopTimeKeepsItsTimes(boolean requiresDeterminism) {
        long durationMs = rollBackUnderLoad(
                builder -> addSourceWithTwoTimes(
                        requiresDeterminism ? builder.requireDeterminism(Duration.ofSeconds(1)) : builder, STAGE),
                timeMs -> {
                    sendRecordAroundARow(timeMs);
                    expected.add(timeMs + " at " + (timeMs + 5));
                    expected.add((timeMs + 20) + " at " + (timeMs + 55));
                });

        assertThat(deployment.readValues("output", PARTITION)).isEqualTo(expected);
        assertThat(durationMs).isLessThan(DRAIN_TIMEOUT_MS - 2_000);
    }

    @Test
    void stageWithARecordOfTheLastCallBeyondTheStopTimeIsRemoved() {
        rollBackUnderLoad(
                builder -> builder.addInput(INPUT, InputMode.UNTIMED, Processors.forward(STAGE)),
                builder -> addSourceWithTwoTimes(builder, UNUSED),
                timeMs -> {
                    sendRecordAroundARow(timeMs);
                    expected.add(timeMs + " at " + (timeMs + 5));
                });

        assertThat(deployment.readValues("output", PARTITION)).isEqualTo(expected);
    }

    /** Each call emits to {@link #STAGE} at its record's timestamp, and to {@code laterStage} 50 ms after that. */
    private static ApplicationBuilder addSourceWithTwoTimes(
            ApplicationBuilder builder, Topic<String, String> laterStage) {
        return builder.addInput(INPUT, InputMode.UNTIMED, task -> {
            var first = task.getOutput(STAGE);
            var second = task.getOutput(laterStage);
            return record -> {
                first.emit("key", "", record.getTimestampMs(), List.of());
                second.emit("key", "", record.getTimestampMs() + 50, List.of());
            };
        });
    }

    /** At {@link #STOP_TIME_MS}, the later row sets the stop time before the record's transaction commits. */
    private void sendRecordAroundARow(long timeMs) {
        SimulatedTransaction transaction = deployment.cluster.beginTransaction();
        transaction.append(createRecord("input", timeMs + 5));
        deployment.cluster.append(createRecord("rows", timeMs));
        deployment.cluster.append(createRecord("rows", timeMs + 20));
        if (timeMs == STOP_TIME_MS) {
            deployment.scheduler.runFor(500);
            var unused = deployment.getWorker(1).requestStop();
            deployment.scheduler.runFor(1_300);
        }
        transaction.commit();
    }

    @Test
    void prioritySourceDoesNotAdvanceStreamTimePastAStoppedSource() {
        rollBackUnderLoad(
                builder -> builder.addInput(INPUT, InputMode.MERGED, Processors.forward(STAGE))
                        .addInput(OTHER, InputMode.PRIORITY, task -> record -> {}),
                timeMs -> {
                    deployment.cluster.append(createRecord("rows", timeMs));
                    deployment.cluster.append(createRecord("input", timeMs + 5));
                    deployment.cluster.append(createRecord("other", timeMs));
                    expected.add(timeMs + " at " + (timeMs + 5));
                });

        assertThat(deployment.readValues("output", PARTITION)).isEqualTo(expected);
    }

    @Test
    void sourceThatWaitsForTimersDoesNotAdvanceStreamTimePastTheLimit() {
        TimerSpec<String> timers = TimerSpec.of("timers", Serdes.String());
        long durationMs = rollBackUnderLoad(
                builder -> builder.addInput(INPUT, InputMode.MERGED, StageDrainOrderTest::joinTable)
                        .addInput(OTHER, InputMode.UNTIMED, task -> {
                            var deadlines = task.getTimers(timers);
                            return record -> deadlines.schedule(record.requireValue(), record.getTimestampMs() + 300);
                        })
                        .addTimers(timers, task -> (key, timeMs) -> {}),
                timeMs -> {
                    deployment.cluster.append(createRecord("other", timeMs));
                    deployment.cluster.append(createRecord("input", timeMs + 5));
                    expected.add("null at " + (timeMs + 5));
                });

        assertThat(deployment.readValues("output", PARTITION)).isEqualTo(expected);
        assertThat(durationMs).isLessThan(DRAIN_TIMEOUT_MS);
    }

    /** Returns the simulated duration of the last worker's stop. {@code sendRecords} takes a timestamp. */
    private long rollBackUnderLoad(UnaryOperator<ApplicationBuilder> addSources, LongConsumer sendRecords) {
        return rollBackUnderLoad(addSources, addSources, sendRecords);
    }

    private long rollBackUnderLoad(
            UnaryOperator<ApplicationBuilder> addSources,
            UnaryOperator<ApplicationBuilder> addNextSources,
            LongConsumer sendRecords) {
        Application previous = addSources.apply(createBuilder()).build();
        deployment.deploy(previous, 0, 1);
        deployment.deploy(
                addNextSources
                        .apply(createBuilder())
                        .addRepartition(UNUSED, task -> record -> {})
                        .build(),
                0,
                1);
        deployment.deploy(previous, 0);
        long timeMs = STOP_TIME_MS - 2_000;
        for (; timeMs <= STOP_TIME_MS; timeMs += SEND_INTERVAL_MS) {
            sendRecords.accept(timeMs);
            deployment.scheduler.runFor(SEND_INTERVAL_MS);
        }
        CompletableFuture<Void> termination = deployment.getWorker(1).requestStop();
        for (; timeMs < STOP_TIME_MS + 4 * DRAIN_TIMEOUT_MS && !termination.isDone(); timeMs += SEND_INTERVAL_MS) {
            sendRecords.accept(timeMs);
            deployment.scheduler.runFor(SEND_INTERVAL_MS);
        }
        assertThat(termination).isCompleted();
        deployment.deploy(previous, 1);
        deployment.settle();
        return timeMs - STOP_TIME_MS;
    }

    private static ApplicationBuilder createBuilder() {
        return Application.builder()
                .addOutput(OUTPUT)
                .addStore(TABLE)
                .addInput(ROWS, InputMode.MERGED, Processors.materialize(TABLE))
                .addRepartition(STAGE, StageDrainOrderTest::joinTable);
    }

    private static Processor<String, String> joinTable(TaskContext task) {
        var table = task.getKeyValueStore(TABLE);
        return record -> task.getOutput(OUTPUT).emit("key", table.get("key") + " at " + task.getStreamTimeMs());
    }

    private static ProducerRecord<byte[], byte[]> createRecord(String topic, long timestampMs) {
        return new ProducerRecord<>(
                topic,
                PARTITION,
                timestampMs,
                "key".getBytes(UTF_8),
                Long.toString(timestampMs).getBytes(UTF_8));
    }
}
