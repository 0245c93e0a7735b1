package dev.attest.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputMode;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Processors;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import dev.attest.execution.ApplicationProgram;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The order of records during the rollback of a stage, and of equal timestamps in a table with two inputs. */
class StageOrderEdgeCaseTest {
    private static final Topic<String, String> STAGE = Topic.managed("stage", Serdes.String(), Serdes.String());
    private static final Topic<String, String> UNUSED = Topic.managed("unused", Serdes.String(), Serdes.String());
    private static final Topic<String, String> COPY = Topic.managed("copy", Serdes.String(), Serdes.String());

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedCluster cluster = new SimulatedCluster(scheduler);
    private final List<String> results = new ArrayList<>();
    private final List<SimulatedDisk> disks = List.of(new SimulatedDisk(0), new SimulatedDisk(1));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rollbackKeepsTheOrderOfTwoOpenTransactions(boolean hasWaitingRecord) {
        rollBackDuringTransactions(1_000, hasWaitingRecord);

        assertThat(results).containsExactly("first", "second");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rollbackKeepsTheOrderBehindAFilteredOutlier(boolean hasWaitingRecord) {
        rollBackDuringTransactions(90_000, hasWaitingRecord);

        assertThat(results).hasSize(2).as("order behind the outlier").containsExactly("first", "second");
    }

    @Test
    void sourceBetweenTwoInputsOfATableSeesOnlyTheEarlierOneOnATie() {
        var table = KeyValueSpec.of("table", Serdes.String(), Serdes.String());
        var output = createTopic("output");
        ApplicationProgram program = createProgram(createFilter()
                .addOutput(output)
                .addStore(table)
                .addInput(createTopic("earlier"), InputMode.MERGED, Processors.materialize(table))
                .addInput(
                        createTopic("events"),
                        InputMode.MERGED,
                        task -> record -> task.getOutput(output)
                                .emit("key", task.getKeyValueStore(table).get("key")))
                .uses(table)
                .addInput(createTopic("later"), InputMode.MERGED, Processors.materialize(table)));
        cluster.createTopics(program.getTopics(), 2, 1 << 20);
        for (String topic : List.of("earlier", "events", "later")) {
            cluster.append(createRecord(topic, 0, topic, 10_000));
        }
        startWorker(program, 0);

        assertThat(Stream.of(0, 1)
                        .flatMap(index ->
                                cluster.getPartition(new TopicPartition("output", index)).readCommitted(0).stream())
                        .map(record -> new String(record.value(), UTF_8)))
                .as("row of the earlier input")
                .containsExactly("earlier");
    }

    @Test
    void rollbackCompletesUnderContinuousLoadWithConstantTimestamps() {
        int recordCount = rollBackWithConstantTimestamps();

        assertThat(results).as("results after the rollback").hasSize(recordCount);
    }

    @Test
    void drainWithPausedProducersCompletesTheRollbackWithEveryResult() {
        int recordCount = rollBackWithConstantTimestamps();
        var termination = startWorker(createTwoStageProgram(), 0).requestStop();
        scheduler.runFor(60_000);
        assertThat(termination).isCompleted();
        cluster.append(createRecord("input", 0, "resumed", 1_000));
        scheduler.runFor(20_000);

        assertThat(results).hasSize(recordCount + 1).doesNotHaveDuplicates().endsWith("resumed");
    }

    /** Returns the number of input records. */
    private int rollBackWithConstantTimestamps() {
        DriverWorker lastWorker = startRollback(createTwoStageProgram());
        var termination = lastWorker.requestStop();
        int recordCount = 0;
        for (; recordCount < 600 && !termination.isDone(); recordCount++) {
            var transaction = cluster.beginTransaction();
            transaction.append(createRecord("input", 0, "record " + recordCount, 1_000));
            scheduler.runFor(100);
            transaction.commit();
        }
        assertThat(termination).isCompleted();
        lastWorker.kill();
        scheduler.runFor(60_000);
        return recordCount;
    }

    private ApplicationProgram createTwoStageProgram() {
        return createProgram(createFilter(List.of(STAGE, COPY)).addRepartition(COPY, task -> record -> {}));
    }

    /** Returns the last worker that runs {@code staged}. */
    private DriverWorker startRollback(ApplicationProgram staged) {
        cluster.createTopics(staged.getTopics(), 2, 1 << 20);
        startWorker(createProgram(createFilter()), 0).kill();
        DriverWorker lastWorker = startWorker(staged, 0);
        startWorker(createProgram(createFilter()), 1);
        return lastWorker;
    }

    /** The drain waits for an open transaction only if the stage {@code hasWaitingRecord}. */
    private void rollBackDuringTransactions(long filteredTimestampMs, boolean hasWaitingRecord) {
        DriverWorker lastWorker =
                startRollback(createProgram(createFilter().addRepartition(UNUSED, task -> record -> {})));
        var openAtStop = cluster.beginTransaction();
        openAtStop.append(createRecord("input", 1, "second", 20_000));
        if (hasWaitingRecord) {
            cluster.append(createRecord("input", 0, "waiting", 1));
            scheduler.runFor(500);
        }
        var termination = lastWorker.requestStop();
        scheduler.runFor(10);

        cluster.append(createRecord("input", 0, "filtered", 1));
        scheduler.runFor(1_000);
        var openedLater = cluster.beginTransaction();
        openedLater.append(createRecord("input", 0, "filtered", filteredTimestampMs));
        openedLater.append(createRecord("input", 0, "first", 5_000));
        assertThat(termination.isDone()).isEqualTo(!hasWaitingRecord);
        openAtStop.commit();
        scheduler.runFor(3_000);
        if (hasWaitingRecord) {
            assertThat(results.remove(0)).isEqualTo("waiting");
        }
        openedLater.commit();
        scheduler.runFor(60_000);
        assertThat(termination).isCompleted();
    }

    private ApplicationBuilder createFilter() {
        return createFilter(List.of(STAGE));
    }

    private ApplicationBuilder createFilter(List<Topic<String, String>> stages) {
        return Application.builder()
                .addTimers(TimerSpec.of("timers", Serdes.String()), task -> (key, timeMs) -> {})
                .addInput(createTopic("input"), InputMode.UNTIMED, task -> {
                    var outputs = stages.stream().map(task::getOutput).toList();
                    return record -> {
                        if (!record.requireValue().equals("filtered")) {
                            outputs.forEach(output -> output.emit("key", record.getValue()));
                        }
                    };
                })
                .addRepartition(STAGE, task -> record -> results.add(record.requireValue()));
    }

    private DriverWorker startWorker(ApplicationProgram program, int index) {
        DriverWorker worker = new DriverWorker(program, scheduler, scheduler, cluster, disks.get(index));
        scheduler.runFor(20_000);
        return worker;
    }

    private static ApplicationProgram createProgram(ApplicationBuilder builder) {
        return new ApplicationProgram(builder.build(), TestDriver.APPLICATION_ID);
    }

    private static Topic<String, String> createTopic(String name) {
        return Topic.of(name, Serdes.String(), Serdes.String());
    }

    private static ProducerRecord<byte[], byte[]> createRecord(
            String topic, int partition, String value, long timestampMs) {
        return new ProducerRecord<>(topic, partition, timestampMs, "key".getBytes(UTF_8), value.getBytes(UTF_8));
    }
}
