package dev.attest.protocol;

import dev.attest.runtime.Scheduling;
import dev.attest.store.TaskStore;

/** Holds a task back while its store waits for background work. */
public final class Backpressure {
    public static final long POLL_INTERVAL_MS = 2;

    private Backpressure() {}

    /** Returns whether {@code store} accepts data now; if not, schedules another step. */
    public static boolean admitWrite(TaskStore store, Scheduling scheduling) {
        boolean isBackpressured = store.isBackpressured();
        if (isBackpressured) {
            scheduling.scheduleStep(POLL_INTERVAL_MS);
        }
        return !isBackpressured;
    }
}
