package dev.attest.log.kafka.fetch;

import dev.attest.log.LogReader;
import dev.attest.store.InputPosition;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.MetadataSnapshot;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** What the fetch thread knows about one cursor's partition. */
final class PartitionState {
    static final int NO_REPLICA = -1;

    boolean isInFlight;
    /** Orders the cursors by their last response with batches. */
    long serviceNumber;

    long retryAtMs;
    int failureCount;

    /** The source of {@link #leader} and {@link #topicId}. */
    @Nullable
    MetadataSnapshot snapshot;

    Metadata.LeaderAndEpoch leader = Metadata.LeaderAndEpoch.noLeaderOrEpoch();
    Uuid topicId = Uuid.ZERO_UUID;
    /** Whether a broker has answered for {@link #topicId}, which may not change afterwards. */
    boolean hasResponse;

    /** The follower that the leader named for this client's rack. */
    int readReplicaId = NO_REPLICA;

    long readReplicaExpiryMs;

    /** The log start, once it was looked up for a cursor that starts there. */
    long startOffset = LogReader.EARLIEST;

    /** When the metadata was first seen to be older than the position, or 0. */
    long staleSinceMs;

    /** A position whose leader epoch compaction has removed from the log, and the preceding epoch. */
    @Nullable
    InputPosition compactedPosition;

    int precedingEpoch;

    /** Returns whether the backoff has ended. It stays ended, even if the wall clock {@code nowMs} is set back. */
    boolean pollBackoff(long nowMs) {
        retryAtMs = nowMs >= retryAtMs ? 0 : retryAtMs;
        return retryAtMs == 0;
    }

    /** Returns the position that a request names for a cursor at {@code position}. */
    InputPosition resolvePosition(InputPosition position) {
        if (position.offset() == LogReader.EARLIEST) {
            return new InputPosition(startOffset, -1);
        }
        return position.equals(compactedPosition) ? new InputPosition(position.offset(), precedingEpoch) : position;
    }
}
