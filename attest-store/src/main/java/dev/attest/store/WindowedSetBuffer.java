package dev.attest.store;

/** A windowed set seen through the write buffer. Arrays passed in must not be modified afterwards. */
public interface WindowedSetBuffer extends WindowedSetReader {
    /**
     * Announces a {@link #contains} call, so that a batch of them is probed together. Calls normally follow in the
     * announced order, with some skipped. A hint never changes an answer.
     */
    void prefetch(byte[] key, byte[] member);

    /** Adds the pair. {@code stampSeconds} is at most the stream time of the commit, and can be older for an import. */
    void add(byte[] key, byte[] member, long stampSeconds);
}
