package dev.attest.task;

import dev.attest.commit.CommitListener;
import dev.attest.store.TaskStore;

/** Receives a worker's events, on the thread that caused them. Implementations return quickly. */
public interface WorkerListener extends CommitListener {
    default void onTransition(int partition, PhaseName from, PhaseName to) {}

    /** Called when an acquisition ends in a verdict, or a copy halts. */
    default void onVerdict(int partition, Verdict verdict) {}

    /** Called after {@code store} was verified and before the task processes its first record. */
    default void onVerified(int partition, TaskStore store) {}

    /** Called when a copy discards its files to rebuild. */
    default void onWipe(int partition, String reason) {}
}
