package dev.attest.transfer;

/** Spaces out bytes to an average rate. The caller supplies the time and does the waiting. Thread-safe. */
final class RateLimiter {
    private static final long MAX_BURST_MS = 20;

    private final long bytesPerSecond;
    private double availableAtMs = Long.MIN_VALUE;

    RateLimiter(long bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    /** Reserves {@code byteCount}, and returns the delay after which all earlier reservations fit the rate. */
    synchronized long reserveBytes(int byteCount, long nowMs) {
        double startMs = Math.max(availableAtMs, (double) (nowMs - MAX_BURST_MS));
        availableAtMs = startMs + 1000.0 * byteCount / bytesPerSecond;
        return Math.max(0, (long) startMs - nowMs);
    }
}
