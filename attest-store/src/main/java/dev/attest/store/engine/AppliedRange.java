package dev.attest.store.engine;

import dev.attest.store.CommitPoint;

/**
 * The commits that a copy has applied.
 *
 * @param baseSequence the first one
 * @param isInsideExport whether the last one is part of an export that continues in later commits
 */
record AppliedRange(long baseSequence, CommitPoint lastCommit, boolean isInsideExport) {
    /** Returns whether the commits yield the whole state at the last one. */
    boolean isComplete() {
        return !isInsideExport
                && baseSequence <= lastCommit.header().rebuildStart().sequence();
    }
}
