package dev.attest.store.kv;

import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.Bytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Versions of keys, appended to byte segments, so that the garbage collector sees no object per entry. An address only
 * grows, except by {@link #truncate}. A version never spans two segments.
 *
 * <pre>
 * version: key length and flags (4), checksum (4), value length or -1 (4), distance to the previous version or 0 (4),
 *          key, value
 * </pre>
 *
 * A version can stay on the heap for days, and a commit derives the store's digest from it. So each use verifies the
 * checksum: a damaged version must fail this copy, not the changelog.
 */
final class VersionLog {
    /** Below every address. */
    static final long NONE = 0;

    /** A copy of what the runs hold, not a change. */
    static final int CLEAN = 1;

    /** Replaced by a later version in the same layer. */
    static final int DEAD = 2;

    /** The key had no live entry before this version. */
    static final int NEW = 4;

    static final int HEADER_BYTES = 16;

    private static final int FLAG_BITS = 3;
    private static final int FLAG_MASK = (1 << FLAG_BITS) - 1;
    private static final int PADDING = -1;
    private static final int LENGTH_MULTIPLIER = 0x9E3779B9;
    private static final int DISTANCE_MULTIPLIER = 0x85EBCA6B;
    private static final long VALUE_MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final int SMALL_VERSION_BYTES = 48;
    private static final int SEGMENT_BITS = 14;
    private static final int SEGMENT_BYTES = 1 << SEGMENT_BITS;
    private static final int MAX_ENTRY_BYTES = 128 << 20;

    private byte[][] segments = new byte[4][];
    private long firstSegment = 1;
    private long head = SEGMENT_BYTES;
    private long tail = SEGMENT_BYTES;

    /** Returns the lowest address that is still in memory. */
    long getHead() {
        return head;
    }

    long getTail() {
        return tail;
    }

    /** Returns a view for another thread, which may read the versions that no longer change. */
    VersionLog createRewrite() {
        VersionLog rewrite = new VersionLog();
        rewrite.segments = segments.clone();
        rewrite.firstSegment = firstSegment;
        return rewrite;
    }

    /** Appends a version whose value, of {@code valueLength} bytes or -1 for none, {@link #setValue} then fills in. */
    long appendVersion(byte[] keyArray, int keyStart, int keyLength, int valueLength, int flags, long previous) {
        if ((long) keyLength + valueLength > MAX_ENTRY_BYTES) {
            throw new IllegalArgumentException("a key and value of " + ((long) keyLength + valueLength)
                    + " bytes exceed the limit of " + MAX_ENTRY_BYTES);
        }
        int byteCount = HEADER_BYTES + keyLength + Math.max(0, valueLength);
        if (getOffset(tail) == 0 || byteCount > SEGMENT_BYTES - getOffset(tail)) {
            startSegment(byteCount);
        }
        long address = tail;
        byte[] segment = getSegment(address);
        int offset = getOffset(address);
        Bytes.putInt(segment, offset, (keyLength << FLAG_BITS) | flags);
        Bytes.putInt(segment, offset + 8, valueLength);
        Bytes.putInt(segment, offset + 12, previous < head ? 0 : Math.toIntExact(address - previous));
        Bytes.copy(keyArray, keyStart, segment, offset + HEADER_BYTES, keyLength);
        tail = computeEnd(address, byteCount);
        return address;
    }

    /** Overwrites the value with one of the same length. */
    void setValue(long address, long keyHash, byte[] array, int start) {
        byte[] segment = getSegment(address);
        int offset = getOffset(address);
        int valueStart = getValueStart(address);
        int valueLength = getValueLength(address);
        // A load of the bytes that were just copied would wait until all earlier stores have reached the cache.
        Bytes.putInt(segment, offset + 4, computeChecksum(segment, offset, keyHash, array, start));
        Bytes.copy(array, start, segment, valueStart, Math.max(0, valueLength));
    }

    /** A faster {@link #setValue}. Returns false unless the version is a change of {@code key} with the value's length. */
    boolean tryReplaceValue(
            long address, byte[] key, int keyStart, int keyLength, byte[] value, int start, int length) {
        byte[] segment = getSegment(address);
        int offset = getOffset(address);
        if ((Bytes.getInt(segment, offset) & ~NEW) != (long) keyLength << FLAG_BITS
                || Bytes.getInt(segment, offset + 8) != length
                || !Bytes.areEqual(keyLength, segment, offset + HEADER_BYTES, key, keyStart)) {
            return false;
        }
        // The checksum changes by the difference, so a damaged version still fails its next verification.
        int valueStart = offset + HEADER_BYTES + keyLength;
        int difference = hashValue(value, start, length) - hashValue(segment, valueStart, length);
        Bytes.putInt(segment, offset + 4, Bytes.getInt(segment, offset + 4) + difference);
        Bytes.copy(value, start, segment, valueStart, length);
        return true;
    }

    /** Throws {@link CorruptionException} if the version has changed since {@link #setValue}, except by {@link #setFlags}. */
    void verifyVersion(long address) {
        if (getKeyLength(address) > getSegment(address).length - getKeyStart(address)) {
            throw describeDamage(address);
        }
        verifyChecksum(address, hashKey(address));
    }

    /** Verifies the version, and returns whether it has the key. A key that is equal need not be hashed again. */
    boolean hasVerifiedKey(long address, byte[] array, int start, int length, long keyHash) {
        if (!hasKey(address, array, start, length)) {
            // A damaged key must not look like another key, or a lookup would find an older version in the runs.
            verifyVersion(address);
            return false;
        }
        verifyChecksum(address, keyHash);
        return true;
    }

    private void verifyChecksum(long address, long keyHash) {
        byte[] segment = getSegment(address);
        int offset = getOffset(address);
        int valueStart = offset + HEADER_BYTES + (Bytes.getInt(segment, offset) >>> FLAG_BITS);
        if (Bytes.getInt(segment, offset + 8) > segment.length - valueStart) {
            throw describeDamage(address);
        }
        if (Bytes.getInt(segment, offset + 4) != computeChecksum(segment, offset, keyHash, segment, valueStart)) {
            throw describeDamage(address);
        }
    }

    private static int computeChecksum(byte[] segment, int offset, long keyHash, byte[] valueArray, int valueStart) {
        int valueLength = Bytes.getInt(segment, offset + 8);
        int header = valueLength * LENGTH_MULTIPLIER + Bytes.getInt(segment, offset + 12) * DISTANCE_MULTIPLIER;
        return Bytes.getInt(segment, offset) + header + (int) keyHash + hashValue(valueArray, valueStart, valueLength);
    }

    /** A short value is three overlapping words, so that its length causes no branch. */
    private static int hashValue(byte[] array, int start, int length) {
        int last = length - Integer.BYTES;
        if (last < 0 || last > 2 * Integer.BYTES) {
            return (int) Entries.hashKey(array, start, Math.max(0, length));
        }
        long hash = Bytes.getInt(array, start) * VALUE_MULTIPLIER;
        hash = (hash + Bytes.getInt(array, start + last / 2)) * VALUE_MULTIPLIER;
        return (int) (((hash + Bytes.getInt(array, start + last)) * VALUE_MULTIPLIER) >>> Integer.SIZE);
    }

    private static CorruptionException describeDamage(long address) {
        return new CorruptionException(
                "the key-value entry at address " + address + " in memory does not match its checksum");
    }

    void truncate(long newTail) {
        tail = newTail;
    }

    void dropBelow(long newHead) {
        for (long index = head >>> SEGMENT_BITS; index < newHead >>> SEGMENT_BITS; index++) {
            if (index - firstSegment < segments.length) {
                segments[(int) (index - firstSegment)] = Bytes.EMPTY;
            }
        }
        head = newHead;
    }

    /** Verifies and returns the first version at or after {@code address}, or returns at least {@code end} if there is none. */
    long findVersion(long address, long end) {
        boolean isPadding = address < end
                && (SEGMENT_BYTES - getOffset(address) < HEADER_BYTES
                        || Bytes.getInt(getSegment(address), getOffset(address)) == PADDING);
        long found = isPadding ? roundUp(address) : address;
        if (found < end) {
            verifyVersion(found);
        }
        return found;
    }

    long findNextVersion(long address, long end) {
        return findVersion(
                computeEnd(address, HEADER_BYTES + getKeyLength(address) + Math.max(0, getValueLength(address))), end);
    }

    byte[] getSegment(long address) {
        return segments[(int) ((address >>> SEGMENT_BITS) - firstSegment)];
    }

    int getFlags(long address) {
        return Bytes.getInt(getSegment(address), getOffset(address)) & FLAG_MASK;
    }

    boolean hasFlag(long address, int flag) {
        return (getFlags(address) & flag) != 0;
    }

    void setFlags(long address, int flags) {
        int checksum = Bytes.getInt(getSegment(address), getOffset(address) + 4);
        Bytes.putInt(getSegment(address), getOffset(address) + 4, checksum - getFlags(address) + flags);
        Bytes.putInt(getSegment(address), getOffset(address), (getKeyLength(address) << FLAG_BITS) | flags);
    }

    /** Returns the previous version of the key, which can be below the head, or {@link #NONE}. */
    long getPrevious(long address) {
        int distance = Bytes.getInt(getSegment(address), getOffset(address) + 12);
        return distance == 0 ? NONE : address - distance;
    }

    static int getKeyStart(long address) {
        return getOffset(address) + HEADER_BYTES;
    }

    int getKeyLength(long address) {
        return Bytes.getInt(getSegment(address), getOffset(address)) >>> FLAG_BITS;
    }

    int getValueStart(long address) {
        return getKeyStart(address) + getKeyLength(address);
    }

    /** Returns -1 for a tombstone. */
    int getValueLength(long address) {
        return Bytes.getInt(getSegment(address), getOffset(address) + 8);
    }

    /** Loads the two cache lines that a small version can span, and returns a sum of loaded values. */
    int loadVersionStart(long address) {
        byte[] segment = getSegment(address);
        return segment[getOffset(address)]
                + segment[Math.min(getOffset(address) + SMALL_VERSION_BYTES, SEGMENT_BYTES) - 1];
    }

    /** Follows {@link #loadVersionStart}, and loads the cache lines at the ends of the key and the value. */
    int loadVersionEnd(long address) {
        byte[] segment = getSegment(address);
        int keyEnd = getValueStart(address);
        return segment[(keyEnd - 1) & (SEGMENT_BYTES - 1)]
                + segment[(keyEnd + getValueLength(address) - 1) & (SEGMENT_BYTES - 1)];
    }

    long hashKey(long address) {
        return Entries.hashKey(getSegment(address), getKeyStart(address), getKeyLength(address));
    }

    boolean hasKey(long address, byte[] array, int start, int length) {
        return getKeyLength(address) == length
                && Bytes.areEqual(length, getSegment(address), getKeyStart(address), array, start);
    }

    int compareKey(long address, byte[] array, int start, int end) {
        return Entries.compareKeys(
                getSegment(address), getKeyStart(address), getValueStart(address), array, start, end);
    }

    int compareKeys(long left, long right) {
        return compareKey(left, getSegment(right), getKeyStart(right), getValueStart(right));
    }

    byte[] copyKey(long address) {
        verifyVersion(address);
        return Arrays.copyOfRange(getSegment(address), getKeyStart(address), getValueStart(address));
    }

    byte @Nullable [] copyValue(long address) {
        int start = getValueStart(address);
        int length = getValueLength(address);
        return length < 0 ? null : Arrays.copyOfRange(getSegment(address), start, start + length);
    }

    private void startSegment(int byteCount) {
        if (getOffset(tail) > 0 && SEGMENT_BYTES - getOffset(tail) >= HEADER_BYTES) {
            Bytes.putInt(getSegment(tail), getOffset(tail), PADDING);
        }
        tail = roundUp(tail);
        long index = tail >>> SEGMENT_BITS;
        if (index - firstSegment >= segments.length) {
            long headIndex = head >>> SEGMENT_BITS;
            int keptStart = (int) Math.min(segments.length, headIndex - firstSegment);
            segments = Arrays.copyOfRange(segments, keptStart, keptStart + 2 * (int) (index - headIndex) + 4);
            firstSegment = headIndex;
        }
        segments[(int) (index - firstSegment)] = new byte[Math.max(SEGMENT_BYTES, byteCount)];
    }

    /** A version above the segment size has an array of its own. */
    private static long computeEnd(long address, int byteCount) {
        return byteCount > SEGMENT_BYTES ? roundUp(address + byteCount) : address + byteCount;
    }

    private static int getOffset(long address) {
        return (int) address & (SEGMENT_BYTES - 1);
    }

    private static long roundUp(long address) {
        return (address + SEGMENT_BYTES - 1) & -SEGMENT_BYTES;
    }
}
