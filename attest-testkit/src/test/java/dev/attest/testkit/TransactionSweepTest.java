package dev.attest.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.Partitioning;
import dev.attest.execution.ApplicationProgram;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedDisk;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** The sweeps of all tasks share one budget per transaction. */
class TransactionSweepTest {
    private static final int TASK_COUNT = 8;
    private static final int VALUE_BYTES = 300_000;
    private static final int KEY_COUNT = 6;

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedCluster cluster = new SimulatedCluster(scheduler);

    /** The key "count" emits the number of entries. Any other key fills the store. */
    private final ApplicationProgram program = new ApplicationProgram(
            Application.builder()
                    .addStore(Fixtures.TABLE)
                    .addOutput(Fixtures.OUTPUT, Partitioning.SAME_AS_INPUT)
                    .addInput(Fixtures.INPUT, task -> record -> {
                        var table = task.getKeyValueStore(Fixtures.TABLE);
                        if (record.requireKey().equals("count")) {
                            task.getOutput(Fixtures.OUTPUT)
                                    .emit(
                                            "count",
                                            Long.toString(table.scan(null, null).count()));
                        } else {
                            IntStream.range(0, KEY_COUNT)
                                    .forEach(key -> table.put("key-" + key, "x".repeat(VALUE_BYTES)));
                        }
                    })
                    .build(),
            TestDriver.APPLICATION_ID);

    @Test
    void smallTransactionStaysSmallWhenAllSweepsAreDue() {
        cluster.createTopics(program.getTopics(), TASK_COUNT, 1 << 20);
        DriverWorker worker = new DriverWorker(program, scheduler, scheduler, cluster, new SimulatedDisk(0));
        scheduler.runUntil(() -> worker.isSettled(TASK_COUNT), 200_000);
        sendToAllTasks("fill");
        long filledBytes = countChangelogBytes();

        sendToAllTasks("count");

        assertThat(countChangelogBytes() - filledBytes).isBetween((long) VALUE_BYTES, 5L * VALUE_BYTES);
        // The scan has several pages.
        assertThat(cluster.getPartition(new TopicPartition(Fixtures.OUTPUT.name(), 0))
                        .readCommitted(0))
                .map(record -> new String(record.value(), UTF_8))
                .containsExactly(Integer.toString(KEY_COUNT));
    }

    private void sendToAllTasks(String key) {
        for (int partition = 0; partition < TASK_COUNT; partition++) {
            cluster.append(
                    new ProducerRecord<>(Fixtures.INPUT.name(), partition, 1L, key.getBytes(UTF_8), new byte[0]));
        }
        scheduler.runFor(5_000);
    }

    private long countChangelogBytes() {
        return IntStream.range(0, TASK_COUNT)
                .mapToObj(partition -> cluster.getPartition(
                        new TopicPartition(program.getTopics().getChangelog(), partition)))
                .flatMap(partition -> partition.readCommitted(0).stream())
                .mapToLong(record -> record.value() == null ? 0 : record.value().length)
                .sum();
    }
}
