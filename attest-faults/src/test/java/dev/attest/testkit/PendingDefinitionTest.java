package dev.attest.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.Partitioning;
import dev.attest.api.Processors;
import dev.attest.api.Topic;
import dev.attest.execution.ApplicationProgram;
import dev.attest.log.Topics;
import dev.attest.metrics.WorkerMetrics;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedDisk;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A worker's metrics while its added input waits for two workers without it. */
class PendingDefinitionTest {
    private static final Topic<String, String> INPUT = Topic.of("input", Serdes.String(), Serdes.String());
    private static final Topic<String, String> ADDED = Topic.of("added", Serdes.String(), Serdes.String());
    private static final Topic<String, String> OUTPUT = Topic.of("output", Serdes.String(), Serdes.String());

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedCluster cluster = new SimulatedCluster(scheduler);

    @BeforeEach
    void createTopics() {
        cluster.createTopics(
                new Topics(
                        TestDriver.APPLICATION_ID,
                        List.of(),
                        List.of(INPUT.name(), ADDED.name(), OUTPUT.name()),
                        List.of()),
                1,
                1 << 20);
    }

    @Test
    void workerReportsTheStallOfAnUnplacedTask() {
        runWorker(defineForwarding(), 0).kill();
        runWorker(defineForwarding(), 1).kill();
        cluster.append(new ProducerRecord<>(INPUT.name(), 0, 0L, "key".getBytes(UTF_8), "a".getBytes(UTF_8)));

        DriverWorker canary = runWorker(defineForwarding().addInput(ADDED, Processors.forward(OUTPUT)), 2);

        assertThat(readStalledTaskCount(canary)).isEqualTo(1);
        // A stall in the report would fail /ready, and so block a rolling deployment.
        assertThat(canary.getStatus().report().stalledMs()).isLessThan(3_000);

        DriverWorker returned = runWorker(defineForwarding(), 3);
        assertThat(readStalledTaskCount(canary)).isZero();
        assertThat(readStalledTaskCount(returned)).isZero();
    }

    @Test
    void canaryBesideRunningWorkersReportsNoStall() {
        List<DriverWorker> workers = List.of(
                runWorker(defineForwarding(), 0),
                runWorker(defineForwarding(), 1),
                runWorker(defineForwarding().addInput(ADDED, Processors.forward(OUTPUT)), 2));

        assertThat(workers).map(PendingDefinitionTest::readStalledTaskCount).containsOnly(0.0);
    }

    private static double readStalledTaskCount(DriverWorker worker) {
        SimpleMeterRegistry registry = new SimpleMeterRegistry();
        new WorkerMetrics(registry).bindStatus(worker::getStatus);
        return registry.get("attest.tasks.stalled")
                .tag("cause", "UPGRADE_PENDING")
                .gauge()
                .value();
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
