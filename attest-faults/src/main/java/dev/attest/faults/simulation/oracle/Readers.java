package dev.attest.faults.simulation.oracle;

import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * The slowest {@code read_committed} readers that retention does not overtake: they read a record only just before its
 * deletion, or at the end of the run. So they never get a record of a lost tail.
 */
final class Readers {
    private final SimulatedCluster cluster;
    private final Map<TopicPartition, List<ConsumerRecord<byte[], byte[]>>> deletedRecords = new HashMap<>();
    private final List<ConsumerRecord<byte[], byte[]>> unstableRecords = new ArrayList<>();

    Readers(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    void readBeforeDeletion(SimulatedPartition partition, long endOffset) {
        var records = deletedRecords.computeIfAbsent(partition.getName(), name -> new ArrayList<>());
        partition.readCommitted(0).stream()
                .filter(record -> record.offset() < endOffset)
                .forEach(records::add);
        partition.readUncommitted(partition.getLastStableOffset()).stream()
                .filter(record -> record.offset() < endOffset)
                .forEach(unstableRecords::add);
    }

    /** Returns the records that were deleted before any reader could get them. */
    List<ConsumerRecord<byte[], byte[]>> getUnstableRecords() {
        return unstableRecords;
    }

    List<ConsumerRecord<byte[], byte[]>> readRecords(TopicPartition name) {
        List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>(deletedRecords.getOrDefault(name, List.of()));
        records.addAll(cluster.getPartition(name).readCommitted(0));
        return records;
    }
}
