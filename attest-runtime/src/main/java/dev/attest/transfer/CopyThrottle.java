package dev.attest.transfer;

import dev.attest.runtime.Scheduling;

/**
 * Pauses the work for new copies while the worker's running tasks are behind. Every tenth period is exempt: during a long
 * backlog a task still needs its standby, and a stopping owner waits only for a copy that advances. Thread-safe.
 */
public final class CopyThrottle {
    static final long POLL_INTERVAL_MS = 100;
    private static final int PERIODS_PER_EXEMPTION = 10;

    private volatile long overloadedPeriodCount;

    public synchronized void startPeriod(boolean isOverloaded) {
        overloadedPeriodCount = isOverloaded ? overloadedPeriodCount + 1 : 0;
    }

    public boolean isOverloaded() {
        return overloadedPeriodCount > 0;
    }

    /** Returns whether the work must pause, and then schedules a step. */
    public boolean pollPause(Scheduling scheduling) {
        boolean isPaused = overloadedPeriodCount % PERIODS_PER_EXEMPTION != 0;
        if (isPaused) {
            scheduling.scheduleStep(POLL_INTERVAL_MS);
        }
        return isPaused;
    }
}
