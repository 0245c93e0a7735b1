package dev.attest.log.transaction;

import dev.attest.log.BatchPage;
import dev.attest.log.CoordinatorMap;
import dev.attest.log.PublishedOffset;
import dev.attest.log.RecordSpan;
import dev.attest.log.TransactionId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The single requests of one transactional ID. Only the thread of its {@link EventLoop} calls it, unless a method says otherwise. */
public interface ProducerTransport {
    /** The leader of a partition whose leader is unknown. */
    int NO_LEADER = -1;

    /** The offset of an appended batch, unless it has an {@code error}. */
    record BatchResult(long baseOffset, @Nullable RuntimeException error) {}

    /** The response to one Produce request. */
    record ProduceResult(Map<TopicPartition, BatchResult> batches, int throttleMs) {}

    /** Thread-safe. */
    EventLoop getLoop();

    /** Creates the client. It precedes all following methods. */
    ProducerSettings open();

    /** Starts to load the metadata of {@code topic}. */
    void addTopic(String topic);

    void refreshMetadata();

    /** Returns whether the metadata has {@code partition}. */
    boolean hasPartition(TopicPartition partition);

    /** Returns a broker ID, or refreshes the metadata and returns {@link #NO_LEADER}. */
    int findLeader(TopicPartition partition);

    /** Returns the metadata's leader epoch, or -1. */
    int getLeaderEpoch(TopicPartition partition);

    /** Returns whether the broker can take a request now, and starts to connect if necessary. */
    boolean connect(int brokerId);

    /** Encodes the records of one partition, which follow {@code firstSequence} others of {@code transaction} there. */
    List<? extends EncodedBatch> encodeBatches(List<RecordSpan> spans, TransactionId transaction, int firstSequence);

    /** Sends a Produce request to a connected broker. Fails with a {@code DisconnectException} if it gets no response. */
    CompletableFuture<ProduceResult> sendBatches(int brokerId, Map<TopicPartition, EncodedBatch> batches);

    CompletableFuture<CoordinatorConnection> findCoordinator();

    /** Returns the coordinators as of the last {@link CoordinatorConnection#readLeaderEpoch}, or null. Thread-safe. */
    default @Nullable CoordinatorMap getCoordinatorMap() {
        return null;
    }

    /** Like {@link dev.attest.log.Log#readBatches}, which skips deleted offsets. */
    CompletableFuture<BatchPage> readBatches(TopicPartition partition, long offset);

    /** Like {@link #readBatches}, but fails with Kafka's own exceptions, also for a deleted offset. */
    CompletableFuture<BatchPage> fetchBatches(TopicPartition partition, long offset);

    /** Fails with Kafka's own exceptions. */
    CompletableFuture<Long> fetchStableOffset(TopicPartition partition);

    /** Does not confirm the leader, so the result is only a hint. */
    CompletableFuture<Long> fetchHighWatermark(TopicPartition partition);

    /** Stores the {@link dev.attest.log.WriteReceipt}s of a transaction. */
    CompletableFuture<?> publishReceipts(Map<TopicPartition, PublishedOffset> receipts);

    /** Returns whether a broker can skip the marker of a leaderless partition, which requires the {@link MarkerWait}. */
    boolean canSkipMarkers();

    /** Gives the time from {@code commitNanos} until {@code ranges} are visible. Thread-safe, and independent of the loop. */
    CompletableFuture<Long> measureMarkerDelayMs(Map<TopicPartition, WrittenRange> ranges, long commitNanos);
}
