package dev.attest.protocol;

import dev.attest.control.ControlRecord;
import dev.attest.control.Logged;
import dev.attest.control.TaskControl;
import dev.attest.runtime.Scheduling;
import org.jspecify.annotations.Nullable;

/**
 * Removes this worker's claims that reach the log after their append has failed and their tombstone was written. No
 * session ever ran under such a claim, so nobody is fenced. Left alone, it would hold up the next owner.
 */
public final class LateClaims {
    private final OwnershipContext context;
    private @Nullable ClaimRemoval removal;

    public LateClaims(OwnershipContext context) {
        this.context = context;
    }

    /** Advances the removal. The task holds no claim, and has read the tombstone of each earlier one. */
    public void removeAll(TaskControl task, Scheduling scheduling) {
        if (removal == null) {
            for (Logged<ControlRecord.Claim> claim : task.claims()) {
                if (claim.value().worker().equals(context.worker())) {
                    removal = ClaimRemoval.startWithoutFence(claim.value(), context, scheduling);
                }
            }
        }
        if (removal != null && removal.pollTombstone()) {
            removal = null;
            scheduling.scheduleStep(0);
        }
    }

    /** Forgets the removal in progress, which is bound to the task's thread. A later call repeats it if necessary. */
    public void reset() {
        removal = null;
    }
}
