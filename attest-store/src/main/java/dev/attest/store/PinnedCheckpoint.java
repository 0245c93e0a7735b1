package dev.attest.store;

/** A durable checkpoint whose files no merge or expiry deletes until it or its store is closed. Thread-safe. */
public interface PinnedCheckpoint extends AutoCloseable {
    CommitPoint getCommit();

    long getByteCount();

    byte[] encodeManifest();

    /**
     * Reads {@code chunk} into the start of {@code target}.
     *
     * @throws IllegalArgumentException if {@code chunk} is not part of a pinned file
     */
    void readChunk(FileChunk chunk, byte[] target);

    @Override
    void close();
}
