package dev.attest.store;

/** A key-value store seen through the write buffer. Arrays passed in must not be modified afterwards. */
public interface KeyValueBuffer extends KeyValueReader {
    /** Announces a {@link #get} call, so that the cache misses of a batch overlap. A hint never changes an answer. */
    default void prefetch(byte[] key) {}

    void put(byte[] key, byte[] value);

    void delete(byte[] key);
}
