package dev.attest.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputMode;
import dev.attest.api.Processors;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import dev.attest.execution.ApplicationProgram;
import dev.attest.log.Topics;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedDisk;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

/** The rollback of a stage without a committed record, while another stage has buffered records. */
class UnusedStageRollbackTest {
    private static final Topic<String, String> INPUT = Topic.of("input", Serdes.String(), Serdes.String());
    private static final Topic<String, String> OUTPUT = Topic.of("output", Serdes.String(), Serdes.String());
    private static final Topic<String, String> STAGE = Topic.managed("stage", Serdes.String(), Serdes.String());
    private static final Topic<String, String> UNUSED = Topic.managed("unused", Serdes.String(), Serdes.String());
    private static final String UNUSED_TOPIC = UNUSED.resolveName(TestDriver.APPLICATION_ID);
    private static final int RECORD_COUNT = 200;

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedCluster cluster = new SimulatedCluster(scheduler);
    private final SimulatedDisk disk = new SimulatedDisk(0);

    @Test
    void rollbackNeedsNoDrain() {
        DriverWorker worker = rollBackUnderLoad();

        assertThat(worker.countCopies(PhaseName.RUNNING))
                .as("running tasks after the rollback")
                .isEqualTo(1);
    }

    @Test
    void deletionOfTheTopicCompletesTheRollbackWithEveryResult() {
        var unused = rollBackUnderLoad();
        cluster.deleteTopic(UNUSED_TOPIC);
        scheduler.runFor(120_000);

        assertThat(cluster.getPartition(new TopicPartition("output", 0)).readCommitted(0))
                .hasSize(RECORD_COUNT);
    }

    private DriverWorker rollBackUnderLoad() {
        List<String> topics = List.of("input", "output", STAGE.resolveName(TestDriver.APPLICATION_ID), UNUSED_TOPIC);
        cluster.createTopics(new Topics(TestDriver.APPLICATION_ID, List.of(), topics, List.of()), 1, 1 << 20);
        startWorker(createBuilder()).kill();
        DriverWorker worker = startWorker(createBuilder().addRepartition(UNUSED, task -> record -> {}));
        byte[] key = "key".getBytes(UTF_8);
        for (long timeMs = 0; timeMs < RECORD_COUNT; timeMs++) {
            cluster.append(new ProducerRecord<>("input", 0, timeMs, key, key));
            // On Kafka, each acquisition of a task writes a marker to all its outputs. The simulation does not.
            var transaction = cluster.beginTransaction();
            transaction.append(new ProducerRecord<>(UNUSED_TOPIC, 0, timeMs, key, key));
            transaction.abort();
            scheduler.runFor(20);
        }
        worker.kill();
        return startWorker(createBuilder());
    }

    private DriverWorker startWorker(ApplicationBuilder builder) {
        var program = new ApplicationProgram(builder.build(), TestDriver.APPLICATION_ID);
        DriverWorker worker = new DriverWorker(program, scheduler, scheduler, cluster, disk);
        scheduler.runFor(60_000);
        return worker;
    }

    private static ApplicationBuilder createBuilder() {
        return Application.builder()
                .addOutput(OUTPUT)
                .addTimers(TimerSpec.of("timers", Serdes.String()), task -> (key, timeMs) -> {})
                .addInput(INPUT, InputMode.MERGED, Processors.forward(STAGE))
                .addRepartition(STAGE, Processors.forward(OUTPUT));
    }
}
