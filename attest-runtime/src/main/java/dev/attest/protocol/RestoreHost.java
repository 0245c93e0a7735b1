package dev.attest.protocol;

import dev.attest.changelog.CommitMemory;
import dev.attest.runtime.Scheduling;

/** The thread that steps a {@link Follower}. */
public interface RestoreHost extends Scheduling {
    /** Returns whether a task may apply more changelog in this step. Restores share a budget, so running tasks go on. */
    boolean hasRestoreBudget();

    void chargeRestoreBudget(long byteCount);

    /** Returns the memory for large commits. Owners have their own, so that they never wait for a standby. */
    CommitMemory getCommitMemory();
}
