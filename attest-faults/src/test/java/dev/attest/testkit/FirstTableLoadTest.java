package dev.attest.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.attest.api.Application;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Processors;
import dev.attest.api.Topic;
import dev.attest.execution.ApplicationProgram;
import dev.attest.faults.KnownBug;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedDisk;
import dev.attest.testkit.simulation.SimulatedPartition;
import dev.attest.testkit.simulation.SimulatedTransaction;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

class FirstTableLoadTest {
    private static final long RETENTION_MS = 120_000;
    private static final TopicPartition ROWS = new TopicPartition("rows", 0);

    @Test
    @KnownBug("delete.retention.ms")
    void firstLoadThatOutlastsTheRetentionCausesNoHalt() {
        Scheduler scheduler = new Scheduler(1);
        SimulatedCluster cluster = new SimulatedCluster(scheduler);
        var table = KeyValueSpec.of("table", Serdes.String(), Serdes.String());
        var program = new ApplicationProgram(
                Application.builder()
                        .addStore(table)
                        .addInput(
                                Topic.of(ROWS.topic(), Serdes.String(), Serdes.String()), Processors.materialize(table))
                        .build(),
                TestDriver.APPLICATION_ID);
        cluster.createTopics(program.getTopics(), 1, 1 << 20);
        cluster.setTombstoneRetentionMs(RETENTION_MS);
        cluster.append(createRow("deleted", new byte[1]));
        SimulatedTransaction transaction = cluster.beginTransaction();
        transaction.append(createRow("kept", new byte[1]));
        DriverWorker worker = new DriverWorker(program, scheduler, scheduler, cluster, new SimulatedDisk(1));
        scheduler.runFor(15_000);

        worker.getLog().getConnection().setRoutesDown(route -> ROWS.equals(route.target()));
        scheduler.runFor(5_000);
        transaction.commit();
        cluster.append(createRow("deleted", null));
        SimulatedPartition rows = cluster.getPartition(ROWS);
        for (int pass = 0; pass < 2; pass++) {
            cluster.append(createRow("kept", new byte[1]));
            scheduler.runFor(2 * RETENTION_MS);
            rows.compact(rows.getOffsets().end(), RETENTION_MS);
        }
        worker.getLog().getConnection().setRoutesDown(route -> false);
        scheduler.runFor(60_000);

        assertThatCode(worker::throwNextHalt).doesNotThrowAnyException();
    }

    private static ProducerRecord<byte[], byte[]> createRow(String key, byte[] value) {
        return new ProducerRecord<>(ROWS.topic(), ROWS.partition(), 0L, key.getBytes(UTF_8), value);
    }
}
