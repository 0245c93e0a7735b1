package dev.attest.store;

import java.util.Iterator;

/** A windowed set seen through the write buffer. It keeps no array that is passed in. */
public interface WindowedSetBuffer extends WindowedSetReader {
    /**
     * Announces a {@link #contains} call, so that a batch of them is probed together. Calls normally follow in the
     * announced order, with some skipped. A hint never changes an answer.
     */
    void prefetch(byte[] key, int keyStart, int keyLength, byte[] member, int memberStart, int memberLength);

    default void prefetch(byte[] key, byte[] member) {
        prefetch(key, 0, key.length, member, 0, member.length);
    }

    /** Like {@link #contains(byte[], byte[], long)}, for ranges. */
    boolean contains(
            byte[] key,
            int keyStart,
            int keyLength,
            byte[] member,
            int memberStart,
            int memberLength,
            long streamTimeSeconds);

    @Override
    default boolean contains(byte[] key, byte[] member, long streamTimeSeconds) {
        return contains(key, 0, key.length, member, 0, member.length, streamTimeSeconds);
    }

    /**
     * Adds an entry, which is stored until {@code timestampSeconds} expires, also if the pair has another one. The timestamp can be
     * before or after the stream time.
     */
    void add(
            byte[] key,
            int keyStart,
            int keyLength,
            byte[] member,
            int memberStart,
            int memberLength,
            long timestampSeconds);

    default void add(byte[] key, byte[] member, long timestampSeconds) {
        add(key, 0, key.length, member, 0, member.length, timestampSeconds);
    }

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
