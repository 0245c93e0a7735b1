package dev.attest.protocol;

import dev.attest.runtime.Scheduling;

/** The thread that steps a {@link Follower}. */
public interface RestoreHost extends Scheduling {
    /** Returns whether a task may apply more changelog in this step. Restores share a budget, so running tasks go on. */
    boolean hasRestoreBudget();

    void chargeRestoreBudget(long byteCount);
}
