package dev.attest.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.Partitioning;
import dev.attest.api.Processors;
import dev.attest.api.Topic;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlWriter;
import dev.attest.execution.ApplicationProgram;
import dev.attest.faults.KnownBug;
import dev.attest.log.Topics;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedDisk;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

/** An input is rolled back at feature level 1 and added again. Its topic stays the same. */
class RetainedInputTest {
    private static final Topic<String, String> INPUT = Topic.of("input", Serdes.String(), Serdes.String());
    private static final Topic<String, String> ADDED = Topic.of("added", Serdes.String(), Serdes.String());
    private static final Topic<String, String> OUTPUT = Topic.of("output", Serdes.String(), Serdes.String());
    private static final Topics TOPICS = new Topics(
            TestDriver.APPLICATION_ID, List.of(), List.of(INPUT.name(), ADDED.name(), OUTPUT.name()), List.of());

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedCluster cluster = new SimulatedCluster(scheduler);
    private final SimulatedDisk disk = new SimulatedDisk(1);

    @Test
    void inputContinuesAfterARollbackByThisRelease() {
        addAndRollBackInput();

        assertInputContinues();
    }

    @Test
    @KnownBug("has no topic ID")
    void inputContinuesAfterARollbackByAnOlderRelease() {
        addAndRollBackInput();
        // Release 0.2.0 writes no commit supplement.
        cluster.append(new ProducerRecord<byte[], byte[]>(
                TOPICS.getControl().topic(), 0, 0L, "supplement/0".getBytes(UTF_8), null));

        assertInputContinues();
    }

    private void addAndRollBackInput() {
        cluster.createTopics(TOPICS, 1, 1 << 20);
        var hold = new ControlWriter(cluster.connect(), TOPICS.getControl()).append(new ControlRecord.LevelHold());
        assertThat(scheduler.runUntil(hold::isDone, 10_000)).isTrue();
        runWorker(defineForwarding());
        appendValue("a");
        runWorker(defineForwarding().addInput(ADDED, Processors.forward(OUTPUT)));
        runWorker(defineForwarding());
        assertThat(readResults()).containsExactly("a");
    }

    private void assertInputContinues() {
        appendValue("b");
        runWorker(defineForwarding().addInput(ADDED, Processors.forward(OUTPUT)));

        assertThat(readResults()).containsExactly("a", "b");
    }

    private static ApplicationBuilder defineForwarding() {
        return Application.builder()
                .addOutput(OUTPUT, Partitioning.SAME_AS_INPUT)
                .addInput(INPUT, Processors.forward(OUTPUT));
    }

    /** Runs a worker for 15 s, and throws if its task halts. */
    private void runWorker(ApplicationBuilder builder) {
        DriverWorker worker = new DriverWorker(
                new ApplicationProgram(builder.build(), TestDriver.APPLICATION_ID),
                scheduler,
                scheduler,
                cluster,
                disk);
        scheduler.runFor(15_000);
        worker.throwNextHalt();
        worker.kill();
    }

    private void appendValue(String value) {
        byte[] bytes = value.getBytes(UTF_8);
        cluster.append(new ProducerRecord<>(ADDED.name(), 0, scheduler.getEpochMs(), bytes, bytes));
    }

    private List<String> readResults() {
        return cluster.getPartition(new TopicPartition(OUTPUT.name(), 0)).readCommitted(0).stream()
                .map(record -> new String(record.value(), UTF_8))
                .toList();
    }
}
