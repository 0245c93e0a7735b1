package dev.attest.store;

/** A durable checkpoint whose files no merge or expiry deletes until it is closed. Thread-safe. */
public interface PinnedCheckpoint extends AutoCloseable {
    CommitPoint getCommit();

    long getByteCount();

    byte[] encodeManifest();

    /**
     * Reads and hashes one chunk. The chunks are numbered through all files, in the order of the manifest.
     *
     * @throws IllegalArgumentException if there is no such chunk
     */
    byte[] readChunk(int chunkIndex);

    /** Returns the hash of the manifest and of all files, in hexadecimal. Every chunk must have been read. */
    String computeAnchor();

    @Override
    void close();
}
