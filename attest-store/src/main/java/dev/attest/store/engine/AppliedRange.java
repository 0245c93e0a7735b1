package dev.attest.store.engine;

import dev.attest.store.CommitPoint;

/**
 * The commits that a copy has applied.
 *
 * @param baseSequence the first one
 * @param isPartial whether later commits are needed anyway: an export continues, or a rebuild has skipped sections
 */
record AppliedRange(long baseSequence, CommitPoint lastCommit, boolean isPartial) {
    /** Returns whether the commits yield the whole state at the last one. */
    boolean isComplete() {
        return !isPartial && baseSequence <= lastCommit.header().rebuildStart().sequence();
    }
}
