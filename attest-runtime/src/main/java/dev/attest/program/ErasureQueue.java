package dev.attest.program;

import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** Applies erasures between the records of one {@link Execution} ({@code journal/erasure.md}). */
public interface ErasureQueue {
    /**
     * A staged erasure.
     *
     * @param tombstone empty if the task had no entry of the subject, or has applied the erasure at its recorded positions
     */
    record Outcome(UUID id, Optional<Erasure> tombstone) {}

    /**
     * Schedules {@code erasure}, unless the state has its tombstone. A tombstone is applied at its positions. A request is applied
     * once the task has processed all input that precedes this call. So is a tombstone of other topic IDs, unless a record follows its stream time earlier.
     */
    void addErasure(Erasure erasure);

    /** Takes the erasures that belong to the next {@link Execution#drain}. */
    List<Outcome> drainOutcomes();
}
