package dev.attest.runtime;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Lets a tool drive state machines on the thread that creates it. */
public final class BlockingScheduling implements Scheduling {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(2);
    private static final long POLL_INTERVAL_MS = 20;

    private final Thread thread = Thread.currentThread();
    private final Clock clock;
    private final Runnable pause;
    private final Duration timeout;

    public BlockingScheduling() {
        this(DEFAULT_TIMEOUT);
    }

    /** {@code timeout} limits each wait. */
    public BlockingScheduling(Duration timeout) {
        this(Clock.SYSTEM, () -> LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(POLL_INTERVAL_MS)), timeout);
    }

    /** {@code pause} lets a short time of {@code clock} pass. */
    public BlockingScheduling(Clock clock, Runnable pause) {
        this(clock, pause, DEFAULT_TIMEOUT);
    }

    private BlockingScheduling(Clock clock, Runnable pause, Duration timeout) {
        this.timeout = timeout;
        this.clock = clock;
        this.pause = pause;
    }

    /** Polls {@code condition} until it holds, or throws {@link IllegalStateException} after the timeout. */
    public void waitUntil(String description, BooleanSupplier condition) {
        waitUntil(description, timeout, condition);
    }

    private void waitUntil(String description, Duration timeout, BooleanSupplier condition) {
        long deadlineMs = getNowMs() + timeout.toMillis();
        while (!condition.getAsBoolean()) {
            if (getNowMs() > deadlineMs) {
                throw new IllegalStateException(
                        "timed out after " + timeout.toSeconds() + " s waiting for " + description);
            }
            pause.run();
        }
    }

    /** Returns the result of {@code future}, within the timeout of {@link #waitUntil}. */
    public <T> T waitForResult(String description, CompletableFuture<T> future) {
        return waitForResult(description, timeout, future);
    }

    /** Returns the result of {@code future}, or throws {@link IllegalStateException} after {@code timeout}. */
    public <T> T waitForResult(String description, Duration timeout, CompletableFuture<T> future) {
        waitUntil(description, timeout, watch(future)::isDone);
        return future.join();
    }

    public void sleepMs(long durationMs) {
        long endMs = getNowMs() + durationMs;
        while (getNowMs() < endMs) {
            pause.run();
        }
    }

    public long getEpochMs() {
        return clock.getEpochMs();
    }

    @Override
    public long getNowMs() {
        return clock.getMonotonicMs();
    }

    @Override
    public void scheduleStep(long delayMs) {}

    @Override
    public void wake() {
        LockSupport.unpark(thread);
    }
}
