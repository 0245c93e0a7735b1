package dev.attest.store;

import dev.attest.store.error.CorruptionException;

/**
 * Takes the first bucket digests of windowed sets with entries of format version 1 from the changelog, while their task
 * runs. No commit covers those digests before the owner's copy has matched them. It also locates the rebuild start of a
 * transferred set. Used by the store's thread.
 */
public interface DigestMigration {
    /** Returns the changelog offset from which {@link #addCommit} needs the commits. */
    long getStartOffset();

    /**
     * Adds the next commit of the changelog, and returns whether the migration has ended.
     *
     * @throws CorruptionException if the copy does not hold the changelog's entries
     */
    boolean addCommit(CommitRecord record, long offset);

    /** Like {@link #addCommit(CommitRecord, long)}, with a lower bound of the commit's offset. */
    default boolean addCommit(CommitRecord record) {
        return addCommit(record, getStartOffset());
    }
}
