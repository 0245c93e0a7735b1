package dev.attest.log.kafka.protocol;

/** Measures a wait for a broker, without the time in which the process was paused or the client did not poll. */
final class WaitTimer {
    /** A waiting client polls every {@link MetadataRefresher#RETRY_INTERVAL_MS}. */
    private static final long MAX_STEP_MS = 250;

    private long waitMs;
    private long updatedMs;

    /** Starts a wait that has lasted {@code initialWaitMs} at {@code startMs}, which can lie in the future. */
    void start(long startMs, long initialWaitMs) {
        updatedMs = startMs;
        waitMs = initialWaitMs;
    }

    /** Returns the wait up to {@code nowMs}, or 0 before its start. */
    long measureWaitMs(long nowMs) {
        if (nowMs < updatedMs) {
            return 0;
        }
        waitMs += Math.min(MAX_STEP_MS, nowMs - updatedMs);
        updatedMs = nowMs;
        return waitMs;
    }
}
