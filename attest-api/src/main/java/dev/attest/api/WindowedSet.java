package dev.attest.api;

/**
 * One task's share of a set of (key, member) pairs that expire, such as the IDs seen for each customer. A pair is
 * present while {@code floor(streamTimeMs / 1000) - floor(timestampMs / 1000) <= windowSeconds}. A serialized pair has at
 * most 4,000 bytes. Byte arrays that are passed in must not be modified afterwards.
 */
public interface WindowedSet<K, M> {
    /** Returns whether the pair is present at the current stream time. */
    boolean contains(K key, M member);

    /** Adds an absent pair, stamped with the stream time, and returns true. A present pair keeps its timestamp. */
    boolean add(K key, M member);

    /**
     * Adds an absent pair that was first seen at {@code timestampMs}, or at the stream time if that is earlier. Returns
     * false if the pair is present or the timestamp has expired, also under a former, shorter window.
     */
    boolean add(K key, M member, long timestampMs);

    /**
     * Like {@link #add(Object, Object, long)}, but keeps a timestamp that is later than the stream time, as one from a
     * backup can be. A pair with an earlier timestamp counts as absent.
     *
     * @throws IllegalArgumentException if {@code timestampMs} is 2^46 seconds or more, as a time in nanoseconds is
     */
    default boolean restorePair(K key, M member, long timestampMs) {
        return add(key, member, timestampMs);
    }

    /** Announces a lookup, so that the lookups of many records are done together. It never changes an answer. */
    void prefetch(K key, M member);
}
