package dev.attest.log.kafka.fetch;

import dev.attest.log.Cursor;
import dev.attest.log.LogReader;
import dev.attest.log.kafka.protocol.LeaderConfirmation.Leader;
import dev.attest.store.InputPosition;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.MetadataSnapshot;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** What the fetch thread knows about one cursor's partition. */
final class PartitionState {
    static final int NO_REPLICA = -1;

    static final long UNSCHEDULED = Long.MIN_VALUE;

    private static final long NEVER = Long.MAX_VALUE;

    /** How long a partition is read from its leader after a follower has failed to serve it. */
    private static final long LEADER_ONLY_MS = 30_000;

    /** From this offset on, a missing record fails the cursor. */
    long firstRequiredOffset;

    boolean isInFlight;
    /** Orders the cursors by their last response with batches. */
    long serviceNumber;

    long lastBatchMs;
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

    /** The leader's first offset outside tiered storage, as of the last lookup. */
    long localStartOffset;

    long nextLocalStartLookupMs = Long.MIN_VALUE;

    /** When the metadata was first seen to be older than the position, or 0. */
    long staleSinceMs;

    /** A leader that its replicas have confirmed since the cursor was opened. */
    @Nullable
    Leader confirmedLeader;

    @Nullable
    CompletableFuture<Leader> leaderCheck;

    long nextLeaderCheckMs = UNSCHEDULED;

    /** Whether a leader without a confirmation has reported the position as lost. */
    boolean hasUnconfirmedLoss;

    /** Until then, requests name no rack, so that the leader answers them itself. */
    long leaderOnlyUntilMs;

    // Any thread reads these.
    volatile long highWatermark = -1;
    volatile long throttledUntilMs = Long.MIN_VALUE;
    private volatile long unservedSinceMs = NEVER;
    private volatile int brokerId = Cursor.Stall.NO_BROKER;
    private volatile @Nullable String lastError;

    /** Notes that the cursor needs a response of {@code targetBrokerId} now. */
    void recordAttempt(int targetBrokerId, long nowMs) {
        if (brokerId != targetBrokerId) {
            brokerId = targetBrokerId;
            lastError = null;
        }
        if (unservedSinceMs == NEVER) {
            unservedSinceMs = nowMs;
        }
    }

    /** Returns whether {@link #leader} has every record that was acknowledged before the cursor was opened. */
    boolean hasConfirmedLeader() {
        return confirmedLeader != null
                && confirmedLeader.topicId().equals(topicId)
                && confirmedLeader.epoch() <= leader.epoch.orElse(-1);
    }

    void leaveReadReplica(long nowMs) {
        if (readReplicaId != NO_REPLICA) {
            leaderOnlyUntilMs = nowMs + LEADER_ONLY_MS;
        }
        readReplicaId = NO_REPLICA;
    }

    void recordError(String error) {
        lastError = error;
    }

    void recordSuccess() {
        unservedSinceMs = NEVER;
        lastError = null;
    }

    /** Thread-safe. */
    Cursor.@Nullable Stall getStall(long nowMs) {
        long durationMs = nowMs - unservedSinceMs;
        return durationMs < Cursor.MIN_STALL_MS
                ? null
                : new Cursor.Stall(
                        durationMs,
                        brokerId,
                        Objects.requireNonNullElse(lastError, "no response"),
                        nowMs < throttledUntilMs);
    }

    /** Returns the position that a request names for a cursor at {@code position}. */
    InputPosition resolvePosition(InputPosition position) {
        return position.offset() == LogReader.EARLIEST ? new InputPosition(startOffset, -1) : position;
    }
}
