package dev.attest.membership;

import dev.attest.runtime.Clock;
import dev.attest.runtime.WorkerSettings;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Appends this worker's heartbeats, one at a time. */
public final class HeartbeatSender {

    /** The shortest interval between two heartbeats, which batches a burst of phase changes. */
    private static final long MIN_INTERVAL_MS = 10;

    private final MembershipContext context;
    private final long startMs;
    private CompletableFuture<Long> pendingAppend = CompletableFuture.completedFuture(0L);
    private final BrokerProbe probe;
    private Heartbeat.@Nullable Details sentDetails;
    private @Nullable StopProgress stop;
    private boolean wasLeaving;
    private long intervalMs;
    private long sentMs;
    private long detailsSentMs;
    private long changeMs;
    private boolean isHeartbeatRequested;
    private boolean areDetailsRequested = true;

    /** Whether a heartbeat is due, so that the end of the pending append must cause a step. */
    private volatile boolean isWaiting;

    private volatile boolean hasExited;

    public HeartbeatSender(MembershipContext context) {
        probe = new BrokerProbe(context);
        this.context = context;
        startMs = context.clock().getMonotonicMs();
        sentMs = startMs - MIN_INTERVAL_MS;
        intervalMs = context.settings().heartbeatIntervalMs();
    }

    public long getStartMs() {
        return startMs;
    }

    /** Causes a heartbeat that is sent no earlier than {@code timeMs}, which has passed. */
    public void requestHeartbeatAfter(long timeMs) {
        isHeartbeatRequested |= sentMs < timeMs;
    }

    public void requestDetails() {
        areDetailsRequested = true;
    }

    public void setStopProgress(StopProgress progress) {
        stop = progress;
    }

    /** Sends a heartbeat if one is due, and returns the milliseconds until the next call. */
    public long sendIfDue(long nowMs, Election election) {
        // An observer measures silence against its own heartbeats.
        long maxIntervalMs = election.isObserver(nowMs)
                ? context.settings().heartbeatIntervalMs()
                : context.getHeartbeatIntervalMs(context.worker());
        intervalMs = Math.min(intervalMs, maxIntervalMs);
        // A report costs time in proportion to its copies. A small one costs less than another step.
        long minIntervalMs = MIN_INTERVAL_MS
                + (sentDetails == null ? 0 : sentDetails.copies().size() / 20);
        long holdMs = sentMs + minIntervalMs - nowMs;
        if (holdMs > 0 && (areDetailsRequested || minIntervalMs > 2 * MIN_INTERVAL_MS)) {
            return holdMs;
        }
        WorkerReport report = context.report().get();
        Heartbeat.Details details = createDetails(report, election, nowMs);
        if (sentDetails == null || wasLeaving != report.isLeaving() || sentDetails.hasUrgentChange(details)) {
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
        wasLeaving = report.isLeaving();
        // A worker that cannot read the control topic cannot take a task, so that counts as a stall.
        send(nowMs, details, Math.max(report.stalledMs(), election.getOverdueMs(nowMs)));
        intervalMs = maxIntervalMs;
        return Clock.computeNextTickMs(nowMs, intervalMs) - nowMs;
    }

    private Heartbeat.Details createDetails(WorkerReport report, Election election, long nowMs) {
        WorkerSettings settings = context.settings();
        boolean isStalled = report.stalledMs() >= context.timing().probeTimeoutMs()
                || report.copies().stream().anyMatch(Heartbeat::hasMovableStall);
        return new Heartbeat.Details(
                settings.workerName(),
                settings.zone(),
                settings.threadCount(),
                report.copies(),
                probe.poll(isStalled, election.listWitnessedTasks(), nowMs),
                (int) Math.min(Integer.MAX_VALUE, settings.heartbeatIntervalMs()),
                report.speed());
    }

    private void send(long nowMs, Heartbeat.Details latest, long stalledMs) {
        Heartbeat.Details details = null;
        // The input lag after a change of phase paces further handovers.
        if (areDetailsRequested
                || (sentDetails != null && sentDetails.hasStateChanged(latest))
                || nowMs - changeMs < context.timing().detailsIntervalMs()
                || nowMs - detailsSentMs >= context.timing().detailsIntervalMs()
                || (latest.speed() != null
                        && latest.speed().isBottleneck()
                        && latest.speed().isLagging())
                || latest.copies().stream().anyMatch(HeartbeatSender::isRestoring)) {
            details = latest;
            detailsSentMs = nowMs;
        }
        Heartbeat.State state = wasLeaving ? Heartbeat.State.LEAVING : Heartbeat.State.ACTIVE;
        sentDetails = latest;
        sentMs = nowMs;
        isHeartbeatRequested = false;
        areDetailsRequested = false;
        pendingAppend = append(new Heartbeat(
                context.worker(),
                nowMs - startMs,
                state,
                stalledMs,
                details,
                context.clock().getEpochMs(),
                stop));
        var unused = pendingAppend.thenRun(() -> {
            if (isWaiting) {
                context.scheduling().wake();
            }
        });
    }

    /** Thread-safe. */
    public CompletableFuture<?> sendExit() {
        hasExited = true;
        long uptimeMs = context.clock().getMonotonicMs() - startMs;
        return append(new Heartbeat(context.worker(), uptimeMs, Heartbeat.State.EXITED, 0, null, 0))
                .exceptionally(error -> -1L);
    }

    private CompletableFuture<Long> append(Heartbeat heartbeat) {
        return context.log().append(context.topics().getHeartbeat(), null, heartbeat.encode());
    }

    private static boolean isRestoring(CopyReport copy) {
        return copy.phase() == PhaseName.ACQUIRING || copy.isRestoringOrWarmingUp();
    }
}
