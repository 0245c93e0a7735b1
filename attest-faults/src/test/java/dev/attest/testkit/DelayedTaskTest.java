package dev.attest.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.InputMode;
import dev.attest.api.Processors;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import dev.attest.execution.ApplicationProgram;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedDisk;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

/** Tasks that a failing processor delays or halts. */
class DelayedTaskTest {
    private static final Topic<String, String> INPUT = Topic.of("input", Serdes.String(), Serdes.String());
    private static final Topic<String, String> STAGE = Topic.managed("stage", Serdes.String(), Serdes.String());
    private static final int RECORD_COUNT = 50;

    @Test
    void lagOfAHaltedTaskIncludesItsBufferedStageRecords() {
        Scheduler scheduler = new Scheduler(1);
        SimulatedCluster cluster = new SimulatedCluster(scheduler);
        var program = new ApplicationProgram(
                Application.builder()
                        .addInput(INPUT, InputMode.MERGED, Processors.forward(STAGE))
                        .addTimers(TimerSpec.of("unused", Serdes.String()), task -> (key, timeMs) -> {})
                        .addRepartition(STAGE, task -> record -> {
                            throw new IllegalStateException("injected");
                        })
                        .build(),
                TestDriver.APPLICATION_ID);
        cluster.createTopics(program.getTopics(), 2, 1 << 20);
        for (long timeMs = 0; timeMs < RECORD_COUNT; timeMs++) {
            cluster.append(new ProducerRecord<>(INPUT.name(), 0, timeMs, "key".getBytes(UTF_8), new byte[1]));
        }
        // The open transaction keeps the stage's records in the buffer until their position is committed.
        var transaction = cluster.beginTransaction();
        transaction.append(new ProducerRecord<>(INPUT.name(), 1, 0L, "key".getBytes(UTF_8), new byte[1]));
        DriverWorker worker = new DriverWorker(program, scheduler, scheduler, cluster, new SimulatedDisk(1));
        scheduler.runFor(20_000);
        transaction.abort();
        scheduler.runFor(60_000);

        assertThat(worker.getStatus().report().copies())
                .filteredOn(copy -> copy.phase().name().equals("HALTED"))
                .singleElement()
                .satisfies(copy -> assertThat(copy.inputLag()).isGreaterThanOrEqualTo(RECORD_COUNT));
    }
}
