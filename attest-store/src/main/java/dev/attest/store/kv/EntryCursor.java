package dev.attest.store.kv;

import dev.attest.store.ScanPage;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.io.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Entries in ascending key order, tombstones included. Starts before the first one. The current entry is not a copy, but
 * a key and then its value in the source's array, and is valid until the next {@link #advance}.
 */
abstract class EntryCursor {
    private byte[] array = Bytes.EMPTY;
    private int keyStart;
    private int keyEnd;
    private int valueLength;

    /** Moves to the next entry, or returns false at the end. */
    abstract boolean advance();

    final byte[] copyKey() {
        return Arrays.copyOfRange(array, keyStart, keyEnd);
    }

    /** Returns null for a tombstone. */
    final byte @Nullable [] copyValue() {
        return isTombstone() ? null : Arrays.copyOfRange(array, keyEnd, keyEnd + valueLength);
    }

    final boolean isTombstone() {
        return valueLength < 0;
    }

    /** Returns the length of the key and the value together. */
    final int getContentLength() {
        return keyEnd - keyStart + Math.max(0, valueLength);
    }

    final long hashKey() {
        return Entries.hashKey(array, keyStart, keyEnd - keyStart);
    }

    final long computeDigest() {
        return Entries.computeDigest(hashKey(), array, keyEnd, valueLength);
    }

    final int compareKey(byte[] key) {
        return Entries.compareKeys(array, keyStart, keyEnd, key, 0, key.length);
    }

    final int compareKey(EntryCursor other) {
        return Entries.compareKeys(array, keyStart, keyEnd, other.array, other.keyStart, other.keyEnd);
    }

    /** Appends the entry in the encoding of {@link Entries}. */
    final void writeEntry(ByteWriter output) {
        Entries.writeLengths(output, keyEnd - keyStart, valueLength);
        output.writeBytes(array, keyStart, getContentLength());
    }

    /** Returns at most {@code limit} live entries below {@code to}; null is unbounded. */
    final ScanPage collectEntries(byte @Nullable [] to, int limit, int maxValueBytes) {
        List<Map.Entry<byte[], byte[]>> entries = new ArrayList<>();
        long byteCount = 0;
        while (limit > 0 && advance() && (to == null || compareKey(to) < 0)) {
            if (!isTombstone()) {
                byte[] key = copyKey();
                entries.add(Map.entry(
                        key, Arrays.copyOfRange(array, keyEnd, keyEnd + Math.min(valueLength, maxValueBytes))));
                byteCount += getContentLength();
                if (entries.size() == limit || byteCount >= ScanPage.MAX_BYTES) {
                    return new ScanPage(entries, Arrays.copyOf(key, key.length + 1));
                }
            }
        }
        return new ScanPage(entries, null);
    }

    /** Sets the current entry and returns true. {@code newValueLength} is -1 for a tombstone. */
    final boolean setEntry(byte[] newArray, int newKeyStart, int keyLength, int newValueLength) {
        // Most calls keep the array, and a store of a reference costs a write barrier.
        if (array != newArray) {
            array = newArray;
        }
        keyStart = newKeyStart;
        keyEnd = newKeyStart + keyLength;
        valueLength = newValueLength;
        return true;
    }

    /** Makes the next entry of {@code input}, in the encoding of {@link Entries}, the current one. */
    final boolean readEntry(ByteReader input) {
        int keyLength = input.readVarInt();
        int valueTag = input.readVarInt();
        int start = input.skip(keyLength);
        input.skip(Math.max(0, valueTag - 1));
        return setEntry(input.getArray(), start, keyLength, valueTag - 1);
    }

    final boolean setEntry(EntryCursor source) {
        return setEntry(source.array, source.keyStart, source.keyEnd - source.keyStart, source.valueLength);
    }

    /** The caller has verified the version at {@code address}. */
    final boolean setEntry(VersionLog log, long address) {
        return setEntry(
                log.getSegment(address),
                VersionLog.getKeyStart(address),
                log.getKeyLength(address),
                log.getValueLength(address));
    }
}
