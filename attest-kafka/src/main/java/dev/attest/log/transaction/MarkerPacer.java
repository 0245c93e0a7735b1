package dev.attest.log.transaction;

import dev.attest.log.TransactionWriter.Timings;

/**
 * Congestion control for one transactional ID. A coordinator sends a broker the markers of one transaction at a time,
 * so more frequent commits can only lengthen that queue, in which every result and every fence waits ({@code
 * journal/marker-queues.md}).
 */
final class MarkerPacer {
    static final long MAX_PAUSE_MS = 500;

    /** Covers the interval at which a producer asks whether its transaction is complete. */
    private static final long TOLERANCE_MS = 15;

    /** One outage must not pace the next several seconds. */
    private static final long MAX_SAMPLE_MS = 250;

    private static final double SMOOTHING_FACTOR = 0.25;
    private static final int PAUSE_PER_QUEUE_DELAY = 3;

    private double queueDelayMs;
    private long marginMs = TOLERANCE_MS;

    /**
     * Returns the time from {@code commit} to the first attempt to begin again. A later one would hide a shrinking queue. A margin
     * avoids refused attempts, but takes at most half of the time in which the producer is unused.
     *
     * @param idleMs how long the producer was ready before {@code commit}
     */
    long computeBeginDelayMs(Timings commit, long idleMs) {
        marginMs = Math.min(TOLERANCE_MS, (marginMs + idleMs) / 2);
        return commit.produceMs() + marginMs + Math.max(0, Math.round(queueDelayMs / 2));
    }

    /** Notes that the next transaction began {@code elapsedMs} after {@code commit}, and returns the pause before its use. */
    long computePauseMs(Timings commit, long elapsedMs) {
        // The markers replicate like the batches. The completion and the next begin replicate like the commit.
        long expectedMs = commit.produceMs() + 2 * commit.endTransactionMs() + TOLERANCE_MS;
        long sampleMs = Math.max(-MAX_SAMPLE_MS, Math.min(MAX_SAMPLE_MS, elapsedMs - expectedMs));
        queueDelayMs += SMOOTHING_FACTOR * (sampleMs - queueDelayMs);
        return Math.max(0, Math.min(MAX_PAUSE_MS, Math.round(PAUSE_PER_QUEUE_DELAY * queueDelayMs)));
    }
}
