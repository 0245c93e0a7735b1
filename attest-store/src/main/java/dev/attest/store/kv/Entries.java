package dev.attest.store.kv;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.io.Bytes;
import dev.attest.store.memory.SpanChecksums;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The entry encoding of runs and commit records: key length, value length + 1 (0 for a tombstone), key, value. */
final class Entries {
    private static final Hasher64 HASHER = Hashing.xxh3_64();

    private Entries() {}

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
            if (compareKeys(entries.getArray(), keyStart, keyStart + keyLength, key, 0, key.length) >= 0) {
                break;
            }
            entries.skip(Math.max(0, valueTag - 1));
            position = entries.getPosition();
        }
        entries.setRange(position, end);
        return position;
    }

    /** Has the sign of {@link Arrays#compareUnsigned}, whose call costs more than comparing a short key word by word. */
    static int compareKeys(byte[] left, int leftStart, int leftEnd, byte[] right, int rightStart, int rightEnd) {
        int lastOffset = Math.min(leftEnd - leftStart, rightEnd - rightStart) - Long.BYTES;
        if (lastOffset < 0) {
            return Arrays.compareUnsigned(left, leftStart, leftEnd, right, rightStart, rightEnd);
        }
        for (int offset = 0; ; offset = Math.min(lastOffset, offset + Long.BYTES)) {
            long leftWord = Bytes.getLong(left, leftStart + offset);
            long rightWord = Bytes.getLong(right, rightStart + offset);
            if (leftWord != rightWord) {
                return Long.compareUnsigned(Long.reverseBytes(leftWord), Long.reverseBytes(rightWord));
            }
            if (offset == lastOffset) {
                return (leftEnd - leftStart) - (rightEnd - rightStart);
            }
        }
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

    /** Throws unless the entries from {@code start} up to {@code end} of {@code chunk} have {@code expectedChecksum}. */
    static void verifyChunk(byte[] chunk, int start, int end, int expectedChecksum) {
        if (SpanChecksums.computeChecksum(chunk, start, end - start) != expectedChecksum) {
            throw new CorruptionException("a chunk of a key-value run is damaged in memory");
        }
    }
}
