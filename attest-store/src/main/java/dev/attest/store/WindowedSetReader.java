package dev.attest.store;

/** Reads a set of (key, member) pairs that expire. Keys repeat; members, such as IDs, mostly do not. */
public interface WindowedSetReader {
    /** The largest sum of the lengths of a key and a member. */
    int MAX_PAIR_BYTES = 4000;

    /**
     * Returns whether the pair has a timestamp of at least {@code streamTimeSeconds - windowSeconds}, and did not expire
     * under an earlier, shorter window.
     */
    boolean contains(byte[] key, byte[] member, long streamTimeSeconds);
}
