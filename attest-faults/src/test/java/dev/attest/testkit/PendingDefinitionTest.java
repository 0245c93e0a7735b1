package dev.attest.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.Partitioning;
import dev.attest.api.Processors;
import dev.attest.api.Topic;
import dev.attest.execution.ApplicationProgram;
import dev.attest.faults.KnownBug;
import dev.attest.log.Topics;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedDisk;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

/** The only running worker has an added input, and two workers without it are absent. */
class PendingDefinitionTest {
    private static final Topic<String, String> INPUT = Topic.of("input", Serdes.String(), Serdes.String());
    private static final Topic<String, String> ADDED = Topic.of("added", Serdes.String(), Serdes.String());
    private static final Topic<String, String> OUTPUT = Topic.of("output", Serdes.String(), Serdes.String());

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedCluster cluster = new SimulatedCluster(scheduler);

    @Test
    @KnownBug("stall in the worker's report")
    void workerReportsTheStallOfAnUnplacedTask() {
        cluster.createTopics(
                new Topics(
                        TestDriver.APPLICATION_ID,
                        List.of(),
                        List.of(INPUT.name(), ADDED.name(), OUTPUT.name()),
                        List.of()),
                1,
                1 << 20);
        runWorker(defineForwarding(), 0).kill();
        runWorker(defineForwarding(), 1).kill();
        cluster.append(new ProducerRecord<>(INPUT.name(), 0, 0L, "key".getBytes(UTF_8), "a".getBytes(UTF_8)));

        var report = runWorker(defineForwarding().addInput(ADDED, Processors.forward(OUTPUT)), 2)
                .getStatus()
                .report();

        assertThat(report.stalledMs() >= 3_000 || report.copies().stream().anyMatch(copy -> copy.stall() != null))
                .as("stall in the worker's report")
                .isTrue();
    }

    private static ApplicationBuilder defineForwarding() {
        return Application.builder()
                .addOutput(OUTPUT, Partitioning.SAME_AS_INPUT)
                .addInput(INPUT, Processors.forward(OUTPUT));
    }

    /** Starts a worker on a new disk, and runs it for 15 s. */
    private DriverWorker runWorker(ApplicationBuilder builder, int diskSeed) {
        DriverWorker worker = new DriverWorker(
                new ApplicationProgram(builder.build(), TestDriver.APPLICATION_ID),
                scheduler,
                scheduler,
                cluster,
                new SimulatedDisk(diskSeed));
        scheduler.runFor(15_000);
        return worker;
    }
}
