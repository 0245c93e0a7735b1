package dev.attest.testkit;

import static dev.attest.api.Partitioner.MURMUR2;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Partitioner;
import dev.attest.api.Partitioning;
import dev.attest.api.Topic;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlState;
import dev.attest.control.ControlWriter;
import dev.attest.execution.ApplicationProgram;
import dev.attest.faults.KnownBug;
import dev.attest.log.Cursor;
import dev.attest.log.Topics;
import dev.attest.store.FeatureLevel;
import dev.attest.store.InputPosition;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedDisk;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

/** Workers name a hash for a state that a custom partitioner has distributed. */
class PartitionerChangeTest {
    private static final int PARTITION = 3;
    private static final int TASK_COUNT = 4;
    private static final long SETTLE_DURATION_MS = 15_000;
    private static final Topic<String, String> INPUT = Topic.of("input", Serdes.String(), Serdes.String());
    private static final Topic<String, String> OUTPUT = Topic.of("output", Serdes.String(), Serdes.String());
    private static final KeyValueSpec<String, String> TABLE =
            KeyValueSpec.of("table", Serdes.String(), Serdes.String());

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedCluster cluster = new SimulatedCluster(scheduler);
    private final SimulatedDisk disk = new SimulatedDisk(0);

    /** A version without the check commits no partitioner, as 0.4.0 does. */
    @Test
    @KnownBug("results under the new partitioner")
    void newNameRejectsNothingAfterALostControlTopicIfNoCommitHasAPartitioner() {
        List<String> keys = listKeysOfNoHash();
        cluster.createTopics(createProgram(/* isChecked= */ false).getTopics(), TASK_COUNT, 1 << 20);
        sendKey(keys.get(0));
        runWorker(/* isChecked= */ false);
        recreateControlTopic();
        sendKey(keys.get(1));

        runWorker(/* isChecked= */ true);

        assertThat(cluster.getPartition(new TopicPartition(OUTPUT.name(), PARTITION))
                        .readCommitted(0))
                .extracting(result -> new String(result.value(), UTF_8))
                .startsWith("accepted")
                .as("results under the new partitioner")
                .doesNotContain("rejected");
    }

    /** Returns two keys that no hash puts in {@link #PARTITION}. */
    private static List<String> listKeysOfNoHash() {
        return Stream.iterate(0, index -> index + 1)
                .map(index -> "key-" + index)
                .filter(key -> Partitioner.HASHES.stream()
                        .noneMatch(hash -> hash.selectPartition(key.getBytes(UTF_8), TASK_COUNT) == PARTITION))
                .limit(2)
                .toList();
    }

    private void sendKey(String key) {
        cluster.append(new ProducerRecord<>(INPUT.name(), PARTITION, 0L, key.getBytes(UTF_8), new byte[0]));
    }

    /** Leaves what 'attest recover repin' writes to an empty control topic. */
    private void recreateControlTopic() {
        TopicPartition control =
                Topics.createInternal(TestDriver.APPLICATION_ID).getControl();
        SimulatedPartition partition = cluster.getPartition(control);
        ControlState state = new ControlState();
        state.apply(
                new Cursor.Batch(
                        partition.readCommitted(0),
                        new InputPosition(partition.getOffsets().end(), -1)),
                changed -> {});
        List<ControlRecord> records = new ArrayList<>(List.of(new ControlRecord.Level(FeatureLevel.LATEST)));
        records.addAll(state.getIdentities());
        partition.loseTail(0);
        ControlWriter writer = new ControlWriter(cluster.connect(), control);
        records.forEach(record -> scheduler.runUntil(writer.append(record)::isDone, 10_000));
    }

    private void runWorker(boolean isChecked) {
        DriverWorker worker = new DriverWorker(createProgram(isChecked), scheduler, scheduler, cluster, disk);
        scheduler.runFor(SETTLE_DURATION_MS);
        worker.kill();
        scheduler.runFor(SETTLE_DURATION_MS);
    }

    private static ApplicationProgram createProgram(boolean isChecked) {
        ApplicationBuilder builder = Application.builder()
                .addStore(TABLE)
                .addOutput(OUTPUT, Partitioning.SAME_AS_INPUT)
                .addInput(INPUT, task -> record -> {
                    String key = record.requireKey();
                    var table = task.getKeyValueStore(TABLE);
                    boolean isRejected = isChecked
                            && task.getPartitionCheck()
                                    .findExpectedPartition(key.getBytes(UTF_8), unused -> table.get(key) != null)
                                    .isPresent();
                    if (!isRejected) {
                        table.put(key, "state");
                    }
                    task.getOutput(OUTPUT).emit(key, isRejected ? "rejected" : "accepted");
                });
        if (isChecked) {
            builder.checkPartitioning(MURMUR2, TABLE, key -> key.getBytes(UTF_8));
        }
        return new ApplicationProgram(builder.build(), TestDriver.APPLICATION_ID);
    }
}
