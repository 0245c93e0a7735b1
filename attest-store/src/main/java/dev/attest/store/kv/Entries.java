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
        output.writeVarLong(key.length);
        output.writeVarLong(value == null ? 0 : value.length + 1L);
        output.writeBytes(key, 0, key.length);
        if (value != null) {
            output.writeBytes(value, 0, value.length);
        }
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

    static long computeDigest(long keyHash, byte[] value) {
        return HASHER.hashLongLongToLong(keyHash, HASHER.hashBytesToLong(value));
    }
}
