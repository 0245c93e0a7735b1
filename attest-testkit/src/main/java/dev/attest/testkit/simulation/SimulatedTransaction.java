package dev.attest.testkit.simulation;

import dev.attest.log.TransactionId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** One transaction as its coordinator knows it. Its markers reach each partition separately and later. */
public final class SimulatedTransaction {
    private final SimulatedCluster cluster;
    private final @Nullable UUID sessionId;
    private final TransactionId id;
    private final Runnable onCompletion;
    private final Set<SimulatedPartition> partitions = new LinkedHashSet<>();
    private final Set<SimulatedPartition> unmarkedPartitions = new HashSet<>();

    /** The records that the cluster's listener has not seen. */
    private List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();

    private final IdentityHashMap<ProducerRecord<byte[], byte[]>, ConsumerRecord<byte[], byte[]>> appendedRecords =
            new IdentityHashMap<>();

    private boolean isOpen = true;
    private boolean isAbandoned;
    private boolean isReloaded;
    private boolean hasDelayedMarker;
    private Predicate<TopicPartition> hasSecondMarker = partition -> false;
    private Predicate<TopicPartition> isMarkerWithheld = partition -> false;

    /** {@code onCompletion} runs after the last marker. */
    SimulatedTransaction(SimulatedCluster cluster, @Nullable UUID sessionId, TransactionId id, Runnable onCompletion) {
        this.cluster = cluster;
        this.sessionId = sessionId;
        this.id = id;
        this.onCompletion = onCompletion;
    }

    /** Appends {@code record} to the open transaction and returns its offset. */
    public long append(ProducerRecord<byte[], byte[]> record) {
        SimulatedPartition partition = cluster.routeRecord(record);
        addPartition(partition);
        return append(partition, record);
    }

    /** Commits the transaction unless it is already decided. */
    public void commit() {
        decide(partition -> false);
    }

    /** Aborts the transaction unless it is already decided. */
    public void abort() {
        decide(partition -> true);
    }

    /** Returns whether {@code partition} was not registered yet. */
    boolean addPartition(SimulatedPartition partition) {
        return partitions.add(partition);
    }

    long append(SimulatedPartition partition, ProducerRecord<byte[], byte[]> record) {
        if (!isOpen) {
            throw new IllegalStateException("the transaction is decided");
        }
        ConsumerRecord<byte[], byte[]> appended = partition.append(record, id);
        // A retry appends a batch again if the partition has lost it.
        ConsumerRecord<byte[], byte[]> lost = appendedRecords.put(record, appended);
        if (lost != null && !lost.leaderEpoch().equals(appended.leaderEpoch())) {
            records.remove(lost);
        }
        records.add(appended);
        return appended.offset();
    }

    TransactionId getId() {
        return id;
    }

    void withholdMarkers(Predicate<TopicPartition> isWithheld) {
        isMarkerWithheld = isWithheld;
    }

    void abortAfterDelayedMarker(Predicate<TopicPartition> hasMarker) {
        hasDelayedMarker = true;
        decide(hasMarker.negate());
    }

    /** A partition whose first marker has the lost decision also gets the marker of the durable one, as on Kafka 4.2. */
    void applyConflict(SimulatedTransactionLog.Conflict conflict) {
        Set<TopicPartition> aborted = selectPartitions(conflict.isAborted());
        hasSecondMarker = partition -> aborted.contains(partition) == conflict.isCommitDurable();
        decide(aborted::contains);
    }

    boolean isOpen() {
        return isOpen && !isAbandoned;
    }

    boolean isAbandoned() {
        return isAbandoned;
    }

    /** Returns the number of partitions in which the open transaction has records. */
    long countWrittenPartitions() {
        return records.stream()
                .map(record -> new TopicPartition(record.topic(), record.partition()))
                .distinct()
                .count();
    }

    boolean hasLaterTransaction(int decisionEpoch) {
        return unmarkedPartitions.stream()
                .anyMatch(partition -> partition.isAvailable()
                        && partition.hasTransactionFrom(new TransactionId(id.producerId(), decisionEpoch)));
    }

    int getPartitionCount() {
        return partitions.size();
    }

    /** Returns whether the transaction is decided and has all its markers. */
    boolean isComplete() {
        return !isOpen && unmarkedPartitions.isEmpty();
    }

    /** Returns whether the coordinator is going to write a marker to {@code partition}. */
    boolean hasPendingMarker(SimulatedPartition partition) {
        return !isAbandoned && (isOpen ? partitions : unmarkedPartitions).contains(partition);
    }

    /** Cancels the timeout and the remaining markers. */
    void abandon() {
        isAbandoned = true;
    }

    /** Returns this transaction as a coordinator loads it from a log that has only its first registrations. */
    SimulatedTransaction reload(int partitionCount) {
        SimulatedTransaction reloaded = new SimulatedTransaction(cluster, sessionId, id, onCompletion);
        partitions.stream().limit(partitionCount).forEach(reloaded::addPartition);
        reloaded.records = records;
        reloaded.isReloaded = true;
        return reloaded;
    }

    /** Aborts the records of the selected partitions and commits the others, unless the transaction is decided. */
    void decide(Predicate<TopicPartition> isAborted) {
        if (!isOpen) {
            return;
        }
        isOpen = false;
        unmarkedPartitions.addAll(partitions);
        int coordinatorEpoch = (int) cluster.getTransactionLog().getElectionCount();
        Set<TopicPartition> aborted = selectPartitions(isAborted);
        if (!records.isEmpty() && partitions.stream().anyMatch(partition -> !aborted.contains(partition.getName()))) {
            List<ConsumerRecord<byte[], byte[]>> decided = List.copyOf(records);
            cluster.getListeners()
                    .forEach(listener ->
                            listener.onDecision(sessionId, decided, partition -> !aborted.contains(partition)));
            records.clear();
        }
        for (SimulatedPartition partition : partitions) {
            boolean isCommit = !aborted.contains(partition.getName());
            cluster.getScheduler()
                    .schedule(cluster.drawMarkerDelayMs(), () -> writeMarker(partition, isCommit, coordinatorEpoch));
        }
    }

    /** Tests each partition once, since {@code isSelected} can be random. */
    private Set<TopicPartition> selectPartitions(Predicate<TopicPartition> isSelected) {
        Set<TopicPartition> selected = new HashSet<>();
        partitions.stream().map(SimulatedPartition::getName).filter(isSelected).forEach(selected::add);
        return selected;
    }

    /** A marker has the next epoch. Kafka's coordinator sends no further marker after one whose epoch is refused. */
    private void writeMarker(SimulatedPartition partition, boolean isCommit, int coordinatorEpoch) {
        if (isAbandoned || isMarkerWithheld.test(partition.getName())) {
            return;
        }
        TransactionId markerId =
                hasDelayedMarker && isCommit ? id : new TransactionId(id.producerId(), id.producerEpoch() + 1);
        if (!partition.isAvailable()) {
            partition.addWaiter(() -> writeMarker(partition, isCommit, coordinatorEpoch));
        } else if (isReloaded && !partition.acceptsMarker(markerId)) {
            abandon();
        } else {
            unmarkedPartitions.remove(partition);
            partition.appendMarker(markerId, isCommit, coordinatorEpoch);
            if (hasSecondMarker.test(partition.getName())) {
                partition.appendMarker(markerId, !isCommit, coordinatorEpoch + 1);
            }
            if (isComplete()) {
                onCompletion.run();
            }
        }
    }
}
