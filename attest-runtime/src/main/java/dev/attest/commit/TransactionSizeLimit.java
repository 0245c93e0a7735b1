package dev.attest.commit;

/**
 * The staged bytes at which a thread stops processing. It shrinks while Kafka cannot take transactions of that size in
 * time, under a quota or on a slow network, and grows back otherwise ({@code journal/quotas.md}).
 */
final class TransactionSizeLimit {
    static final long MIN_BYTES = 16 << 10;

    /** Heartbeats can share the quota and its delays, so this is well below a failure timeout. */
    static final long TARGET_THROTTLE_MS = 250;

    /** Lets sweeps end under a light load: 512 KiB per transaction at the default limit. */
    private static final int MIN_SWEEP_DIVISOR = 32;

    /** About the size of a commit record without changes. */
    private static final int COMMIT_OVERHEAD_BYTES = 256;

    private final long maxBytes;
    private long limitBytes;

    TransactionSizeLimit(long maxBytes) {
        this.maxBytes = maxBytes;
        limitBytes = maxBytes;
    }

    long getLimitBytes() {
        return limitBytes;
    }

    /** Returns what sweeps may add to a transaction. At twice its new bytes, they overtake appended keys. */
    long computeSweepBytes(long stagedBytes, int taskCount) {
        return 2 * (stagedBytes + (long) COMMIT_OVERHEAD_BYTES * taskCount) + limitBytes / MIN_SWEEP_DIVISOR;
    }

    /** {@code throttleMs} is the delay that the brokers demanded for the transaction's {@code stagedBytes}. */
    void recordTransaction(long stagedBytes, long throttleMs, boolean isCommitted) {
        long nextBytes = limitBytes;
        if (throttleMs > TARGET_THROTTLE_MS) {
            nextBytes = Math.min(limitBytes, stagedBytes * TARGET_THROTTLE_MS / throttleMs);
        } else if (isCommitted) {
            // A quota permits a burst after an idle time, so doubling would overshoot it by seconds.
            nextBytes = limitBytes + limitBytes / 8;
        } else if (stagedBytes >= limitBytes / 2) {
            nextBytes = Math.min(limitBytes, stagedBytes) / 2;
        }
        limitBytes = Math.min(maxBytes, Math.max(MIN_BYTES, nextBytes));
    }
}
