package dev.attest.task;

import dev.attest.commit.CommitCycle;
import dev.attest.log.LogReader;
import dev.attest.protocol.RestoreHost;
import dev.attest.store.TaskStore;
import java.util.UUID;

/** The thread that steps a task. Only a closed task changes hosts. */
public interface TaskHost extends RestoreHost {
    CommitCycle getCommitCycle();

    /** Offers the {@code store} of a caught-up standby for dry runs, and returns whether its {@link WarmUp} is over. */
    boolean pollWarmUp(TaskStore store);

    LogReader getInputReader();

    LogReader getChangelogReader();

    /** Returns a new random ID. */
    UUID createId();

    /** Returns whether the running task may process a slice of input now. If not, it is stepped again when it may. */
    boolean mayProcess(long inputLag);

    /** Notes that the task has processed a slice of {@code recordCount} records. */
    void recordProcessing(long recordCount);

    /** Returns whether the worker is closing its copies. */
    boolean isClosing();

    /** Returns whether the worker is handing its tasks over before it stops, or is closing. */
    default boolean isStopping() {
        return isClosing();
    }
}
