package dev.attest.log.transaction;

import java.util.function.LongSupplier;

/**
 * What the brokers' quotas demand of one session's producers, which share them. A broker accepts the request that exceeds a quota, and then ignores
 * the connection for as long as the excess requires. Thread-safe.
 */
public final class ProducerThrottle {
    /** One large request would be throttled for minutes, and so would the heartbeats that share its quota. */
    private static final long MIN_REQUEST_LIMIT_BYTES = 1 << 20;

    private final LongSupplier clockMs;
    private volatile long endMs;
    private volatile long totalMs;
    private long requestLimitBytes = MIN_REQUEST_LIMIT_BYTES;

    /** {@code clockMs} is monotonic. */
    public ProducerThrottle(LongSupplier clockMs) {
        this.clockMs = clockMs;
        endMs = clockMs.getAsLong();
    }

    synchronized void recordResponse(long requestBytes, int throttleMs) {
        if (throttleMs <= 0) {
            requestLimitBytes = Math.max(requestLimitBytes, 4 * requestBytes);
            return;
        }
        requestLimitBytes = Math.max(MIN_REQUEST_LIMIT_BYTES, requestBytes / 2);
        long nowMs = clockMs.getAsLong();
        long newEndMs = Math.max(endMs, nowMs + throttleMs);
        totalMs += newEndMs - Math.max(endMs, nowMs);
        endMs = newEndMs;
    }

    synchronized long getRequestLimitBytes() {
        return requestLimitBytes;
    }

    /** Returns the time until no broker throttles the producer. */
    public long getRemainingMs() {
        return Math.max(0, endMs - clockMs.getAsLong());
    }

    /** Includes the remaining time. */
    long getTotalMs() {
        return totalMs;
    }
}
