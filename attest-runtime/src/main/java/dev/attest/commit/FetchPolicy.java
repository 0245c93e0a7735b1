package dev.attest.commit;

/**
 * Decides whether a thread fetches its input once per commit. That saves requests and gives the commit newer records,
 * but delays it by the processing time, so a busy thread fetches periodically ({@code journal/steady-cpu.md}).
 */
final class FetchPolicy {
    /** Periodic fetches delay a record by up to as much, and each costs a millisecond of CPU time. */
    private static final long MAX_DELAY_MS = 25;

    /** The average falls from here to the limit in about ten commits. */
    private static final double SUSPENDED_DELAY_MS = 80;

    private static final double SMOOTHING_FACTOR = 0.125;

    /** Inputs are merged with each other as they arrive. */
    private static final long MAX_INTERVAL_MS = 250;

    /** Periodic fetches are this fraction of a pending commit's age apart. Their records wait for its end anyway. */
    private static final double FETCH_INTERVAL_FRACTION = 0.25;

    /** The interval of deferred fetches with the default commit interval. */
    private static final int MAX_FETCH_INTERVAL_MS = 100;

    private final long intervalMs;
    private double averageDelayMs = SUSPENDED_DELAY_MS;

    FetchPolicy(long intervalMs) {
        this.intervalMs = intervalMs;
    }

    /** {@code processingMs} leaves out the brokers' response time, because periodic fetches wait for it too. */
    void recordCycle(long periodMs, long processingMs) {
        double delayMs = (double) processingMs * intervalMs / Math.max(Math.max(1, intervalMs), periodMs);
        averageDelayMs += SMOOTHING_FACTOR * (delayMs - averageDelayMs);
    }

    /** Returns the shortest useful interval of periodic fetches while a commit has been pending for {@code pendingMs}. */
    static int computeFetchIntervalMs(long pendingMs) {
        return (int) Math.min(MAX_FETCH_INTERVAL_MS, FETCH_INTERVAL_FRACTION * pendingMs);
    }

    /** Selects periodic fetches for the next commits. */
    void suspendDeferral() {
        averageDelayMs = Math.max(averageDelayMs, SUSPENDED_DELAY_MS);
    }

    boolean permitsDeferral() {
        return averageDelayMs <= MAX_DELAY_MS && intervalMs > 0 && intervalMs <= MAX_INTERVAL_MS;
    }
}
