package dev.attest.task;

/**
 * How long a step of an acquisition may take before the task is claimed again. After a failed attempt it is twice that
 * attempt's duration, because on saturated brokers a fixed timeout would end every attempt (journal/saturation.md).
 */
final class AcquisitionTimeout {
    private static final int MAX_FACTOR = 4;

    private final long minTimeoutMs;
    private long startMs;
    private long failedDurationMs;

    AcquisitionTimeout(long minTimeoutMs) {
        this.minTimeoutMs = minTimeoutMs;
    }

    /** Returns the timeout of the attempt that starts at {@code nowMs}. */
    long startAttempt(long nowMs) {
        long timeoutMs = Math.max(minTimeoutMs, Math.min(MAX_FACTOR * minTimeoutMs, 2 * failedDurationMs));
        startMs = nowMs;
        failedDurationMs = 0;
        return timeoutMs;
    }

    void recordFailure(long nowMs) {
        failedDurationMs = nowMs - startMs;
    }
}
