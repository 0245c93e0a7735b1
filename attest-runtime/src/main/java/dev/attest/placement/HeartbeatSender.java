package dev.attest.placement;

import dev.attest.runtime.Clock;
import dev.attest.runtime.WorkerSettings;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Appends this worker's heartbeats, one at a time. */
final class HeartbeatSender {
    /** The longest interval between two heartbeats with details. */
    static final long DETAILS_INTERVAL_MS = 2_000;

    /** The shortest interval between two heartbeats, which batches a burst of phase changes. */
    private static final long MIN_INTERVAL_MS = 10;

    private final PlacementContext context;
    private final long startMs;
    private CompletableFuture<Long> pendingAppend = CompletableFuture.completedFuture(0L);
    private @Nullable WorkerReport sentReport;
    private long sentMs;
    private long detailsSentMs;
    private long changeMs;
    private boolean isHeartbeatRequested;
    private boolean areDetailsRequested = true;

    /** Whether a heartbeat is due, so that the end of the pending append must cause a step. */
    private volatile boolean isWaiting;

    private volatile boolean hasExited;

    HeartbeatSender(PlacementContext context) {
        this.context = context;
        startMs = context.clock().getMonotonicMs();
        sentMs = startMs - MIN_INTERVAL_MS;
    }

    long getStartMs() {
        return startMs;
    }

    /** Causes a heartbeat that is sent no earlier than {@code timeMs}, which has passed. */
    void requestHeartbeatAfter(long timeMs) {
        isHeartbeatRequested |= sentMs < timeMs;
    }

    void requestDetails() {
        areDetailsRequested = true;
    }

    /**
     * Sends a heartbeat if one is due, and returns the milliseconds until the next call.
     *
     * @param beaconOverdueMs counts as a stall, because a worker that cannot read the control topic cannot take a task
     */
    long sendIfDue(long nowMs, long beaconOverdueMs) {
        long intervalMs = context.settings().heartbeatIntervalMs();
        // A report costs time in proportion to its copies. A small one costs less than another step.
        long minIntervalMs =
                MIN_INTERVAL_MS + (sentReport == null ? 0 : sentReport.copies().size() / 20);
        long holdMs = sentMs + minIntervalMs - nowMs;
        if (holdMs > 0 && (areDetailsRequested || minIntervalMs > 2 * MIN_INTERVAL_MS)) {
            return holdMs;
        }
        WorkerReport report = context.report().get();
        if (hasChanged(report)) {
            changeMs = nowMs;
            areDetailsRequested = true;
        }
        areDetailsRequested |= pendingAppend.isCompletedExceptionally();
        if (hasExited) {
            return intervalMs;
        }
        long dueMs = Clock.computeNextTickMs(sentMs, intervalMs);
        if (!isHeartbeatRequested && !areDetailsRequested && nowMs < dueMs) {
            return dueMs - nowMs;
        }
        if (holdMs > 0) {
            return holdMs;
        }
        isWaiting = true;
        if (!pendingAppend.isDone()) {
            return intervalMs;
        }
        isWaiting = false;
        send(nowMs, report, Math.max(report.stalledMs(), beaconOverdueMs));
        return Clock.computeNextTickMs(nowMs, intervalMs) - nowMs;
    }

    private void send(long nowMs, WorkerReport report, long stalledMs) {
        Heartbeat.Details details = null;
        // The input lag after a change of phase paces further handovers.
        if (areDetailsRequested
                || nowMs - changeMs < DETAILS_INTERVAL_MS
                || nowMs - detailsSentMs >= DETAILS_INTERVAL_MS
                || report.copies().stream().anyMatch(HeartbeatSender::isRestoring)) {
            WorkerSettings settings = context.settings();
            details = new Heartbeat.Details(
                    settings.workerName(), settings.zone(), settings.threadCount(), report.copies());
            detailsSentMs = nowMs;
        }
        Heartbeat.State state = report.isLeaving() ? Heartbeat.State.LEAVING : Heartbeat.State.ACTIVE;
        sentReport = report;
        sentMs = nowMs;
        isHeartbeatRequested = false;
        areDetailsRequested = false;
        pendingAppend = append(new Heartbeat(context.worker(), nowMs - startMs, state, stalledMs, details));
        var unused = pendingAppend.thenRun(() -> {
            if (isWaiting) {
                context.scheduling().wake();
            }
        });
    }

    /** Thread-safe. */
    CompletableFuture<?> sendExit() {
        hasExited = true;
        long uptimeMs = context.clock().getMonotonicMs() - startMs;
        return append(new Heartbeat(context.worker(), uptimeMs, Heartbeat.State.EXITED, 0, null))
                .exceptionally(error -> -1L);
    }

    private CompletableFuture<Long> append(Heartbeat heartbeat) {
        return context.log().append(context.topics().getHeartbeat(), null, heartbeat.encode());
    }

    private static boolean isRestoring(CopyReport copy) {
        return copy.phase() == PhaseName.ACQUIRING || copy.phase() == PhaseName.RESTORING;
    }

    private boolean hasChanged(WorkerReport report) {
        return sentReport == null
                || sentReport.isLeaving() != report.isLeaving()
                || Heartbeat.hasStateChanged(sentReport.copies(), report.copies());
    }
}
