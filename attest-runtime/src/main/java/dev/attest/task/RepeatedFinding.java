package dev.attest.task;

import dev.attest.store.CommitPoint;
import org.jspecify.annotations.Nullable;

/**
 * Filters lost input positions. An instance that has been replaced without knowing it loses its position when the input
 * is trimmed behind its successor's commits. The next acquisition reads those commits, so only a second finding at the
 * same commit accuses the log.
 */
final class RepeatedFinding {
    private long suspectedSequence = -1;

    /** Notes a finding on a copy at {@code lastCommit}, and returns whether it repeats the previous one. */
    boolean confirmFinding(@Nullable CommitPoint lastCommit) {
        long previous = suspectedSequence;
        suspectedSequence = lastCommit == null ? 0 : lastCommit.header().sequence();
        return suspectedSequence == previous;
    }
}
