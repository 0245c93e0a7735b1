package dev.attest.cli.importer;

import dev.attest.cli.status.StatusSource;
import dev.attest.runtime.Stall;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Selects the stalls that delay a takeover. Each handover record makes a task wait briefly for its thread and its commit,
 * and the worker reports that wait with the duration of the preceding wait for the handover.
 */
final class StallFilter {
    private static final Set<Stall.Cause> ROUTINE_CAUSES =
            Set.of(Stall.Cause.BACKLOG, Stall.Cause.COMMIT_PENDING, Stall.Cause.UNKNOWN);

    private final Set<Integer> stalledPartitions = new HashSet<>();

    /** Call it once for each task and status. A routine cause counts only if the previous status had a stall too. */
    boolean isStalled(int partition, @Nullable Stall stall) {
        if (stall == null || stall.cause() == Stall.Cause.HANDOVER) {
            stalledPartitions.remove(partition);
            return false;
        }
        return !stalledPartitions.add(partition) || !ROUTINE_CAUSES.contains(stall.cause());
    }

    /** Describes a task that is not running or is stalled. */
    Optional<String> describeStalledTask(StatusSource status) {
        // Every task must pass the filter, which has state.
        var stalled = status.readStatus().tasks().stream()
                .filter(task -> isStalled(task.partition(), task.stall()) || !task.isRunning())
                .toList();
        return stalled.stream()
                .findFirst()
                .map(task -> "task " + task.partition() + " is " + task.phase()
                        + (task.stall() == null ? "" : ": " + task.stall().detail()));
    }
}
