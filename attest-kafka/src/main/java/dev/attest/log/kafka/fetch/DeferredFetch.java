package dev.attest.log.kafka.fetch;

import java.util.List;

/**
 * One broker's fetches at the end of a deferral. The commit that follows does not wait for a broker that is much slower than another,
 * whose input joins the next commit instead ({@code journal/slow-broker.md}).
 */
final class DeferredFetch {
    private static final int MAX_LATENCY_RATIO = 3;
    private static final long LATENCY_MARGIN_MS = 25;
    private static final double SMOOTHING_FACTOR = 0.125;

    /** One outage must not count as slowness. */
    private static final long MAX_SAMPLE_MS = 200;

    /** A broker without a response for this long may lead none of the partitions any more. */
    private static final long MAX_SAMPLE_AGE_MS = 5_000;

    private boolean isPending;
    private long requestMs;
    private long responseMs = Long.MIN_VALUE;
    private double latencyMs;

    void recordRequest(long nowMs) {
        requestMs = isPending ? requestMs : nowMs;
        isPending = true;
    }

    void recordResponse(long nowMs) {
        if (isPending) {
            latencyMs += SMOOTHING_FACTOR * (Math.min(MAX_SAMPLE_MS, nowMs - requestMs) - latencyMs);
            responseMs = nowMs;
            isPending = false;
        }
    }

    /** Returns whether a response is pending that the commit should wait for. */
    static boolean isAnyAwaited(List<DeferredFetch> fetches, long nowMs) {
        double limitMs = Double.POSITIVE_INFINITY;
        for (DeferredFetch fetch : fetches) {
            if (fetch.responseMs > nowMs - MAX_SAMPLE_AGE_MS) {
                limitMs = Math.min(limitMs, MAX_LATENCY_RATIO * fetch.latencyMs + LATENCY_MARGIN_MS);
            }
        }
        for (DeferredFetch fetch : fetches) {
            // A request that is older than any sample belongs to an earlier deferral.
            double expectedMs =
                    nowMs - fetch.requestMs > MAX_SAMPLE_MS && fetches.size() > 1 ? MAX_SAMPLE_MS : fetch.latencyMs;
            if (fetch.isPending && expectedMs <= limitMs) {
                return true;
            }
        }
        return false;
    }
}
