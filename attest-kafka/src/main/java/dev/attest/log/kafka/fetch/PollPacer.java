package dev.attest.log.kafka.fetch;

/** Spaces the fetches to one broker while they return little: the cost of a fetch hardly depends on its size. */
final class PollPacer {
    private final int minBytes;
    private int intervalMs;
    private long fetchAtMs;

    PollPacer(int intervalMs, int minBytes) {
        this.intervalMs = intervalMs;
        this.minBytes = minBytes;
    }

    void setIntervalMs(int intervalMs) {
        this.intervalMs = intervalMs;
    }

    void recordResponse(long fetchedBytes, long sentMs) {
        fetchAtMs = fetchedBytes > 0 && fetchedBytes < minBytes ? sentMs + intervalMs : 0;
    }

    void startInterval(long nowMs) {
        fetchAtMs = nowMs + intervalMs;
    }

    long computeDelayMs(long nowMs) {
        long delayMs = fetchAtMs - nowMs;
        // A fetch that is nearly due saves a wakeup by going now. The wall clock can also be set back.
        return delayMs <= intervalMs / 4 || delayMs > intervalMs ? 0 : delayMs;
    }
}
