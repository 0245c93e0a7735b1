package dev.attest.store;

import dev.attest.store.error.CorruptionException;
import dev.attest.store.error.StoreException;
import dev.attest.store.io.FileReference;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** A durable checkpoint whose files no merge or expiry deletes until it or its store is closed. Thread-safe. */
public interface PinnedCheckpoint extends AutoCloseable {
    CommitPoint getCommit();

    long getByteCount();

    byte[] encodeManifest();

    List<FileReference> listFiles();

    /**
     * Makes the checks of a {@link CheckpointReceiver} on the files, except on the entries of {@code provenFiles}. Blocks.
     *
     * @param logged the changelog's record at the offset of {@link #getCommit}
     * @param isThrottled whether to sleep before a read
     * @throws CorruptionException if the files contradict the commit
     * @throws StoreException if the commit cannot prove them
     */
    void verifyFiles(CommitRecord logged, Set<FileReference> provenFiles, BooleanSupplier isThrottled);

    /**
     * Reads {@code chunk} into the start of {@code target}.
     *
     * @throws IllegalArgumentException if {@code chunk} is not part of a pinned file
     */
    void readChunk(FileChunk chunk, byte[] target);

    @Override
    void close();
}
