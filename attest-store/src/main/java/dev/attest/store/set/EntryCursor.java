package dev.attest.store.set;

import dev.attest.store.CorruptionException;

/**
 * Reads entries in ascending order of their hash prefix. Every hash is computed from the bytes read, and the end is reached
 * only if the count and digest are the expected ones. The fields describe the current entry.
 */
abstract class EntryCursor {
    /** The key code of an entry whose key is at {@link #inlineKeyOffset} in {@link #array}. */
    static final int INLINE_KEY = -1;

    final KeyDictionary keys;
    final byte[] array;
    long hash;
    long stamp;
    int shape;
    int memberOffset;
    int keyCode;
    int inlineKeyOffset;
    int inlineKeyLength;
    long inlineKeyHash;

    private final Tally expected;
    private final String subject;
    private long entryCount;
    private long digest;

    EntryCursor(KeyDictionary keys, byte[] array, Tally expected, String subject) {
        this.keys = keys;
        this.array = array;
        this.expected = expected;
        this.subject = subject;
    }

    /** Moves to the next entry, and returns false at the end. */
    final boolean advance() {
        int previousPrefix = PairHasher.getPrefix(hash);
        if (!readEntry()) {
            new Tally(entryCount, digest).verifyEquals(expected, subject);
            return false;
        }
        if (PairHasher.getPrefix(hash) < previousPrefix) {
            throw new CorruptionException("entry " + entryCount + " of " + subject + " is out of hash order");
        }
        entryCount++;
        digest += PairHasher.getDigestTerm(hash, stamp);
        return true;
    }

    final byte[] getKeyArray() {
        return keyCode == INLINE_KEY ? array : keys.getArray();
    }

    final int getKeyOffset() {
        return keyCode == INLINE_KEY ? inlineKeyOffset : keys.getOffset(keyCode);
    }

    final int getKeyLength() {
        return keyCode == INLINE_KEY ? inlineKeyLength : keys.getLength(keyCode);
    }

    final long getKeyHash() {
        return keyCode == INLINE_KEY ? inlineKeyHash : keys.getHash(keyCode);
    }

    /** Sets the fields to the next entry, or returns false. */
    abstract boolean readEntry();
}
