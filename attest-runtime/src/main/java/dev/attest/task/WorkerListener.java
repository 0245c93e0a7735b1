package dev.attest.task;

import dev.attest.store.TaskStore;
import java.util.UUID;

/** Receives a worker's events, on the thread that caused them. Implementations return quickly. */
public interface WorkerListener {
    default void onTransition(int partition, PhaseName from, PhaseName to) {}

    /** Called when an acquisition ends in a verdict, or a copy halts. */
    default void onVerdict(int partition, Verdict verdict) {}

    /** Called after {@code store} was verified and before the task processes its first record. */
    default void onVerified(int partition, TaskStore store) {}

    /** Called when a copy discards its files to rebuild. */
    default void onWipe(int partition, String reason) {}

    default void onCommit(long latencyMs, int taskCount, int outputCount) {}

    default void onSessionEnd(UUID sessionId, String reason) {}
}
