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

    /** Selects periodic fetches for the next commits. */
    void suspendDeferral() {
        averageDelayMs = Math.max(averageDelayMs, SUSPENDED_DELAY_MS);
    }

    boolean permitsDeferral() {
        return averageDelayMs <= MAX_DELAY_MS && intervalMs > 0 && intervalMs <= MAX_INTERVAL_MS;
    }
}
