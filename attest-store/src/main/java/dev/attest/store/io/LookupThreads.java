package dev.attest.store.io;

import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Measures how long lookups take, and has the threads that run them while that is long. Thread-safe. */
final class LookupThreads implements Executor {
    /** Keeps 60,000 reads a second in flight at 4 ms each. */
    private static final int THREAD_COUNT = 256;

    /** A local SSD is faster, and a switch to another thread costs about a tenth of this. */
    private static final long MIN_SLOW_NANOS = 150_000;

    /** One preemption or garbage collection must not make a fast disk count as slow. */
    private static final long MAX_SAMPLE_NANOS = 2_000_000;

    private static final int SMOOTHING_DIVISOR = 64;

    /** Threads start on demand and end after a minute without work. */
    private final ThreadPoolExecutor threads = new ThreadPoolExecutor(
            THREAD_COUNT, THREAD_COUNT, 1, TimeUnit.MINUTES, new LinkedBlockingQueue<>(), task -> {
                Thread thread = new Thread(task, "attest-read");
                thread.setDaemon(true);
                return thread;
            });

    /** A race only loses a sample. */
    private volatile long averageNanos;

    LookupThreads() {
        threads.allowCoreThreadTimeOut(true);
    }

    boolean isDiskSlow() {
        return averageNanos >= MIN_SLOW_NANOS;
    }

    void runLookup(Runnable lookup) {
        long startNanos = System.nanoTime();
        lookup.run();
        long previousNanos = averageNanos;
        long sampleNanos = Math.min(MAX_SAMPLE_NANOS, System.nanoTime() - startNanos);
        averageNanos = previousNanos + (sampleNanos - previousNanos) / SMOOTHING_DIVISOR;
    }

    /** {@code lookup} is a few reads, so a disk must become several times faster before it counts as fast again. */
    @Override
    public void execute(Runnable lookup) {
        threads.execute(() -> runLookup(lookup));
    }
}
