package dev.attest.placement;

import dev.attest.task.PhaseName;

/**
 * Extends the failure timeout until all tasks of a new application run. Workers that share cores all load their classes
 * and read the whole placement at that time, and a false failure delays the start more than a late true one.
 */
final class FirstStart {
    /** The extension, in failure timeouts. */
    private static final int EXTENSION_FACTOR = 4;

    /** Ends the extension although a task never runs, in failure timeouts after the first placement. */
    private static final int MAX_DURATION_FACTOR = 30;

    private static final long UPDATE_INTERVAL_MS = 200;

    private final PlacementContext context;
    private final FailureDetector detector;
    private boolean isInProgress = true;
    private long deadlineMs = Long.MIN_VALUE;
    private long nextUpdateMs = Long.MIN_VALUE;

    FirstStart(PlacementContext context, FailureDetector detector) {
        this.context = context;
        this.detector = detector;
    }

    void updateIfDue(long nowMs) {
        if (!isInProgress || nowMs < nextUpdateMs) {
            return;
        }
        nextUpdateMs = nowMs + UPDATE_INTERVAL_MS;
        long timeoutMs = context.settings().failureTimeoutMs();
        if (context.control().getTask(0).placement() == null) {
            deadlineMs = nowMs + MAX_DURATION_FACTOR * timeoutMs;
        }
        isInProgress = nowMs < deadlineMs && countRunningCopies() < context.taskCount();
        detector.setTimeoutExtensionMs(isInProgress ? EXTENSION_FACTOR * timeoutMs : 0);
    }

    private long countRunningCopies() {
        return detector.getPeers().stream()
                .flatMap(peer -> peer.copies.values().stream())
                .filter(copy -> copy.phase() == PhaseName.RUNNING)
                .count();
    }
}
