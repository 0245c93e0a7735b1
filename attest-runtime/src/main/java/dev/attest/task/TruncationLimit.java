package dev.attest.task;

import dev.attest.control.WorkerId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an owner's truncation of the changelog below the offsets that its standbys need. Otherwise a copy whose transfer
 * or replay outlasts the truncation delay is wiped, and so is each later attempt.
 */
final class TruncationLimit {
    /** Bounds the changelog that a standby retains if it is stuck, or permanently slower than the owner. */
    private static final long MAX_DEFERRAL_MS = 3_600_000;

    private static final long RETRY_DELAY_MS = 5_000;

    private final int partition;
    private final WorkerContext context;
    private @Nullable CompletableFuture<Long> standbyOffset;
    private long nextRequestMs = Long.MIN_VALUE;

    /** The due offset when {@link #standbyOffset} was requested. */
    private long requestedOffset;

    /** The offset that has been due since {@link #deferralStartMs}, or 0 if no truncation is deferred. */
    private long deferredOffset;

    private long deferralStartMs;

    TruncationLimit(int partition, WorkerContext context) {
        this.partition = partition;
        this.context = context;
    }

    /** Returns the offset, at most {@code dueOffset}, up to which records may be deleted now, or 0 to call again later. */
    long pollPermittedOffset(long dueOffset) {
        long nowMs = context.clock().getMonotonicMs();
        if (standbyOffset == null && nowMs >= nextRequestMs) {
            requestedOffset = dueOffset;
            standbyOffset = context.transfers().getStandbyOffsets().requestLowestOffset(partition, listStandbys());
        }
        if (standbyOffset == null || !standbyOffset.isDone()) {
            return 0;
        }
        long limit = standbyOffset.join();
        standbyOffset = null;
        if (nowMs - deferralStartMs >= MAX_DEFERRAL_MS) {
            limit = Math.max(limit, deferredOffset);
        }
        if (limit >= deferredOffset) {
            deferredOffset = limit < requestedOffset ? requestedOffset : 0;
            deferralStartMs = nowMs;
        }
        if (limit < requestedOffset) {
            nextRequestMs = nowMs + RETRY_DELAY_MS;
        }
        return Math.min(limit, Math.min(requestedOffset, dueOffset));
    }

    private List<WorkerId> listStandbys() {
        var placement = context.ownership().control().getTask(partition).placement();
        return placement == null ? List.of() : placement.value().standbys();
    }
}
