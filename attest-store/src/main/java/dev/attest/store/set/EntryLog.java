package dev.attest.store.set;

import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.Bytes;
import dev.attest.store.memory.Parity;

/**
 * Entries on the heap in insertion order, each identified by its byte offset. Any thread may read a log that is no longer
 * appended to.
 *
 * <pre>
 * entry: timestamp &lt;&lt; 16 | shape (8 bytes), key code (4), hash prefix (4), packed member
 * </pre>
 *
 * Both words of the header have a {@link Parity}, and the hash prefix is the checksum of the key and the member.
 */
final class EntryLog {
    static final int HEADER_BYTES = 16;

    private final PairHasher hasher;
    private final KeyDictionary keys;
    private final int expectedLength;
    private byte[] array = Bytes.EMPTY;
    private int length;
    private int entryCount;
    private long digest;
    private long minTimestamp = SetState.MAX_TIMESTAMP;
    private long maxTimestamp = SetState.NO_TIMESTAMP;

    EntryLog(PairHasher hasher) {
        this(hasher, new KeyDictionary(), 0);
    }

    private EntryLog(PairHasher hasher, KeyDictionary keys, int expectedLength) {
        this.hasher = hasher;
        this.keys = keys;
        this.expectedLength = expectedLength;
    }

    /** Returns an empty log that expects to hold as much as this one. */
    EntryLog createSuccessor() {
        return new EntryLog(
                hasher, keys.createSuccessor(), Capacities.predictSize(length + length / 16, expectedLength));
    }

    /** Appends an entry and returns its offset. */
    int appendEntry(long hash, long timestamp, int keyCode, int shape, byte[] member, int memberOffset) {
        int offset = length;
        length = Math.addExact(offset, HEADER_BYTES + Members.getLength(shape));
        if (length > array.length) {
            growArray(offset);
        }
        Bytes.putLong(array, offset, Parity.encodeLong(timestamp << 16 | shape));
        Bytes.putLong(array, offset + 8, Parity.encodeLong((long) PairHasher.getPrefix(hash) << 32 | keyCode));
        Members.copy(shape, member, memberOffset, array, offset + HEADER_BYTES);
        entryCount++;
        digest += PairHasher.getDigestTerm(hash, timestamp);
        minTimestamp = Math.min(minTimestamp, timestamp);
        maxTimestamp = Math.max(maxTimestamp, timestamp);
        return offset;
    }

    private void growArray(int usedLength) {
        byte[] previous = array;
        // The lengths of large arrays are far enough apart without a margin.
        boolean needsMargin = length < LargeArrays.MIN_REUSED_BYTES || length <= expectedLength;
        array = LargeArrays.acquireArray(needsMargin ? Capacities.chooseCapacity(length, expectedLength) : length);
        System.arraycopy(previous, 0, array, 0, usedLength);
        LargeArrays.releaseArray(previous);
    }

    /** Ends the use of the entries. */
    void releaseArray() {
        LargeArrays.releaseArray(array);
        array = Bytes.EMPTY;
    }

    PairHasher getHasher() {
        return hasher;
    }

    KeyDictionary getKeys() {
        return keys;
    }

    byte[] getArray() {
        return array;
    }

    /** Returns the offset after the last entry. */
    int getLength() {
        return length;
    }

    int getEntryCount() {
        return entryCount;
    }

    DigestSummary getDigestSummary() {
        return new DigestSummary(entryCount, digest);
    }

    long getMinTimestamp() {
        return minTimestamp;
    }

    long getMaxTimestamp() {
        return maxTimestamp;
    }

    long getUsedBytes() {
        return length + keys.getUsedBytes();
    }

    long getTimestamp(int offset) {
        return getTimestamp(array, offset);
    }

    int getShape(int offset) {
        return getShape(array, offset);
    }

    int getKeyCode(int offset) {
        return getKeyCode(array, offset);
    }

    private static long readHeaderWord(byte[] entries, int offset) {
        return Parity.requireLong(Bytes.getLong(entries, offset));
    }

    static long getTimestamp(byte[] entries, int offset) {
        return readHeaderWord(entries, offset) >>> 16;
    }

    static int getShape(byte[] entries, int offset) {
        return (int) readHeaderWord(entries, offset) & 0xFFFF;
    }

    static int getKeyCode(byte[] entries, int offset) {
        return (int) readHeaderWord(entries, offset + 8);
    }

    static int getPrefix(byte[] entries, int offset) {
        return (int) (readHeaderWord(entries, offset + 8) >>> 32);
    }

    static int getEntryBytes(byte[] entries, int offset) {
        return HEADER_BYTES + Members.getLength(getShape(entries, offset));
    }

    static int getMemberOffset(int offset) {
        return offset + HEADER_BYTES;
    }

    int getNextOffset(int offset) {
        return offset + getEntryBytes(array, offset);
    }

    /** Throws unless the entry's key code and length are within this log. */
    void requireWellFormed(int offset) {
        if (getKeyCode(offset) < 0 || getKeyCode(offset) >= keys.getKeyCount() || getNextOffset(offset) > length) {
            throw new CorruptionException("the entry at offset " + offset + " of a windowed set's memory is malformed");
        }
    }

    long computeHash(int offset) {
        return computeHash(array, offset, keys, hasher);
    }

    static long computeHash(byte[] entries, int offset, KeyDictionary keys, PairHasher hasher) {
        return hasher.hashPair(
                keys.getHash(getKeyCode(entries, offset)), getShape(entries, offset), entries, offset + HEADER_BYTES);
    }

    static PackedPair getPair(byte[] entries, int offset, KeyDictionary keys) {
        int code = getKeyCode(entries, offset);
        return new PackedPair(getShape(entries, offset), entries, offset + HEADER_BYTES, () -> keys.copyKey(code));
    }

    boolean isSamePair(int offset, EntryLog other, int otherOffset) {
        int shape = getShape(offset);
        int code = getKeyCode(offset);
        return shape == other.getShape(otherOffset)
                && Bytes.areEqual(
                        Members.getLength(shape), array, offset + HEADER_BYTES, other.array, otherOffset + HEADER_BYTES)
                && other.keys.isKey(
                        other.getKeyCode(otherOffset), keys.getArray(), keys.getOffset(code), keys.getLength(code));
    }

    boolean isPair(int offset, PairBatch pairs, int index) {
        int prefix = getPrefix(array, offset);
        if (prefix != PairHasher.getPrefix(pairs.getHashes()[index])) {
            return false;
        }
        if (pairs.isMember(index, getShape(offset), array, offset + HEADER_BYTES)
                && keys.isKey(
                        getKeyCode(offset), pairs.getArray(), pairs.getKeyOffset(index), pairs.getKeyLength(index))) {
            return true;
        }
        // A damaged pair must not look like another one with the same prefix.
        if (!keys.isIntact(getKeyCode(offset), hasher) || PairHasher.getPrefix(computeHash(offset)) != prefix) {
            throw new CorruptionException(
                    "the entry at offset " + offset + " of a windowed set's memory does not match its hash");
        }
        return false;
    }
}
