package dev.attest.task;

import dev.attest.store.CommitPoint;
import dev.attest.store.InputPosition;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Filters lost input positions. An instance that has been replaced without knowing it loses its position when the input
 * is trimmed behind its successor's commits. The next acquisition reads those commits, so only a second finding at the
 * same positions accuses the log. The commit can differ: a task with ordered stages commits at each start.
 */
final class RepeatedFinding {
    private @Nullable Map<String, InputPosition> suspectedPositions;

    /** Notes a finding on a copy at {@code lastCommit}, and returns whether it repeats the previous one. */
    boolean confirmFinding(@Nullable CommitPoint lastCommit) {
        Map<String, InputPosition> previous = suspectedPositions;
        suspectedPositions =
                lastCommit == null ? Map.of() : lastCommit.header().progress().positions();
        return suspectedPositions.equals(previous);
    }
}
