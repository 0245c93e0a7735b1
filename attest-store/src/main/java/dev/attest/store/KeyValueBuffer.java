package dev.attest.store;

/** A key-value store seen through the write buffer. Arrays passed in must not be modified afterwards. */
public interface KeyValueBuffer extends KeyValueReader {
    void put(byte[] key, byte[] value);

    void delete(byte[] key);
}
