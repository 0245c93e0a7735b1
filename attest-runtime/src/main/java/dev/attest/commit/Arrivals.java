package dev.attest.commit;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The newly acquired tasks whose first commit has not started. They wait briefly for each other, because a task that
 * just missed their transaction would find the spare producer in use.
 */
final class Arrivals {
    /** An acquisition takes about twice as long as a commit. One that began this much earlier than an arrived one is a rebuild. */
    private static final int TIMEOUT_IN_COMMIT_LATENCIES = 6;

    private static final long MAX_LATENCY_MS = 100;

    private final Map<Integer, Long> acquisitionStartsMs = new HashMap<>();
    private final Set<Participant> tasks = new LinkedHashSet<>();
    private long firstArrivalMs;
    private long lastFinishedStartMs;

    void startAcquisition(int partition, long nowMs) {
        acquisitionStartsMs.put(partition, nowMs);
    }

    void finishAcquisition(int partition, long nowMs) {
        lastFinishedStartMs = Objects.requireNonNullElse(acquisitionStartsMs.remove(partition), nowMs);
    }

    void addTask(Participant task, long nowMs) {
        firstArrivalMs = tasks.isEmpty() ? nowMs : firstArrivalMs;
        tasks.add(task);
    }

    /** Returns whether no task is being acquired or waits for its first commit. */
    boolean isEmpty() {
        return acquisitionStartsMs.isEmpty() && tasks.isEmpty();
    }

    /** Returns a modifiable view. */
    Set<Participant> getTasks() {
        return tasks;
    }

    /** Returns when the tasks stop waiting for other acquisitions. */
    long getDeadlineMs(long commitLatencyMs) {
        long latencyMs = Math.min(MAX_LATENCY_MS, commitLatencyMs);
        for (long startMs : acquisitionStartsMs.values()) {
            if (startMs + TIMEOUT_IN_COMMIT_LATENCIES * latencyMs > lastFinishedStartMs) {
                return firstArrivalMs + latencyMs;
            }
        }
        return Long.MIN_VALUE;
    }
}
