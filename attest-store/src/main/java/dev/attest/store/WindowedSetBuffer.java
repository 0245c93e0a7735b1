package dev.attest.store;

import java.util.Iterator;

/** A windowed set seen through the write buffer. Arrays passed in must not be modified afterwards. */
public interface WindowedSetBuffer extends WindowedSetReader {
    /**
     * Announces a {@link #contains} call, so that a batch of them is probed together. Calls normally follow in the
     * announced order, with some skipped. A hint never changes an answer.
     */
    void prefetch(byte[] key, byte[] member);

    /**
     * Adds an entry, which is stored until {@code timestampSeconds} expires, also if the pair has another one. The timestamp can be
     * before or after the stream time.
     */
    void add(byte[] key, byte[] member, long timestampSeconds);

    /**
     * Returns at least the keys of the entries that are committed now, in any order and with repetitions. Keys of expired
     * entries are optional. Commits and maintenance may take place between calls of {@code next}.
     */
    Iterator<byte[]> iterateKeys();

    /** Returns the lowest timestamp that a pair can have. It never decreases, so it can be inside a window that has grown. */
    long getExpiryFloorSeconds();

    /** Returns whether the set has never had a pair, and would keep one of any timestamp. */
    default boolean isUnused() {
        return false;
    }
}
