package dev.attest.log;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Kafka, for one application. Thread-safe. No method blocks; futures complete on any thread, exceptionally with a
 * {@link LogException}, and always within a bounded time unless the method says otherwise.
 */
public interface Log extends AutoCloseable {
    /**
     * Appends one record outside any transaction and returns its offset. The log holds it at most once. After a
     * failure it can be present, absent or still arrive later. An append is not delayed by appends to other topics.
     */
    CompletableFuture<Long> append(TopicPartition partition, byte @Nullable [] key, byte @Nullable [] value);

    /**
     * Like {@link #append}, but need not wait for the replication of an earlier append, and so can overtake it. A null {@code value}
     * overtakes only other unordered appends.
     */
    default CompletableFuture<Long> appendUnordered(TopicPartition partition, byte[] key, byte @Nullable [] value) {
        return append(partition, key, value);
    }

    /** Like {@link #append}, for a record with {@code timestampMs}. */
    CompletableFuture<AppendResult> appendRecord(
            TopicPartition partition, long timestampMs, byte @Nullable [] key, byte @Nullable [] value);

    /** Returns whether a quota has demanded a long delay of this client's appends, which has not ended. */
    default boolean isAppendThrottled() {
        return false;
    }

    /** Gives true if the leader of {@code partition} would delay an append of this client's user. It writes nothing. */
    default CompletableFuture<Boolean> probeProducerQuota(TopicPartition partition) {
        return CompletableFuture.completedFuture(false);
    }

    /** Opens a {@code read_committed} reader with its own connections. */
    LogReader openReader(LogReader.Purpose purpose);

    /** Initializes the transactional ID of one producer, which was never used before, exactly once. */
    CompletableFuture<TransactionWriter> openWriter(UUID producerId);

    /** Opens a writer for each of {@linkplain SessionIds#listProducerIds the session's producers}, in parallel. */
    default List<CompletableFuture<TransactionWriter>> openWriters(UUID sessionId) {
        return SessionIds.listProducerIds(sessionId).stream()
                .map(this::openWriter)
                .toList();
    }

    /** Returns a function for a warm-up, which encodes records as a writer does and sends nothing. Not thread-safe. */
    default Consumer<PackedRecords> createDiscardingEncoder() {
        return records -> {};
    }

    /**
     * Completes once no producer of the session can commit again and its open transactions are decided. The markers can
     * reach the partitions later: only a reader past a barrier has seen the outcome.
     */
    CompletableFuture<Void> fence(UUID sessionId);

    /** A hint that a fence of the session and an append to {@code changelog} can become urgent. It changes nothing. */
    default void prepareTakeover(TopicPartition changelog, UUID sessionId) {}

    /**
     * Returns the time since any broker last answered this process, or 0 unless an answer is due. It says nothing about
     * the cause.
     */
    default long getSilenceMs() {
        return 0;
    }

    /** Returns whether some broker has let a request wait for so long that it may be unreachable. */
    default boolean hasSilentBroker() {
        return false;
    }

    /** Returns the status of each broker that this process has used, by ID. It sends no request. */
    default SortedMap<Integer, BrokerStatus> getBrokerStatuses() {
        return Collections.emptySortedMap();
    }

    /** Sends the broker one small request. Gives true once it answers, and false if it is not in the cluster. */
    default CompletableFuture<Boolean> probeBroker(int brokerId) {
        return CompletableFuture.completedFuture(false);
    }

    /** Returns the log start offset and the high watermark, never those of a deposed leader. Concurrent calls are batched. */
    CompletableFuture<OffsetRange> getOffsets(TopicPartition partition);

    /** Like {@link #getOffsets}, but asks only the leader, which can be a deposed one. */
    default CompletableFuture<OffsetRange> getReportedOffsets(TopicPartition partition) {
        return getOffsets(partition);
    }

    /**
     * Returns a lower bound of the offset of the first committed record whose timestamp is at least {@code timestampMs}.
     * It can be that of an aborted record, or of a transaction marker, which has the broker's time. An empty result does not
     * prove that there is no such record, because Kafka searches only one segment.
     */
    CompletableFuture<OptionalLong> findOffsetForTime(TopicPartition partition, long timestampMs);

    /** Returns the last stable offset at an instant after the call began, never that of a deposed leader. */
    CompletableFuture<Long> getStableOffset(TopicPartition partition);

    /** Like {@link #getStableOffset}, but with one request, which a deposed leader can answer. */
    default CompletableFuture<Long> getReportedStableOffset(TopicPartition partition) {
        return getStableOffset(partition);
    }

    /** Like {@link #getStableOffset}, for the high watermark. */
    CompletableFuture<Long> getHighWatermark(TopicPartition partition);

    /** Returns, by the ID of each broker that coordinates transactions, a call that reads its clock once. */
    CompletableFuture<Map<Integer, Supplier<CompletableFuture<Long>>>> createClockProbes();

    /** Moves the log start of {@code partition} up to {@code offset}. */
    CompletableFuture<Void> deleteRecords(TopicPartition partition, long offset);

    /** Creates the heartbeat topic again. Fails if it exists. */
    default CompletableFuture<?> createHeartbeatTopic() {
        return CompletableFuture.failedFuture(new LogException("This log cannot create topics", null));
    }

    /** Returns the names of the topics that this client may describe. */
    CompletableFuture<Set<String>> listTopics();

