package dev.attest.testkit.simulation;

import dev.attest.log.BatchHeader;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/** One transaction on the brokers. Its decision is atomic; its markers reach each partition separately and later. */
public final class SimulatedTransaction {
    private enum Status {
        OPEN,
        COMMITTED,
        ABORTED
    }

    private final SimulatedCluster cluster;
    private final @Nullable UUID sessionId;
    private final long producerId;
    private final int producerEpoch;
    private final List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
    private final Set<SimulatedPartition> unmarkedPartitions = new LinkedHashSet<>();
    private Status status = Status.OPEN;

    SimulatedTransaction(SimulatedCluster cluster, @Nullable UUID sessionId, long producerId, int producerEpoch) {
        this.cluster = cluster;
        this.sessionId = sessionId;
        this.producerId = producerId;
        this.producerEpoch = producerEpoch;
    }

    /** Describes this transaction's record or marker at {@code offset}. A marker has the next epoch, as on Kafka. */
    BatchHeader createBatchHeader(long offset, boolean isMarker) {
        return isMarker
                ? new BatchHeader(
                        offset,
                        offset,
                        producerId,
                        producerEpoch + 1,
                        isCommitted() ? BatchHeader.Kind.COMMIT : BatchHeader.Kind.ABORT)
                : new BatchHeader(offset, offset, producerId, producerEpoch, BatchHeader.Kind.TRANSACTIONAL);
    }

    /** Appends {@code record} to the open transaction and returns its offset. */
    public long append(ProducerRecord<byte[], byte[]> record) {
        return append(cluster.routeRecord(record), record);
    }

    /** Commits the transaction unless it is already decided. */
    public void commit() {
        decide(Status.COMMITTED);
    }

    /** Aborts the transaction unless it is already decided. */
    public void abort() {
        decide(Status.ABORTED);
    }

    long append(SimulatedPartition partition, ProducerRecord<byte[], byte[]> record) {
        if (!isOpen()) {
            throw new IllegalStateException("the transaction is " + status);
        }
        unmarkedPartitions.add(partition);
        ConsumerRecord<byte[], byte[]> appended = partition.append(record, this);
        records.add(appended);
        return appended.offset();
    }

    boolean isOpen() {
        return status == Status.OPEN;
    }

    boolean isCommitted() {
        return status == Status.COMMITTED;
    }

    /** Returns whether the transaction is decided and has all its markers. */
    boolean isComplete() {
        return !isOpen() && unmarkedPartitions.isEmpty();
    }

    private void decide(Status decision) {
        if (!isOpen()) {
            return;
        }
        status = decision;
        if (isCommitted()) {
            cluster.getListener().onCommit(sessionId, List.copyOf(records));
        }
        records.clear();
        for (SimulatedPartition partition : unmarkedPartitions) {
            cluster.getScheduler().schedule(cluster.drawMarkerDelayMs(), () -> writeMarker(partition));
        }
    }

    private void writeMarker(SimulatedPartition partition) {
        if (partition.isAvailable()) {
            unmarkedPartitions.remove(partition);
            partition.appendMarker(this);
        } else {
            partition.addWaiter(() -> writeMarker(partition));
        }
    }
}
