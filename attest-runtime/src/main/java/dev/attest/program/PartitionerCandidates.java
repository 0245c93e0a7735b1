package dev.attest.program;

import dev.attest.api.Partitioner;
import java.util.List;
import java.util.OptionalInt;

/**
 * One task's access to the hashes that agree with every key of the application. A method that reports an unfinished
 * step also schedules the task. The defaults suit a run whose effects are discarded.
 */
public interface PartitionerCandidates {
    PartitionerCandidates UNCHECKED = new PartitionerCandidates() {};

    /** Returns the candidates, or none if keys cannot be checked against them. A stale result has too many. */
    default List<Partitioner> getHashes() {
        return List.of();
    }

    /** Removes all candidates but {@code stateHashes}, which agree with this task's state. Returns whether that is read back. */
    default boolean pollSeed(List<Partitioner> stateHashes) {
        return true;
    }

    /** Returns a task whose state the candidates do not reflect yet. */
    default OptionalInt pollUnseededTask() {
        return OptionalInt.empty();
    }

    /** Asks to remove all candidates but {@code keyHashes}, which is void if it leaves none. Call it until {@link #getHashes} shows the outcome. */
    default void requestRestriction(List<Partitioner> keyHashes) {}
}
