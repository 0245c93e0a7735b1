package dev.attest.commit;

import java.util.UUID;

/** Receives the events of a processing thread's sessions, on that thread. */
public interface CommitListener {
    default void onCommit(long latencyMs, int taskCount, int outputCount) {}

    default void onCommitPhase(CommitPhase phase, long durationMs) {}

    /** Follows a commit of tasks that a slow broker has separated from the others. */
    default void onSeparateCommit(int taskCount) {}

    default void onSessionEnd(UUID sessionId, String reason) {}
}
