package dev.attest.log.transaction;

import java.util.concurrent.TimeUnit;

/** A delay that grows from {@code retry.backoff.ms} to {@code retry.backoff.max.ms}. */
final class RetryTimer {
    private final long initialDelayMs;
    private final long maxDelayMs;
    private long delayMs;
    private final EventLoop loop;
    private long deadlineNanos;

    RetryTimer(EventLoop loop, ProducerSettings settings) {
        this.loop = loop;
        initialDelayMs = Math.max(1, settings.retryBackoffMs());
        maxDelayMs = settings.maxRetryBackoffMs();
        reset();
    }

    void reset() {
        delayMs = 0;
        deadlineNanos = loop.getNowNanos();
    }

    void backOff() {
        startDelay(Math.max(initialDelayMs, 2 * delayMs));
    }

    /** For a routine wait that has lasted {@code elapsedMs}, whose end a doubled delay would overshoot by up to its whole length. */
    void backOffSlowly(long elapsedMs) {
        startDelay(Math.max(Math.min(initialDelayMs, elapsedMs), delayMs + 1 + delayMs / 4));
    }

    private void startDelay(long requestedMs) {
        delayMs = Math.min(maxDelayMs, requestedMs);
        deadlineNanos = loop.getNowNanos() + TimeUnit.MILLISECONDS.toNanos(delayMs);
    }

    long getRemainingMs() {
        return Math.max(0, TimeUnit.NANOSECONDS.toMillis(deadlineNanos - loop.getNowNanos()));
    }
}
