package dev.attest.store.kv;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import java.util.Arrays;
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

    /** Moves {@code entries}, which are in key order, before the first one at or above {@code key}, and returns that position. */
    static int skipBelow(ByteReader entries, byte[] key) {
        int position = entries.getPosition();
        int end = position + entries.getRemaining();
        while (position < end) {
            int keyLength = entries.readVarInt();
            int valueTag = entries.readVarInt();
            int keyStart = entries.skip(keyLength);
            if (Arrays.compareUnsigned(entries.getArray(), keyStart, keyStart + keyLength, key, 0, key.length) >= 0) {
                break;
            }
            entries.skip(Math.max(0, valueTag - 1));
            position = entries.getPosition();
        }
        entries.setRange(position, end);
        return position;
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
