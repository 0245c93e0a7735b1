package dev.attest.log.transaction;

import dev.attest.log.TransactionWriter.Timings;

/**
 * Estimates how long the markers of one transactional ID wait at their coordinator, which sends a broker the markers of one
 * transaction at a time ({@code journal/marker-queues.md}).
 */
final class MarkerQueueEstimator {
    /** One outage must not count as a queue. */
    static final long MAX_SAMPLE_MS = 250;

    /** Covers the interval at which a producer asks whether its transaction is complete. */
    private static final long TOLERANCE_MS = 15;

    /** Sessions that react faster to the same queue make it oscillate. */
    private static final double SMOOTHING_FACTOR = 0.125;

    private double averageMs;
    private volatile long queueDelayMs;
    private long marginMs = TOLERANCE_MS;

    /** Returns the smoothed delay, which is negative if markers replicate faster than batches. Thread-safe. */
    long getQueueDelayMs() {
        return queueDelayMs;
    }

    /**
     * Returns the time from {@code commit} to the first attempt to begin again. A later one would hide a shrinking queue. A margin
     * avoids refused attempts, but takes at most half of the time in which the producer is unused.
     *
     * @param idleMs how long the producer was ready before {@code commit}
     */
    long computeBeginDelayMs(Timings commit, long idleMs) {
        marginMs = Math.min(TOLERANCE_MS, (marginMs + idleMs) / 2);
        return commit.produceMs() + marginMs + Math.max(0, queueDelayMs / 2);
    }

    /** Notes that the next transaction began {@code elapsedMs} after {@code commit}. */
    void recordBegin(Timings commit, long elapsedMs) {
        // The markers replicate like the batches. The completion and the next begin replicate like the commit.
        long expectedMs = commit.produceMs() + 2 * commit.endTransactionMs() + TOLERANCE_MS;
        addSample(Math.max(-MAX_SAMPLE_MS, Math.min(MAX_SAMPLE_MS, elapsedMs - expectedMs)));
    }

    /** Notes a commit whose successor does not begin early, so that its markers are not observed. */
    void recordUnobservedCommit() {
        addSample(0);
    }

    private void addSample(long sampleMs) {
        averageMs += SMOOTHING_FACTOR * (sampleMs - averageMs);
        queueDelayMs = Math.round(averageMs);
    }
}
