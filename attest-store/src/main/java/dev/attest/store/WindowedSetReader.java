package dev.attest.store;

/** Reads a set of (key, member) pairs that expire. Keys repeat; members, such as IDs, mostly do not. */
public interface WindowedSetReader {
    /** The largest sum of the lengths of a key and a member. */
    int MAX_PAIR_BYTES = 4000;

    /** The largest timestamp of a pair. */
    long MAX_TIMESTAMP_SECONDS = (1L << 46) - 1;

    /**
     * Returns whether the pair has a timestamp of at least {@code streamTimeSeconds - windowSeconds}, and did not expire
     * under an earlier, shorter window.
     */
    boolean contains(byte[] key, byte[] member, long streamTimeSeconds);
}
