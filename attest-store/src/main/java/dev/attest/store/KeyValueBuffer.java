package dev.attest.store;

import dev.attest.store.io.ByteWriter;
import java.util.Arrays;

/** A key-value store seen through the write buffer. Arrays passed in must not be modified afterwards. */
public interface KeyValueBuffer extends KeyValueReader {
    /** Announces a {@link #get} call, so that the cache misses of a batch overlap. A hint never changes an answer. */
    default void prefetch(byte[] key) {}

    /** Like {@link #prefetch(byte[])}. The methods with ranges keep no array. */
    default void prefetch(byte[] key, int start, int length) {
        prefetch(Arrays.copyOfRange(key, start, start + length));
    }

    /** Appends the value to {@code target}, or returns false if there is none. */
    default boolean readValue(byte[] key, int start, int length, ByteWriter target) {
        byte[] value = get(Arrays.copyOfRange(key, start, start + length));
        if (value != null) {
            target.writeBytes(value, 0, value.length);
        }
        return value != null;
    }

    default void put(byte[] key, int keyStart, int keyLength, byte[] value, int valueStart, int valueLength) {
        put(
                Arrays.copyOfRange(key, keyStart, keyStart + keyLength),
                Arrays.copyOfRange(value, valueStart, valueStart + valueLength));
    }

    /** Returns the number of entries that are unchanged since the last seal, or 0 if it is unknown. */
    default long estimateEntryCount() {
        return 0;
    }

    void put(byte[] key, byte[] value);

    void delete(byte[] key);
}
