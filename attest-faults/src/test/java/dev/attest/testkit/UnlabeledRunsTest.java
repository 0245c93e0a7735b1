package dev.attest.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.Topic;
import dev.attest.api.WindowedSetSpec;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlWriter;
import dev.attest.execution.ApplicationProgram;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

class UnlabeledRunsTest {
    private static final Topic<String, String> INPUT = Topic.of("input", Serdes.String(), Serdes.String());
    private static final Topic<String, String> OUTPUT = Topic.of("output", Serdes.String(), Serdes.String());
    private static final int MEMBERS_PER_RECORD = 10_000;
    private static final int RECORD_COUNT = 10;

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedCluster cluster = new SimulatedCluster(scheduler);
    private final SimulatedDisk disk = new SimulatedDisk(1);

    @Test
    void copyOfVersion1RunsAfterTheBackgroundScanOfItsRuns() {
        var seen = WindowedSetSpec.of("seen", Serdes.String(), Serdes.Integer(), Duration.ofDays(7));
        ApplicationProgram program = new ApplicationProgram(
                Application.builder()
                        .addStore(seen)
                        .addOutput(OUTPUT)
                        .addInput(INPUT, task -> record -> {
                            long addedCount = IntStream.range(0, MEMBERS_PER_RECORD)
                                    .filter(member -> task.getWindowedSet(seen).add(record.requireKey(), member))
                                    .count();
                            task.getOutput(OUTPUT).emit(record.getKey(), Long.toString(addedCount));
                        })
                        .build(),
                TestDriver.APPLICATION_ID);
        cluster.createTopics(program.getTopics(), 1, 1 << 20);
        var hold = new ControlWriter(cluster.connect(), program.getTopics().getControl())
                .append(new ControlRecord.LevelHold());
        assertThat(scheduler.runUntil(hold::isDone, 10_000)).isTrue();
        IntStream.range(0, RECORD_COUNT).forEach(this::appendRecord);
        DriverWorker first = new DriverWorker(program, scheduler, scheduler, cluster, disk);
        scheduler.runFor(60_000);
        first.kill();

        appendRecord(0);
        DriverWorker second = new DriverWorker(program, scheduler, scheduler, cluster, disk);
        scheduler.runFor(30_000);

        second.throwNextHalt();
        assertThat(cluster.getPartition(new TopicPartition(OUTPUT.name(), 0)).readCommitted(0))
                .map(record -> Integer.valueOf(new String(record.value(), UTF_8)))
                .hasSize(RECORD_COUNT + 1)
                .endsWith(MEMBERS_PER_RECORD, 0);
    }

    private void appendRecord(int key) {
        cluster.append(new ProducerRecord<>(
                INPUT.name(), 0, scheduler.getEpochMs(), Integer.toString(key).getBytes(UTF_8), new byte[0]));
    }
}
