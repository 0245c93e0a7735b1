package dev.attest.store.set;

import dev.attest.store.CorruptionException;

/**
 * Reads entries in ascending order of their hash prefix. Every hash is computed from the bytes read, and the end is reached
 * only if the count and digest are the expected ones. Entries are decoded and hashed a chunk at a time, which takes that
 * work out of a merge's chain of dependent steps.
 */
abstract class EntryCursor {
    /** The key code of an entry whose member is followed by the length and bytes of its key. */
    static final int INLINE_KEY = -1;

    static final int CHUNK_SIZE = 256;

    final KeyDictionary keys;
    final byte[] array;

    private final PairHasher hasher;
    private final Tally expected;
    private final String subject;
    private final long[] hashes = new long[CHUNK_SIZE];
    private final long[] stamps = new long[CHUNK_SIZE];
    private final int[] shapes = new int[CHUNK_SIZE];
    private final int[] memberOffsets = new int[CHUNK_SIZE];
    private final int[] keyCodes = new int[CHUNK_SIZE];
    private int index;
    private int chunkSize;
    private int lastPrefix;
    private Tally actual = Tally.ZERO;

    EntryCursor(KeyDictionary keys, byte[] array, PairHasher hasher, Tally expected, String subject) {
        this.keys = keys;
        this.array = array;
        this.hasher = hasher;
        this.expected = expected;
        this.subject = subject;
    }

    /** Moves to the next entry, and returns false at the end. */
    final boolean advance() {
        return ++index < chunkSize || startChunk();
    }

    final long getHash() {
        return hashes[index];
    }

    final long getStamp() {
        return stamps[index];
    }

    final int getShape() {
        return shapes[index];
    }

    /** Returns an index in {@link #array}. */
    final int getMemberOffset() {
        return memberOffsets[index];
    }

    final int getKeyCode() {
        return keyCodes[index];
    }

    final byte[] getKeyArray() {
        return getKeyCode() == INLINE_KEY ? array : keys.getArray();
    }

    final int getKeyOffset() {
        return getKeyCode() == INLINE_KEY
                ? getMemberEnd() + EntryFormat.getLengthBytes(getKeyLength())
                : keys.getOffset(getKeyCode());
    }

    final int getKeyLength() {
        return getKeyCode() == INLINE_KEY ? EntryFormat.readLength(array, getMemberEnd()) : keys.getLength(getKeyCode());
    }

    final long getKeyHash() {
        return getKeyCode() == INLINE_KEY
                ? hasher.hashKey(array, getKeyOffset(), getKeyLength())
                : keys.getHash(getKeyCode());
    }

    /** Calls {@link #setEntry} for up to {@link #CHUNK_SIZE} next entries and returns their number, or 0 at the end. */
    abstract int readChunk();

    final void setEntry(int position, long stamp, int shape, int memberOffset, int keyCode) {
        stamps[position] = stamp;
        shapes[position] = shape;
        memberOffsets[position] = memberOffset;
        keyCodes[position] = keyCode;
    }

    private int getMemberEnd() {
        return getMemberOffset() + Members.getLength(getShape());
    }

    private boolean startChunk() {
        chunkSize = readChunk();
        if (chunkSize == 0) {
            actual.verifyEquals(expected, subject);
            return false;
        }
        for (index = 0; index < chunkSize; index++) {
            hashes[index] = hasher.hashPair(getKeyHash(), getShape(), array, getMemberOffset());
        }
        index = 0;
        verifyChunk();
        return true;
    }

    private void verifyChunk() {
        long digest = 0;
        for (int position = 0; position < chunkSize; position++) {
            int prefix = PairHasher.getPrefix(hashes[position]);
            if (prefix < lastPrefix) {
                throw new CorruptionException(subject + " is out of hash order");
            }
            lastPrefix = prefix;
            digest += PairHasher.getDigestTerm(hashes[position], stamps[position]);
        }
        actual = actual.plus(new Tally(chunkSize, digest));
    }
}
