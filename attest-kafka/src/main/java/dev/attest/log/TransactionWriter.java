package dev.attest.log;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** One transactional producer of a session. */
public interface TransactionWriter extends AutoCloseable {
    /** A session uses up to this many of its writers in turn. */
    int MAX_TURN_COUNT = 2;

    /** The steps of one {@link #commit}. {@code waitMs} is for the writer's previous transaction and for quotas. */
    record Timings(long waitMs, long encodeMs, long addPartitionsMs, long produceMs, long endTransactionMs) {
        public static final Timings ZERO = new Timings(0, 0, 0, 0, 0);
    }

    /**
     * How the leaders acknowledged the batches of one {@link #commit}, from their sending on.
     *
     * @param latePartitions those that were not replicated at the {@linkplain #setLateThresholdMs threshold}
     */
    record Replication(long firstResponseMs, long lastResponseMs, Set<TopicPartition> latePartitions) {
        public static final Replication ZERO = new Replication(0, 0, Set.of());
    }

    /**
     * Makes the next commits ask each leader that has not acknowledged their batches after {@code thresholdMs} which of them it has
     * replicated. The default, {@link Long#MAX_VALUE}, causes no request.
     */
    default void setLateThresholdMs(long thresholdMs) {}

    /** A hint that a commit to the partitions with the number {@code partition} will follow. The writer can begin its transaction. */
    default void expectCommit(int partition) {}

    /** Commits a transaction that has begun early and has no records, so that its markers do not follow later. */
    default CompletableFuture<?> endIdleTransaction() {
        return CompletableFuture.completedFuture(null);
    }

    /**
     * Completes, in any way, when a commit would no longer wait for its predecessor's markers.
     * Optional: a caller that waits for it can put newer records into the transaction.
     */
    CompletableFuture<?> prepareCommit();

    /**
     * Commits one transaction, which has at least one changelog record. At most one call is in flight. Each of its
     * waits ends after {@code delivery.timeout.ms}. After a failure the outcome is unknown and the writer is unusable.
     * After a success the transaction commits in every partition, even if Kafka has lost an earlier decision.
     *
     * @param tasks the shares of {@code outputs} in order, of which each gets an {@link OutputIndex}
     * @param gapStarts the start of a {@link GapCheck}, which precedes the commit request, by changelog partition
     * @return the offset of each of {@code changelogRecords}
     */
    CompletableFuture<long[]> commit(
            Iterable<ProducerRecord<byte[], byte[]>> outputs,
            List<ProducerRecord<byte[], byte[]>> changelogRecords,
            List<TaskOutputs> tasks,
            Map<TopicPartition, GapCheck.Start> gapStarts);

    /** Commits a transaction without a {@link GapCheck}. */
    default CompletableFuture<long[]> commit(
            Iterable<ProducerRecord<byte[], byte[]>> outputs,
            List<ProducerRecord<byte[], byte[]>> changelogRecords,
            List<TaskOutputs> tasks) {
        return commit(outputs, changelogRecords, tasks, Map.of());
    }

    /**
     * Writes {@code records} in the transaction of the next {@link #commit}, which has a record in each of their partitions
     * and no output index. This call counts as one in flight, and a failure makes the writer unusable.
     */
    CompletableFuture<?> appendRecords(List<ProducerRecord<byte[], byte[]>> records);

    /** Commits a transaction without output indexes. */
    default CompletableFuture<long[]> commit(
            Iterable<ProducerRecord<byte[], byte[]>> outputs, List<ProducerRecord<byte[], byte[]>> changelogRecords) {
        return commit(outputs, changelogRecords, List.of());
    }

    /** Returns whether the session should replace this writer, whose commits fail once its producer epochs run out. */
    default boolean isNearLastEpoch() {
        return false;
    }

    /** Returns the offset after the last successful commit's records in {@code partition}, or -1 if it has none there. */
    default long getLastEndOffset(TopicPartition partition) {
        return -1;
    }

    /** Returns a lower bound of the leader epoch in which {@code partition} appended the last successful commit's records. */
    default int getLastLeaderEpoch(TopicPartition partition) {
        return -1;
    }

    /** Returns the producer ID that the coordinator has assigned. Thread-safe. */
    long getProducerId();

    /** Returns the producer fields of the last successful commit's batches. */
    TransactionId getLastTransactionId();

    /** Describes the last successful commit. */
    default Timings getLastTimings() {
        return Timings.ZERO;
    }

    /** Describes the last successful commit. */
    default Replication getLastReplication() {
        return Replication.ZERO;
    }

    /** Gives the time from the last successful commit until its records are visible. It polls the brokers. */
    default CompletableFuture<Long> measureMarkerDelayMs() {
        return CompletableFuture.completedFuture(0L);
    }

    /** Returns an estimate of how long this writer's markers wait behind others. It can be negative. Thread-safe. */
    default long getMarkerQueueDelayMs() {
        return 0;
    }

    /** Returns the coordinators as of the last commit, or null if they are unknown. Thread-safe. */
    default @Nullable CoordinatorMap getCoordinatorMap() {
        return null;
    }

    /** Grows while a commit that needs many requests makes progress. Thread-safe. */
    default long getAcknowledgedBatchCount() {
        return 0;
    }

    /** Returns what the writer waits for, with the last error, or null. Thread-safe. */
    default @Nullable String getWaitReason() {
        return null;
    }

    /** Returns whether a broker's quota delays the writer now. Thread-safe. */
    default boolean isThrottled() {
        return false;
    }

    /** Returns the total delay that the brokers' quotas have demanded of the session's writers. Thread-safe. */
    default long getThrottledMs() {
        return 0;
    }

    /** Returns at once. A transaction in flight can still commit until the session is fenced. */
    @Override
    void close();
}
