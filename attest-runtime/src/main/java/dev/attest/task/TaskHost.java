package dev.attest.task;

import dev.attest.commit.CommitCycle;
import dev.attest.log.LogReader;
import dev.attest.protocol.RestoreHost;
import java.util.UUID;

/** The thread that steps a task. Only a closed task changes hosts. */
public interface TaskHost extends RestoreHost {
    CommitCycle getCommitCycle();

    WarmUp getWarmUp();

    LogReader getInputReader();

    LogReader getChangelogReader();

    /** Returns a new random ID. */
    UUID createId();

    /**
     * Notes that a task has processed a slice of input and has {@code inputLag} left, and schedules the next step.
     * Returns the number of further slices that it may process in this one.
     */
    int recordProcessing(int partition, long inputLag);

    /** Returns whether the running task of {@code partition} may process input in this step. */
    boolean mayProcess(int partition);

    /** Returns whether the worker is closing its copies. */
    boolean isClosing();
}
