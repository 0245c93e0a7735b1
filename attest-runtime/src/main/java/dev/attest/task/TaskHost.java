package dev.attest.task;

import dev.attest.commit.Committer;
import dev.attest.log.LogReader;
import dev.attest.runtime.Scheduling;
import java.util.UUID;

/** The thread that steps a task. Only a closed task changes hosts. */
public interface TaskHost extends Scheduling {
    Committer getCommitter();

    WarmUp getWarmUp();

    LogReader getInputReader();

    LogReader getChangelogReader();

    /** Returns a new random ID. */
    UUID createId();

    /** Returns whether a task may apply more changelog in this step. Restores share a budget, so running tasks go on. */
    boolean hasRestoreBudget();

    void chargeRestoreBudget(long byteCount);

    /** Notes that a task has processed input and can have more, and schedules the next step. */
    void recordProcessing();

    /** Returns whether the worker is closing its copies. */
    boolean isClosing();
}
