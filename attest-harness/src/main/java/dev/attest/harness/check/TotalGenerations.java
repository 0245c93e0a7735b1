package dev.attest.harness.check;

import org.jspecify.annotations.Nullable;

/** Says where a merchant's totals start again from zero: at a start position, and at each erasure. */
public interface TotalGenerations {
    /** For an application that has read all its input, and has erased nothing. */
    TotalGenerations NONE = (partition, offset, merchant) -> 0;

    /** The generation of a record that the application has not read. */
    int UNREAD = Integer.MIN_VALUE;

    /** The generation of a record before the lookback, whose ID counts only if its timestamp is plausible. */
    int EXTENSION = UNREAD + 1;

    /** Returns a number that is equal for the payments that share a total. Only generation 0 has opening totals. */
    int getGeneration(int partition, long offset, byte @Nullable [] merchant);
}
