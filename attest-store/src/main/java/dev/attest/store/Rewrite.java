package dev.attest.store;

import org.jspecify.annotations.Nullable;

/**
 * Writes a task's state to its changelog again, one record per transaction. A copy that has the state skips the content,
 * and the rebuild start moves only with the last record, so an interrupted rewrite harms no copy.
 */
public interface Rewrite extends AutoCloseable {
    /** Returns the child of the store's last commit, or null after the last record. The previous one must have been applied. */
    @Nullable
    CommitRecord sealNextRecord();

    @Override
    void close();
}
