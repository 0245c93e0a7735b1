package dev.attest.faults.simulation;

import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedTransaction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/** Copies committed records to another cluster in transactions, as MirrorMaker 2 does with exactly-once delivery. */
final class SimulatedMirror {
    private final SimulatedCluster source;
    private final SimulatedCluster target;
    private final Map<TopicPartition, Long> offsets = new HashMap<>();
    private final Map<TopicPartition, Long> producerIds = new HashMap<>();
    private long nextProducerId = 1L << 40;
    private long timestampShiftMs;

    SimulatedMirror(SimulatedCluster source, SimulatedCluster target) {
        this.source = source;
        this.target = target;
    }

    /** Copies up to {@code maxCount} further records of {@code partition}. */
    void copyRecords(TopicPartition partition, long maxCount) {
        List<ConsumerRecord<byte[], byte[]>> records =
                listUncopied(partition).stream().limit(maxCount).toList();
        if (!records.isEmpty()) {
            writeRecords(partition, records).commit();
            offsets.put(partition, records.get(records.size() - 1).offset() + 1);
        }
    }

    /** Leaves the next records in an aborted transaction, as a crash of the mirror does. */
    void abortCopy(TopicPartition partition) {
        List<ConsumerRecord<byte[], byte[]>> records = listUncopied(partition);
        if (!records.isEmpty()) {
            writeRecords(partition, records).abort();
        }
    }

    /** Gives the mirror of {@code partition} a new producer ID, as the exhaustion of its epochs or a move to another task does. */
    void replaceProducer(TopicPartition partition) {
        producerIds.remove(partition);
    }

    /** Gives {@code partitions} one new producer ID, as a task of the mirror that copies them all has. */
    void replaceProducer(List<TopicPartition> partitions) {
        long producerId = nextProducerId++;
        partitions.forEach(partition -> producerIds.put(partition, producerId));
    }

    /** Gives each further record and its result two different times, as a mirror does for records without a timestamp. */
    void replaceTimestamps() {
        replaceTimestamps(/* shiftMs= */ 1);
    }

    /** Adds {@code shiftMs} to the timestamp of each further input record, and twice that to the others. */
    void replaceTimestamps(long shiftMs) {
        timestampShiftMs = shiftMs;
    }

    /** Copies the records from {@code offset} on again, as a mirror without exactly-once delivery does after a crash. */
    void rewindTo(TopicPartition partition, long offset) {
        offsets.put(partition, offset);
    }

    private List<ConsumerRecord<byte[], byte[]>> listUncopied(TopicPartition partition) {
        return source.getPartition(partition).readCommitted(offsets.getOrDefault(partition, 0L));
    }

    /** The previous transaction has its markers. */
    private SimulatedTransaction writeRecords(TopicPartition partition, List<ConsumerRecord<byte[], byte[]>> records) {
        SimulatedTransaction transaction =
                target.beginTransaction(producerIds.computeIfAbsent(partition, key -> nextProducerId++));
        records.forEach(record -> transaction.append(new ProducerRecord<>(
                record.topic(),
                record.partition(),
                record.timestamp() + (record.topic().equals(SimulatedRegion.INPUT) ? 1 : 2) * timestampShiftMs,
                record.key(),
                record.value(),
                record.headers())));
        return transaction;
    }
}
