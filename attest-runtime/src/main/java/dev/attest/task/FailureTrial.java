package dev.attest.task;

import dev.attest.program.RecordId;
import dev.attest.runtime.Clock;
import dev.attest.runtime.Scheduling;
import java.util.HashSet;
import java.util.Set;

/**
 * Lets a series of bad records share one retry timeout ({@code journal/shared-retry-timeout.md}). In a <em>trial</em>, a task processes
 * its backlog without the records that fail, notes those, and commits nothing. It then starts again from its last commit, as after a crash.
 */
final class FailureTrial {
    private static final long MAX_DURATION_MS = 10_000;

    /** A trial can wait for something that needs its commit, such as a watermark. */
    private static final long IDLE_TIMEOUT_MS = 1_000;

    private static final int MAX_RECORD_COUNT = 50_000;

    /** After this time, a record with the same ID can be another one, as in a rewound or recreated input. */
    private static final long TIME_TO_LIVE_MS = 60_000;

    private final Clock clock;
    private final long deadlineMs;
    private final Set<RecordId> failedRecords = new HashSet<>();
    private long lastFailureMs;
    private long lastWorkMs;
    private boolean isRunning = true;

    FailureTrial(Clock clock) {
        this.clock = clock;
        lastFailureMs = clock.getMonotonicMs();
        lastWorkMs = lastFailureMs;
        deadlineMs = lastFailureMs + MAX_DURATION_MS;
    }

    boolean isRunning() {
        return isRunning;
    }

    /** Returns whether the trial may process a further slice. */
    boolean pollRunning(Scheduling scheduling) {
        isRunning = isRunning
                && failedRecords.size() < MAX_RECORD_COUNT
                && !scheduling.hasReached(Math.min(deadlineMs, lastWorkMs + IDLE_TIMEOUT_MS));
        return isRunning;
    }

    void recordWork() {
        lastWorkMs = clock.getMonotonicMs();
    }

    void end() {
        isRunning = false;
    }

    void addFailure(RecordId record) {
        failedRecords.add(record);
        lastFailureMs = clock.getMonotonicMs();
    }

    /** Returns whether {@code record} has failed in this trial, at least {@code minAgeMs} ago. */
    boolean hasFailed(RecordId record, long minAgeMs) {
        return !hasExpired() && clock.getMonotonicMs() - lastFailureMs >= minAgeMs && failedRecords.contains(record);
    }

    boolean hasExpired() {
        return !isRunning && clock.getMonotonicMs() - lastFailureMs > TIME_TO_LIVE_MS;
    }
}
