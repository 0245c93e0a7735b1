package dev.attest.store;

import java.util.List;

/**
 * Writes the chunks of a {@link PinnedCheckpoint} into the directory of an empty store, in background jobs. Closing the
 * store cancels it. The next open then finds either the whole verified checkpoint or no manifest.
 */
public interface CheckpointReceiver {
    CommitPoint getCommit();

    int getChunkCount();

    int getChunkBytes(int chunkIndex);

    long getByteCount();

    long getWrittenBytes();

    /** Returns the bytes that the verification has read. It reads some more than once. */
    long getVerifiedBytes();

    /** Returns whether the last job has ended, so that the next can start, or rethrows its failure. */
    boolean pollIdle();

    /** Starts to write the next chunks. */
    void writeChunks(List<byte[]> chunks);

    /**
     * Starts to verify the files, and to publish the manifest if they pass.
     *
     * @param anchor the {@link PinnedCheckpoint#computeAnchor} that the changelog holds
     * @param logged the changelog's record at the offset of {@link #getCommit}
     */
    void verifyAndPublish(String anchor, CommitRecord logged);
}
