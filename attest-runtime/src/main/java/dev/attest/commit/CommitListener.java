package dev.attest.commit;

import java.util.UUID;

/** Receives the events of a processing thread's sessions, on that thread. */
public interface CommitListener {
    default void onCommit(long latencyMs, int taskCount, int outputCount) {}

    default void onCommitPhase(CommitPhase phase, long durationMs) {}

    default void onSessionEnd(UUID sessionId, String reason) {}
}
