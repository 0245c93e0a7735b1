package dev.attest.task;

import dev.attest.runtime.Scheduling;
import dev.attest.store.TaskStore;

/** Holds a task back while its store waits for background work. */
final class Backpressure {
    static final long POLL_INTERVAL_MS = 2;

    private Backpressure() {}

    /** Returns whether {@code store} accepts data now; if not, schedules another step. */
    static boolean admitWrite(TaskStore store, Scheduling scheduling) {
        boolean isBackpressured = store.isBackpressured();
        if (isBackpressured) {
            scheduling.scheduleStep(POLL_INTERVAL_MS);
        }
        return !isBackpressured;
    }
}
