package dev.attest.membership;

import dev.attest.runtime.Loop;
import dev.attest.runtime.WorkerSettings;

/**
 * The failure timeout that a worker asks its watchers to apply. It exceeds the configured one while the worker compiles
 * its code, and by one ping interval for each point that suspicions and wrong verdicts add to a {@link FailureScore}.
 */
final class AdaptiveTimeout {
    /** Pings start to count after this time with a claim and without a pause. */
    private static final long MIN_AGE_MS = 5_000;

    /** The age, from the first claim, up to which the timeout has one more interval. */
    private static final long EXTENDED_AGE_MS = 60_000;

    private static final long HALF_LIFE_MS = 120_000;

    private final WorkerSettings settings;
    private final FailureScore score = new FailureScore(HALF_LIFE_MS, 0);
    private long firstClaimMs = Long.MAX_VALUE;
    private long watchedFromMs = Long.MAX_VALUE;
    private long lastFailureMs = Long.MIN_VALUE / 2;

    AdaptiveTimeout(WorkerSettings settings) {
        this.settings = settings;
    }

    boolean hasClaimed() {
        return firstClaimMs != Long.MAX_VALUE;
    }

    void recordFirstClaim(long nowMs) {
        firstClaimMs = nowMs;
        watchedFromMs = nowMs + MIN_AGE_MS;
    }

    /** Notes a pause or an isolation. One that no timeout would have covered makes the reports about it right. */
    void recordInterruption(long durationMs, long nowMs) {
        lastFailureMs = durationMs >= settings.getHeartbeatTimeoutMs() ? nowMs : lastFailureMs;
        if (hasClaimed()
                && nowMs < watchedFromMs
                && durationMs >= Loop.MAX_DELAY_MS + settings.failureTimeoutMs() / 2) {
            watchedFromMs = Math.min(nowMs + MIN_AGE_MS, firstClaimMs + EXTENDED_AGE_MS);
        }
    }

    void recordReport(FailureScore.Failure failure, long nowMs) {
        if (nowMs - lastFailureMs > settings.progressTimeoutMs()) {
            score.addFailure(failure, 0, nowMs);
        }
    }

    /** Returns 0 while only heartbeats should decide. */
    long getTimeoutMs(long nowMs) {
        if (nowMs < watchedFromMs) {
            return 0;
        }
        long intervalCount = Math.round(score.getPoints(nowMs)) + (nowMs - firstClaimMs < EXTENDED_AGE_MS ? 1 : 0);
        return settings.failureTimeoutMs() + intervalCount * settings.getPingIntervalMs();
    }
}
