package dev.attest.program;

import dev.attest.store.InputProgress;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Applies erasures between the records of one {@link Execution} ({@code journal/erasure.md}). */
public interface ErasureQueue {
    /**
     * A staged erasure.
     *
     * @param tombstone empty if the task had no entry of the subject. A repeated one is stored again, for this changelog
     */
    record Outcome(UUID id, Optional<Erasure> tombstone) {}

    /**
     * Schedules {@code request} for the larger of {@code ends} and the task's positions, unless the state has its tombstone.
     *
     * @param ends null for a request of release 0.4.0, which follows all input that precedes this call
     */
    void addRequest(Erasure request, @Nullable InputEnds ends);

    /**
     * Schedules {@code tombstone} for its positions, unless the state has it. One of other topic IDs precedes the first record
     * after its stream time, and at the latest follows all input that precedes this call.
     */
    void addTombstone(Erasure tombstone);

    /** Returns whether an erasure has read or deleted entries within the last second. Its commits then advance no position. */
    boolean isScanning();

    /** Takes the erasures that belong to the next {@link Execution#drain}. */
    List<Outcome> drainOutcomes();

    /** Returns {@code progress} with the erasures that have deleted only some of their entries. It follows {@link Execution#drain}. */
    InputProgress saveField(InputProgress progress);
}
