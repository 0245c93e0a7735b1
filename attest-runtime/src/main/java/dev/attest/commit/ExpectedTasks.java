package dev.attest.commit;

import dev.attest.runtime.Scheduling;
import java.util.HashSet;
import java.util.Set;

/**
 * Delays one commit for the tasks that are being acquired. A task that just missed it would wait for that transaction
 * and its markers, which takes longer than the rest of an acquisition ({@code journal/broker-load.md}).
 */
final class ExpectedTasks {
    /** A claim, a barrier and their fetches take about twice as long as a commit, and both times vary. */
    private static final int TIMEOUT_IN_COMMIT_LATENCIES = 6;

    private static final long MAX_TIMEOUT_MS = 300;
    private static final long NO_DEADLINE = Long.MIN_VALUE;

    private final Scheduling scheduling;
    private final Set<Integer> partitions = new HashSet<>();
    private long timeoutMs;
    private long deadlineMs = NO_DEADLINE;

    ExpectedTasks(Scheduling scheduling) {
        this.scheduling = scheduling;
    }

    void recordCommitLatency(long latencyMs) {
        timeoutMs = Math.min(MAX_TIMEOUT_MS, TIMEOUT_IN_COMMIT_LATENCIES * latencyMs);
    }

    /** Only the first task since the last commit sets the deadline. */
    void add(int partition) {
        if (deadlineMs == NO_DEADLINE) {
            deadlineMs = scheduling.getNowMs() + timeoutMs;
        }
        partitions.add(partition);
    }

    void remove(int partition) {
        partitions.remove(partition);
    }

    /** Returns whether the commit may start. */
    boolean pollArrival() {
        return partitions.isEmpty() || scheduling.hasReached(deadlineMs);
    }

    /** A task that has missed one commit, for example in a rebuild, delays no other. */
    void clear() {
        partitions.clear();
        deadlineMs = NO_DEADLINE;
    }
}
