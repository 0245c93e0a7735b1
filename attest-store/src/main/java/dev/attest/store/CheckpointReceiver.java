package dev.attest.store;

import dev.attest.store.error.StoreException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes the files of a {@link PinnedCheckpoint} beside those of a closed task, in background jobs. Whenever it ends, the
 * task's next open finds either its earlier state or the whole verified checkpoint.
 */
public interface CheckpointReceiver extends AutoCloseable {
    CommitPoint getCommit();

    /**
     * Returns the chunks of the files that neither the task nor an interrupted transfer has, in the order of writing.
     *
     * @throws StoreException if they do not fit on the disk
     */
    List<FileChunk> listMissingChunks(int maxChunkBytes);

    /** Like {@link #listMissingChunks(int)}, with chunks of {@link FileChunk#MAX_BYTES}. */
    default List<FileChunk> listMissingChunks() {
        return listMissingChunks(FileChunk.MAX_BYTES);
    }

    TransferProgress getProgress();

    /** Returns whether the last job has ended, so that the next can start, or rethrows its failure. */
    boolean pollIdle();

    /** Starts to write the contents of the next missing chunks. */
    void writeChunks(List<ByteBuffer> contents);

    /**
     * Starts to verify every entry of every file, and to publish the manifest if they pass.
     *
     * @param logged the changelog's record at the offset of {@link #getCommit}. It is null for a prefetch, which has only
     *     the digests in its manifest
     */
    void verifyAndPublish(@Nullable CommitRecord logged);

    /** While set, input waits for these files, so no other task's recovery or load defers their verification. */
    void setAwaitedByOwner(boolean isAwaited);

    /** While set, the verification sleeps before each read. */
    void setThrottled(boolean isThrottled);

    /** Cancels the job. Complete files stay for the next transfer, until {@link StateDirectory#deleteReceivedFiles}. */
    @Override
    void close();
}