    /** Describes those of {@code topics} that exist. */
    CompletableFuture<LogDescription> describeTopics(List<String> topics);

    /**
     * Describes the topics of {@code previous} again, at a cost that does not depend on their partition counts. Leaders and
     * replicas can be those of {@code previous}.
     */
    default CompletableFuture<LogDescription> refreshDescription(LogDescription previous) {
        return describeTopics(List.copyOf(previous.topics().keySet()));
    }

    /**
     * Returns whether {@code topic} has more than {@code partitionCount} partitions. Unlike {@link #describeTopics}, it
     * sees every partition that a producer could know of when the call began.
     */
    CompletableFuture<Boolean> hasMorePartitions(String topic, int partitionCount);

    /** Like {@link #hasMorePartitions}, with a small request to each of two brokers. It misses a partition if the metadata of both lags. */
    CompletableFuture<Boolean> describesMorePartitions(String topic, int partitionCount);

    /** Returns a message for each broker or topic setting that would break a promise, naming the setting. */
    CompletableFuture<List<String>> findUnsafeSettings();

    /** Copies input offsets to the application's consumer group, outside any transaction. Best effort. */
    void publishOffsets(Map<TopicPartition, PublishedOffset> offsets);

    /** Returns the consumer group's offsets of those {@code partitions} that have one. Concurrent calls are batched. */
    CompletableFuture<Map<TopicPartition, PublishedOffset>> fetchPublishedOffsets(List<TopicPartition> partitions);

    /**
     * Returns the state flag, which shows that the application has run since its last reset. It survives the deletion of the
     * topics and of the consumer group, but expires like a transactional ID.
     */
    CompletableFuture<Boolean> fetchStateFlag();

    /** Returns whether the state flag was cleared, and has neither been set nor expired since. */
    CompletableFuture<Boolean> isStateFlagCleared();

    /** Sets the state flag, and restarts its expiration time. */
    CompletableFuture<Void> setStateFlag();

    CompletableFuture<Void> clearStateFlag();

    /** Fetches once with {@code read_uncommitted}, from the batch that holds {@code offset}. Deleted offsets are skipped. */
    CompletableFuture<BatchPage> readBatches(TopicPartition partition, long offset);

    /** Like {@link #readBatches(TopicPartition, long)}. {@code maxBytes} is a hint, which the first batch can exceed. */
    default CompletableFuture<BatchPage> readBatches(TopicPartition partition, long offset, int maxBytes) {
        return readBatches(partition, offset);
    }

    /**
     * Finds the elections after leader epoch {@code sinceEpoch}. A log can lose its tail only at an election. Of those at
     * or below {@code minOffset}, all but one can be omitted.
     */
    CompletableFuture<LeaderChanges> findLeaderChanges(TopicPartition partition, int sinceEpoch, long minOffset);

    /** Returns a number that each election of any transaction coordinator before the call has raised. Fails unless every broker answers. */
    CompletableFuture<Long> countCoordinatorElections();

    /** Returns whether a transaction coordinator knows {@code producerId} as that of a session of this application. */
    default CompletableFuture<Boolean> isSessionProducer(long producerId) {
        return findSessionId(producerId).thenApply(Optional::isPresent);
    }

    /** Returns the session of this application for which a transaction coordinator knows {@code producerId}. */
    CompletableFuture<Optional<UUID>> findSessionId(long producerId);

    /**
     * Returns whether {@code producerId} belongs to no transactional ID of any application, because that has expired or is lost.
     * Gives false if this client may not describe the IDs of other applications.
     */
    CompletableFuture<Boolean> isForgottenProducer(long producerId);

    /** Returns whether this client may describe the transactional IDs of other applications. */
    CompletableFuture<Boolean> mayDescribeAllTransactionalIds();

    /** Returns the producer that holds the last stable offset, as the leader reports it. The report can be unreplicated. */
    CompletableFuture<Optional<OpenProducer>> findOldestOpenProducer(TopicPartition partition);

    /** Returns the IDs of the producers that have written to {@code partition}, as far as its leader remembers them. */
    CompletableFuture<Set<Long>> listProducerIds(TopicPartition partition);

    /** Returns each session of this application that has a transactional ID. Fails unless every coordinator answers. */
    CompletableFuture<List<UUID>> listSessionIds();

    /**
     * Returns whether {@code transaction} is a session's, and its coordinator has written the markers of all that producer's
     * transactions so far, or never will. On brokers that can skip a marker, it gives false while a worker can write that.
     */
    CompletableFuture<Boolean> hasWrittenAllMarkers(TransactionId transaction);

    /**
     * Commits the open records of {@code transaction} in {@code partition}, without its coordinator. The caller knows that it
     * has committed. Does nothing if the producer has no open records there, and fails if they include another transaction's.
     */
    CompletableFuture<Void> writeCommitMarker(TopicPartition partition, TransactionId transaction);

    /** Like {@link #writeCommitMarker}, for a transaction that no coordinator will end and that an operator aborts. */
    CompletableFuture<Void> writeAbortMarker(TopicPartition partition, TransactionId transaction);

    /** Returns the traffic so far, by the role of the client. */
    default Map<String, Traffic> getTraffic() {
        return Map.of();
    }

    /** Returns the failure of a background thread after which the worker must stop, or null. Allocates nothing. */
    default @Nullable Throwable getFatalError() {
        return null;
    }

    /** Also closes all readers and writers. */
    @Override
    void close();
}
