package dev.attest.runtime;

/** Delays for repeated failures: none after an isolated one, then doubling up to a limit. */
public final class Backoff {
    private static final int RESET_FACTOR = 10;

    private final long initialMs;
    private final long maximumMs;
    private long nextDelayMs;
    private long resetAtMs = Long.MIN_VALUE;

    public Backoff(long initialMs, long maximumMs) {
        this.initialMs = initialMs;
        this.maximumMs = maximumMs;
    }

    /** Returns the delay before the next attempt. */
    public long recordFailure(long nowMs) {
        long delayMs = nowMs >= resetAtMs ? 0 : nextDelayMs;
        nextDelayMs = Math.min(maximumMs, Math.max(initialMs, 2 * delayMs));
        resetAtMs = nowMs + RESET_FACTOR * maximumMs;
        return delayMs;
    }

    /** Records a failure only if it needs no delay, and returns whether it did. */
    public boolean recordIfIsolated(long nowMs) {
        return nowMs >= resetAtMs && recordFailure(nowMs) == 0;
    }
}
