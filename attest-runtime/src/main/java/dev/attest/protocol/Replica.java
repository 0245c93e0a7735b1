package dev.attest.protocol;

import dev.attest.runtime.Scheduling;
import dev.attest.store.CommitPoint;
import dev.attest.store.TaskStore;
import org.jspecify.annotations.Nullable;

/** A task's local files, as the protocol uses them. */
public interface Replica {
    /** Returns the store, opening it if necessary. */
    TaskStore open();

    /** Returns whether a truncated changelog that still has this copy's last commit is repaired instead of halting the task. */
    boolean mayRepairChangelog();

    /** Returns the last commit of an open, undamaged store, or null. */
    @Nullable
    CommitPoint getLastCommit();

    /** Returns whether every applied commit is durable, and asks for a checkpoint if not. */
    boolean pollCheckpoint(Scheduling scheduling);

    /** Notes that the files must be wiped before the store is used. */
    void markDamaged(String reason);

    /** Starts to delete damaged files. The caller has found that the log can rebuild them. */
    void wipeIfDamaged();

    /** Returns whether no wipe is in progress. The copy counts as damaged during one. */
    boolean pollWipe(Scheduling scheduling);
}
