package dev.attest.store.engine;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Starts the jobs of all tasks in submission order, within a concurrency limit and an average byte rate. Thread-safe. */
final class JobQueue {
    private record Entry(BackgroundJob job, long costBytes) {}

    private final Executor executor;
    private final int maxRunningCount;
    private final long bytesPerSecond;
    private final ArrayDeque<Entry> entries = new ArrayDeque<>();
    private int runningCount;
    private boolean isPaused;

    /** Negative after a large job, which delays the next one. At most one second of the rate. */
    private double creditBytes;

    private long refillTimeMs = Long.MIN_VALUE;

    /** No job starts until {@code startDelayMs} after the first {@link #advanceTime}. */
    JobQueue(Executor executor, int maxRunningCount, long bytesPerSecond, long startDelayMs) {
        this.executor = executor;
        this.maxRunningCount = maxRunningCount;
        this.bytesPerSecond = bytesPerSecond;
        creditBytes = -(double) startDelayMs * bytesPerSecond / 1000;
    }

    void submitJob(BackgroundJob job, long costBytes) {
        synchronized (this) {
            entries.add(new Entry(job, costBytes));
        }
        startJobs();
    }

    /** Makes {@code job} the next to start, if it still waits. */
    synchronized void promoteJob(BackgroundJob job) {
        entries.stream().filter(entry -> entry.job().equals(job)).findFirst().ifPresent(entry -> {
            entries.remove(entry);
            entries.addFirst(entry);
        });
    }

    /** While paused, no job starts. */
    void setPaused(boolean paused) {
        synchronized (this) {
            if (isPaused == paused) {
                return;
            }
            isPaused = paused;
        }
        startJobs();
    }

    void advanceTime(long nowMs) {
        synchronized (this) {
            if (refillTimeMs == Long.MIN_VALUE) {
                refillTimeMs = nowMs;
            }
            // Threads pass slightly different times; only a larger step back is a clock change.
            if (nowMs <= refillTimeMs && nowMs > refillTimeMs - 60_000) {
                return;
            }
            creditBytes = Math.min(
                    (double) bytesPerSecond,
                    creditBytes + Math.max(0, (double) nowMs - refillTimeMs) * bytesPerSecond / 1000);
            refillTimeMs = nowMs;
        }
        startJobs();
    }

    private void startJobs() {
        for (BackgroundJob job = takeJob(); job != null; job = takeJob()) {
            BackgroundJob startedJob = job;
            executor.execute(() -> {
                startedJob.run();
                synchronized (this) {
                    runningCount--;
                }
                startJobs();
            });
        }
    }

    private synchronized @Nullable BackgroundJob takeJob() {
        while (!entries.isEmpty() && entries.element().job().isCancelled()) {
            entries.remove();
        }
        if (isPaused || entries.isEmpty() || runningCount == maxRunningCount || creditBytes < 0) {
            return null;
        }
        Entry entry = entries.remove();
        runningCount++;
        creditBytes -= entry.costBytes();
        return entry.job();
    }
}
