package dev.attest.store;

/** A key-value store seen through the write buffer. Arrays passed in must not be modified afterwards. */
public interface KeyValueBuffer extends KeyValueReader {
    /** Announces a {@link #get} call, so that the cache misses of a batch overlap. A hint never changes an answer. */
    default void prefetch(byte[] key) {}

    /** Returns the number of entries that are unchanged since the last seal, or 0 if it is unknown. */
    default long estimateEntryCount() {
        return 0;
    }

    void put(byte[] key, byte[] value);

    void delete(byte[] key);
}
