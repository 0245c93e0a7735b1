package dev.attest.log.kafka.fetch;

/**
 * Spaces the fetches to one broker while they return little. The cost of a fetch hardly depends on its size, and
 * records that arrive long before the next commit gain nothing.
 */
final class PollPacer {
    private static final int MAX_INTERVAL_COUNT = 4;

    private final int intervalMs;
    private final int minBytes;
    private long smallResponseMs = Long.MIN_VALUE / 2;
    /** The longest recent response time. */
    private long latencyMs;

    PollPacer(int intervalMs, int minBytes) {
        this.intervalMs = intervalMs;
        this.minBytes = minBytes;
    }

    void recordResponse(long fetchedBytes, long responseLatencyMs, long nowMs) {
        smallResponseMs = fetchedBytes > 0 && fetchedBytes < minBytes ? nowMs : Long.MIN_VALUE / 2;
        latencyMs = Math.max(latencyMs * 3 / 4, Math.min(responseLatencyMs, (long) MAX_INTERVAL_COUNT * intervalMs));
    }

    /** Returns the time to wait for the next fetch, given that the caller needs no record before {@code neededAtMs}. */
    long computeDelayMs(long neededAtMs, long nowMs) {
        long fetchAtMs = Math.max(smallResponseMs + intervalMs, neededAtMs - intervalMs - latencyMs);
        if (fetchAtMs > neededAtMs - intervalMs / 2) {
            // These records would come too late, and the caller is about to name its next deadline.
            fetchAtMs = Math.max(fetchAtMs, neededAtMs + intervalMs);
        }
        fetchAtMs = Math.min(fetchAtMs, smallResponseMs + (long) MAX_INTERVAL_COUNT * intervalMs);
        // A fetch that is nearly due saves a wakeup by going now. The wall clock can also be set back.
        return fetchAtMs - nowMs <= intervalMs / 4 || nowMs < smallResponseMs ? 0 : fetchAtMs - nowMs;
    }
}
