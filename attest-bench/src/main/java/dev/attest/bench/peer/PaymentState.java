package dev.attest.bench.peer;

import org.jspecify.annotations.Nullable;

/** The state that a peer keeps for one input partition. All times are stream time in epoch seconds. */
public interface PaymentState {
    /** Returns the value of {@code key} in the totals store, or null. */
    byte @Nullable [] getTotal(byte[] key);

    void putTotal(byte[] key, byte[] value);

    /** Returns the timestamp of {@code key}, or {@link Long#MIN_VALUE} if it is absent. It may be outside the window. */
    long getTimestamp(byte[] key);

    void putTimestamp(byte[] key, long timestampSeconds, long nowSeconds);
}
