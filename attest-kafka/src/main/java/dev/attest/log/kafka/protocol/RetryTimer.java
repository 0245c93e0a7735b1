package dev.attest.log.kafka.protocol;

import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.ProducerConfig;

/** A delay that grows from {@code retry.backoff.ms} to {@code retry.backoff.max.ms}. */
final class RetryTimer {
    private final long initialDelayMs;
    private final long maxDelayMs;
    private long delayMs;
    private long deadlineNanos = System.nanoTime();

    RetryTimer(ProducerConfig config) {
        initialDelayMs = Math.max(1, config.getLong(ProducerConfig.RETRY_BACKOFF_MS_CONFIG));
        maxDelayMs = config.getLong(ProducerConfig.RETRY_BACKOFF_MAX_MS_CONFIG);
    }

    void reset() {
        delayMs = 0;
        deadlineNanos = System.nanoTime();
    }

    void backOff() {
        startDelay(2 * delayMs);
    }

    /** For a routine wait, whose end a doubled delay would overshoot by up to its whole length. */
    void backOffSlowly() {
        startDelay(delayMs + 1 + delayMs / 4);
    }

    private void startDelay(long requestedMs) {
        delayMs = Math.min(maxDelayMs, Math.max(initialDelayMs, requestedMs));
        deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(delayMs);
    }

    long getRemainingMs() {
        return Math.max(0, TimeUnit.NANOSECONDS.toMillis(deadlineNanos - System.nanoTime()));
    }
}
