package dev.attest.worker;

import dev.attest.store.JobPause;

/**
 * Gives a task thread priority over the flushes and merges on its core ({@code journal/stall-at-full-rate.md}). A token
 * bucket limits the pauses, so that a thread without idle time cannot starve the jobs.
 */
final class JobPacer {
    /** Covers a failover, or the return of all tasks to a new JVM. */
    static final long MAX_CREDIT_MS = 5_000;

    private static final double MAX_PAUSED_FRACTION = 2.0 / 3;

    private final JobPause pause;
    private double creditMs = MAX_CREDIT_MS;
    private long updatedMs;
    private long pauseEndMs;

    JobPacer(JobPause pause, long nowMs) {
        this.pause = pause;
        updatedMs = nowMs;
        pauseEndMs = nowMs;
    }

    /** Replaces the previous pause. It is shorter than {@code durationMs} if the credit is exhausted. */
    void pauseJobs(long durationMs, long nowMs) {
        long pausedMs = Math.min(nowMs, pauseEndMs) - updatedMs;
        creditMs = Math.min(MAX_CREDIT_MS, creditMs + MAX_PAUSED_FRACTION * (nowMs - updatedMs) - pausedMs);
        long grantedMs = Math.max(0, Math.min(durationMs, (long) creditMs));
        updatedMs = nowMs;
        pauseEndMs = nowMs + grantedMs;
        pause.pauseJobs(grantedMs);
    }
}
