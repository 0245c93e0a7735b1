package dev.attest.task;

import dev.attest.protocol.SessionClaim;
import org.jspecify.annotations.Nullable;

/** Gives up a claim: only after the task's last transaction is confirmed, or together with a fence of the session. */
final class Suspension {
    private final SessionClaim claim;
    private @Nullable ActiveTask task;
    private @Nullable Fault fault;

    Suspension(SessionClaim claim, @Nullable ActiveTask task) {
        this.claim = claim;
        this.task = task;
    }

    @Nullable
    ActiveTask getTask() {
        return task;
    }

    /** Returns the fault for which the copy halts after the release, or null. */
    @Nullable
    Fault getFault() {
        return fault;
    }

    void addFault(Fault added) {
        if (fault == null) {
            fault = added;
        }
    }

    /** Returns whether the claim is gone. */
    boolean poll() {
        if (task != null) {
            if (!task.pollLastCommit()) {
                return false;
            }
            task.close();
            task = null;
        }
        return claim.release();
    }
}
