package dev.attest.placement;

/** The gaps between one worker's recent heartbeats, which {@code heartbeat.interval.ms} or a producer quota lengthens. */
final class HeartbeatGaps {
    static final long MIN_TIMEOUT_MS = 1_200;
    private static final long MAX_TIMEOUT_MS = 20_000;

    private long lastUptimeMs = -1;
    private long longestMs;
    private long secondLongestMs;

    void addHeartbeat(long uptimeMs) {
        long gapMs = lastUptimeMs < 0 ? 0 : uptimeMs - lastUptimeMs;
        lastUptimeMs = Math.max(lastUptimeMs, uptimeMs);
        secondLongestMs = Math.max(secondLongestMs, Math.min(longestMs, gapMs));
        longestMs = Math.max(longestMs, gapMs);
    }

    /** Returns the wait for the next heartbeat before the worker is shown as down. A single pause does not extend it. */
    long getTimeoutMs() {
        return Math.max(MIN_TIMEOUT_MS, Math.min(MAX_TIMEOUT_MS, 3 * secondLongestMs));
    }
}
