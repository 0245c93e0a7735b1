package dev.attest.testkit.simulation;

import dev.attest.log.BatchHeader;
import dev.attest.log.TransactionId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** One transaction on the brokers. Its markers reach each partition separately and later. */
public final class SimulatedTransaction {
    private final SimulatedCluster cluster;
    private final @Nullable UUID sessionId;
    private final long producerId;
    private final int producerEpoch;
    private final List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
    private final Set<SimulatedPartition> unmarkedPartitions = new LinkedHashSet<>();
    private final Set<TopicPartition> committedPartitions = new HashSet<>();
    private final Set<TopicPartition> restoredMarkers = new HashSet<>();
    private final Map<TopicPartition, List<Long>> offsets = new HashMap<>();
    private boolean isOpen = true;
    private boolean hasDelayedMarker;
    private int coordinatorEpoch;
    private Predicate<TopicPartition> hasSecondMarker = partition -> false;

    SimulatedTransaction(SimulatedCluster cluster, @Nullable UUID sessionId, long producerId, int producerEpoch) {
        this.cluster = cluster;
        this.sessionId = sessionId;
        this.producerId = producerId;
        this.producerEpoch = producerEpoch;
    }

    /** Describes this transaction's record or marker at {@code offset}. A marker has the next epoch, as on Kafka. */
    BatchHeader createBatchHeader(TopicPartition partition, long offset, boolean isMarker) {
        return isMarker
                ? new BatchHeader(
                        offset,
                        offset,
                        producerId,
                        (hasDelayedMarker || restoredMarkers.contains(partition)) && isCommitted(partition)
                                ? producerEpoch
                                : producerEpoch + 1,
                        isCommitted(partition) ? BatchHeader.Kind.COMMIT : BatchHeader.Kind.ABORT,
                        -1,
                        coordinatorEpoch)
                : new BatchHeader(
                        offset,
                        offset,
                        producerId,
                        producerEpoch,
                        BatchHeader.Kind.TRANSACTIONAL,
                        Collections.binarySearch(offsets.getOrDefault(partition, List.of()), offset),
                        -1);
    }

    /** Describes the marker of a later coordinator, which is the opposite of the first one in {@code partition}. */
    BatchHeader createSecondMarker(TopicPartition partition, long offset) {
        return new BatchHeader(
                offset,
                offset,
                producerId,
                producerEpoch + 1,
                isCommitted(partition) ? BatchHeader.Kind.ABORT : BatchHeader.Kind.COMMIT,
                -1,
                coordinatorEpoch + 1);
    }

    /** Appends {@code record} to the open transaction and returns its offset. */
    public long append(ProducerRecord<byte[], byte[]> record) {
        return append(cluster.routeRecord(record), record);
    }

    /** Commits the transaction unless it is already decided. */
    public void commit() {
        decide(partition -> false);
    }

    /** Aborts the transaction unless it is already decided. */
    public void abort() {
        decide(partition -> true);
    }

    long append(SimulatedPartition partition, ProducerRecord<byte[], byte[]> record) {
        if (!isOpen()) {
            throw new IllegalStateException("the transaction is decided");
        }
        unmarkedPartitions.add(partition);
        ConsumerRecord<byte[], byte[]> appended = partition.append(record, this);
        records.add(appended);
        offsets.computeIfAbsent(partition.getName(), absent -> new ArrayList<>())
                .add(appended.offset());
        return appended.offset();
    }

    TransactionId getId() {
        return new TransactionId(producerId, producerEpoch);
    }

    /** Notes that a client has written the commit marker of {@code partition}, with the transaction's own epoch. */
    void recordRestoredMarker(TopicPartition partition) {
        committedPartitions.add(partition);
        restoredMarkers.add(partition);
    }

    /** Aborts the records in {@code partition}, and leaves the other partitions' markers unchanged. */
    void replaceCommitMarker(TopicPartition partition) {
        committedPartitions.remove(partition);
    }

    /** Replaces the decision in {@code partition} with an abort that no coordinator has written. */
    void abortPartition(TopicPartition partition) {
        committedPartitions.remove(partition);
        coordinatorEpoch = -1;
    }

    /** Aborts the committed records in {@code unmarked}, and appends a second marker to each other partition. */
    void abortAfterLostDecision(TopicPartition unmarked) {
        committedPartitions.remove(unmarked);
        committedPartitions.forEach(partition -> cluster.getPartition(partition).appendSecondMarker(this));
    }

    void abortAfterDelayedMarker(Predicate<TopicPartition> hasMarker) {
        hasDelayedMarker = true;
        decide(hasMarker.negate());
    }

    /** A partition whose first marker has the lost decision also gets the marker of the durable one, as on Kafka 4.2. */
    void applyConflict(SimulatedTransactionLog.Conflict conflict) {
        hasSecondMarker = partition -> isCommitted(partition) != conflict.isCommitDurable();
        decide(conflict.isAborted());
    }

    boolean isOpen() {
        return isOpen;
    }

    boolean hasSeveralPartitions() {
        return offsets.size() > 1;
    }

    boolean isCommitted(TopicPartition partition) {
        return committedPartitions.contains(partition);
    }

    /** Returns whether the transaction is decided and has all its markers. */
    boolean isComplete() {
        return !isOpen() && unmarkedPartitions.isEmpty();
    }

    /** Aborts the records of the selected partitions and commits the others, unless the transaction is decided. */
    void decide(Predicate<TopicPartition> isAborted) {
        if (!isOpen()) {
            return;
        }
        isOpen = false;
        coordinatorEpoch = (int) cluster.getTransactionLog().getElectionCount();
        unmarkedPartitions.stream()
                .map(SimulatedPartition::getName)
                .filter(isAborted.negate())
                .forEach(committedPartitions::add);
        if (!committedPartitions.isEmpty()) {
            cluster.getListener().onDecision(sessionId, List.copyOf(records), this::isCommitted);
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
            if (hasSecondMarker.test(partition.getName())) {
                partition.appendSecondMarker(this);
            }
        } else {
            partition.addWaiter(() -> writeMarker(partition));
        }
    }
}
