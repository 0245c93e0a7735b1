package dev.attest.commit;

import dev.attest.log.TransactionWriter;
import dev.attest.runtime.Stall;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Remembers since when and why a thread's commits fail, across its sessions. */
final class CommitHealth {
    private long failingSinceMs = Long.MAX_VALUE;
    private long lastFailureMs;
    private boolean isRetry;

    /** Why the last session ended, until a transaction commits. */
    private @Nullable Stall lastEnd;

    /** Returns {@link Long#MAX_VALUE} unless a commit was lost since the last success. */
    long getFailingSinceMs() {
        return failingSinceMs;
    }

    /** Returns whether the last transaction failed. */
    boolean isRetry() {
        return isRetry;
    }

    /** Returns whether a quota ended the last session, and no transaction has committed since. */
    boolean wasEndedByQuota() {
        return lastEnd != null && lastEnd.cause() == Stall.Cause.THROTTLED;
    }

    void recordOutcome(boolean isCommitted) {
        isRetry = !isCommitted;
        if (isCommitted) {
            lastEnd = null;
            failingSinceMs = Long.MAX_VALUE;
        }
    }

    void recordSessionEnd(Stall.Cause cause, String reason, long stalledSinceMs, long nowMs) {
        lastEnd = new Stall(cause, reason, 0);
        failingSinceMs = stalledSinceMs;
        lastFailureMs = nowMs;
    }

    /** Ends the stall if no failure followed {@code timeMs}. A failed attempt can have committed, and needs no retry. */
    void forgetFailuresBefore(long timeMs) {
        if (lastFailureMs < timeMs) {
            failingSinceMs = Long.MAX_VALUE;
        }
    }

    void clearStall() {
        isRetry = false;
        failingSinceMs = Long.MAX_VALUE;
    }

    /** Describes the wait for {@code writer}, which is null while no session is ready. */
    Stall describeStall(@Nullable TransactionWriter writer, long durationMs) {
        String detail = writer == null
                ? "waiting for the transaction coordinator to start a session"
                : Objects.requireNonNullElse(writer.getWaitReason(), "waiting for the next commit");
        return new Stall(
                writer != null && writer.isThrottled() ? Stall.Cause.THROTTLED : Stall.Cause.COMMIT_PENDING,
                lastEnd == null ? detail : detail + "; the previous session ended: " + lastEnd.detail(),
                durationMs);
    }
}
