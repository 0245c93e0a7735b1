package dev.attest.protocol;

import dev.attest.control.ControlRecord;
import dev.attest.runtime.Request;
import dev.attest.runtime.Scheduling;
import org.jspecify.annotations.Nullable;

/** Removes a claim. A tombstone tells later claimers not to fence, so it follows the fence if one is needed. */
public final class ClaimRemoval {
    private final ControlRecord.Claim claim;
    private final OwnershipContext context;
    private final Scheduling scheduling;
    private @Nullable Request<Void> fence;
    private @Nullable Request<Long> tombstone;

    private ClaimRemoval(ControlRecord.Claim claim, OwnershipContext context, Scheduling scheduling) {
        this.claim = claim;
        this.context = context;
        this.scheduling = scheduling;
    }

    /** For a session that can still have or start a transaction on the task. */
    public static ClaimRemoval startWithFence(
            ControlRecord.Claim claim, OwnershipContext context, Scheduling scheduling) {
        ClaimRemoval removal = new ClaimRemoval(claim, context, scheduling);
        removal.fence = new Request<>(
                "fence session " + claim.sessionId(),
                scheduling,
                () -> context.fencer().fence(claim.sessionId()));
        return removal;
    }

    /** For a session of this thread that has no undecided transaction on the task and will start none under the claim. */
    static ClaimRemoval startWithoutFence(ControlRecord.Claim claim, OwnershipContext context, Scheduling scheduling) {
        return new ClaimRemoval(claim, context, scheduling);
    }

    /** Names the session and the last error of its fence. */
    String describeFence() {
        String failure = fence == null ? null : fence.getLastFailure();
        return "the fence of session " + claim.sessionId() + (failure == null ? "" : " (" + failure + ")");
    }

    /** Advances the removal and returns whether the claim can no longer commit. */
    boolean pollFence() {
        if (fence != null && !fence.poll()) {
            return false;
        }
        if (tombstone == null) {
            tombstone = new Request<>(
                    "remove a claim on task " + claim.partition(),
                    scheduling,
                    () -> context.writer().appendTombstone(claim));
        }
        return true;
    }

    /** Advances the removal and returns whether this worker has read the tombstone. */
    public boolean pollTombstone() {
        return pollFence()
                && tombstone != null
                && tombstone.poll()
                && context.control().getPosition() > tombstone.getResult();
    }
}
