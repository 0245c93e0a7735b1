package dev.attest.log.transaction;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/**
 * One transaction's batches for one partition. Only the first unacknowledged batch is ever in flight, and a retry sends
 * the same bytes, so the leader stores each batch once and in order.
 */
final class PartitionWrite {
    final TopicPartition partition;
    private final Deque<EncodedBatch> unacknowledged;
    private final NavigableMap<Integer, Long> offsetsBySequence = new TreeMap<>();
    final int recordCount;
    boolean isInFlight;

    /** The metadata's leader epoch at the last request for the first batch. */
    int leaderEpoch = -1;

    PartitionWrite(TopicPartition partition, List<? extends EncodedBatch> batches) {
        this.partition = partition;
        EncodedBatch last = batches.get(batches.size() - 1);
        recordCount = last.baseSequence() + last.recordCount();
        unacknowledged = new ArrayDeque<>(batches);
    }

    /** Makes {@link #getOffset} also know the first record of {@code earlier}, which this write continues. */
    void inheritFirstOffset(PartitionWrite earlier) {
        offsetsBySequence.put(0, earlier.getOffset(0));
    }

    void markSent(int knownLeaderEpoch) {
        isInFlight = true;
        if (offsetsBySequence.isEmpty()) {
            leaderEpoch = knownLeaderEpoch;
        }
    }

    boolean hasAcknowledgement() {
        return !offsetsBySequence.isEmpty();
    }

    boolean isComplete() {
        return unacknowledged.isEmpty();
    }

    EncodedBatch getNextBatch() {
        return unacknowledged.getFirst();
    }

    long getUnsentBytes() {
        return unacknowledged.stream()
                .skip(isInFlight ? 1 : 0)
                .mapToLong(EncodedBatch::sizeBytes)
                .sum();
    }

    void acknowledgeBatch(long baseOffset) {
        if (baseOffset < 0) {
            throw new KafkaException("the leader of " + partition + " acknowledged a batch without its offset");
        }
        offsetsBySequence.put(unacknowledged.removeFirst().baseSequence(), baseOffset);
    }

    /** Returns the offset of the acknowledged record with this sequence number. */
    long getOffset(int sequence) {
        Map.Entry<Integer, Long> batch = Objects.requireNonNull(offsetsBySequence.floorEntry(sequence));
        return batch.getValue() + sequence - batch.getKey();
    }
}
