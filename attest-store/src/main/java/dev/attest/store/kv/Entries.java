package dev.attest.store.kv;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/** The entry encoding of runs and commit records: key length, value length + 1 (0 for a tombstone), key, value. */
final class Entries {
    private static final Hasher64 HASHER = Hashing.xxh3_64();

    private Entries() {}

    static void writeEntry(ByteWriter output, byte[] key, byte @Nullable [] value) {
        writeLengths(output, key.length, value == null ? -1 : value.length);
        output.writeBytes(key, 0, key.length);
        if (value != null) {
            output.writeBytes(value, 0, value.length);
        }
    }

    static void writeLengths(ByteWriter output, int keyLength, int valueLength) {
        output.writeVarLong(keyLength);
        output.writeVarLong(valueLength + 1L);
    }

    /** Reads the value that follows a key. {@code valueTag} is the second length of the entry. */
    static byte @Nullable [] readValue(ByteReader input, int valueTag) {
        return valueTag == 0 ? null : input.readBytes(valueTag - 1);
    }

    static long hashKey(byte[] key) {
        return HASHER.hashBytesToLong(key);
    }

    static long hashKey(byte[] array, int start, int length) {
        return HASHER.hashBytesToLong(array, start, length);
    }

    static long computeDigest(long keyHash, byte[] array, int valueStart, int valueLength) {
        return HASHER.hashLongLongToLong(keyHash, HASHER.hashBytesToLong(array, valueStart, valueLength));
    }
}
