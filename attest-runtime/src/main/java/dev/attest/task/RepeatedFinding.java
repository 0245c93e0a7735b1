package dev.attest.task;

import dev.attest.store.CommitPoint;
import dev.attest.store.InputPosition;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Filters lost input positions. An instance that has been replaced without knowing it loses its position when the input
 * is trimmed behind its successor's commits. The next acquisition reads those commits, so only a second finding at the
 * same position accuses the log. The commit can differ: each acquisition can advance other inputs, or report a time.
 */
final class RepeatedFinding {
    private record Finding(@Nullable String topic, @Nullable InputPosition position) {}

    private final Set<Finding> findings = new HashSet<>();

    /** Notes a finding for the input {@code topic} on a copy at {@code lastCommit}, and returns whether it repeats an earlier one. */
    boolean confirmFinding(@Nullable String topic, @Nullable CommitPoint lastCommit) {
        Finding finding = new Finding(
                topic,
                topic == null || lastCommit == null
                        ? null
                        : lastCommit.header().progress().positions().get(topic));
        findings.removeIf(earlier -> Objects.equals(earlier.topic(), topic) && !earlier.equals(finding));
        return !findings.add(finding);
    }
}
