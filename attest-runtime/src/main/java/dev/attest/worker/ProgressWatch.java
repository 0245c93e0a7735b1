package dev.attest.worker;

import dev.attest.log.InputLag;
import dev.attest.log.InputNames;
import dev.attest.program.RecordId;
import dev.attest.program.StageOffsets;
import dev.attest.runtime.Clock;
import dev.attest.runtime.Speed;
import dev.attest.runtime.Stall;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import dev.attest.task.TaskActivity;
import dev.attest.task.WorkerContext;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds the stalls of one task. Only a commit counts as progress, and pending input is measured at the input's leader,
 * so a wait that no code has foreseen is found too (journal/stalls.md). The control thread updates it, because the
 * task's own thread can hang; {@link #completeReport} is thread-safe.
 */
final class ProgressWatch {
    static final long UPDATE_INTERVAL_MS = 200;

    private static final long MIN_STALL_MS = 1_000;
    private static final long LOOKUP_INTERVAL_MS = 2_000;

    /** Slow brokers delay every task's commits, and the lookups would add to their load. */
    private static final long MAX_LOOKUP_INTERVAL_MS = 10_000;

    private static final long UNKNOWN_LAG = -1;
    private static final Stall UNEXPLAINED =
            new Stall(Stall.Cause.UNKNOWN, "the input has records, and the task does not commit them", 0);

    private static final Set<Stall.Cause> APPEND_WAITS =
            Set.of(Stall.Cause.FENCE_PENDING, Stall.Cause.SUSPENDED, Stall.Cause.UNKNOWN);

    /** The waits that a slow CPU or disk prolongs. */
    private static final Set<Stall.Cause> WORK_WAITS = Set.of(
            Stall.Cause.BACKLOG,
            Stall.Cause.COMMIT_PENDING,
            Stall.Cause.DISK,
            Stall.Cause.PROCESSOR_HANGING,
            Stall.Cause.UNKNOWN);

    private final InputWait inputWait = new InputWait();
    private final int partition;
    private final WorkerContext context;
    private volatile @Nullable Stall stall;
    private volatile long measuredLag = UNKNOWN_LAG;
    private @Nullable InputProgress committed;

    /** The last {@link #committed} that was not null. */
    private @Nullable InputProgress lastKnownProgress;

    private @Nullable CompletableFuture<Long> lookup;
    private long followedMs = Long.MIN_VALUE / 2;
    private Stall.@Nullable Cause lastCause;
    private long causeSinceMs;
    private long waitMs;
    private long committedMs = Long.MAX_VALUE;
    private long lookedUpMs;
    private long nextLookupMs;
    private long pendingSinceMs = Long.MAX_VALUE;

    ProgressWatch(int partition, WorkerContext context) {
        this.partition = partition;
        this.context = context;
    }

    /** Adds the stall and the measured lag to what the task's thread reported. */
    CopyReport completeReport(CopyReport report) {
        Stall current = stall;
        long lag = Math.max(report.inputLag(), measuredLag);
        if (current == null) {
            return lag == report.inputLag() ? report : report.withInputLag(lag);
        }
        boolean isKnown = lag > 0 || (measuredLag == 0 && current.cause() != Stall.Cause.INPUT_UNREACHABLE);
        return report.withStall(current).withInputLag(isKnown ? lag : UNKNOWN_LAG);
    }

    /** Returns for how long the input of a running task has waited for this worker. */
    long getWaitMs() {
        return waitMs;
    }

    /**
     * Takes the latest state of the task.
     *
     * @param bottleneck see {@link SpeedMonitor#findBottleneck}
     * @param threadTimeMs when the task's thread last began or ended a step
     */
    void update(CopyReport report, TaskActivity activity, @Nullable Speed bottleneck, long threadTimeMs, long nowMs) {
        boolean isOwner = context.ownership()
                .control()
                .getTask(partition)
                .isOwner(context.ownership().worker());
        // An owner that acquires its task again and again has not advanced.
        if (!Objects.equals(committed, activity.committed()) && !(isOwner && activity.committed() == null)) {
            committed = activity.committed();
            // A standby expects the next commit to take as long as this one, unless the task was idle.
            long commitGapMs = isOwner || measuredLag == 0 ? 0 : nowMs - Math.min(nowMs, committedMs);
            committedMs = nowMs;
            lookedUpMs = nowMs;
            lookup = null;
            measuredLag = UNKNOWN_LAG;
            nextLookupMs = nowMs + Math.max(MIN_STALL_MS, Math.min(MAX_LOOKUP_INTERVAL_MS, 2 * commitGapMs));
        }
        if (committed != null && !committed.equals(lastKnownProgress)) {
            lastKnownProgress = committed;
            pendingSinceMs = Long.MAX_VALUE;
        }
        measureLag(nowMs);
        Stall blocker = nowMs - threadTimeMs >= MIN_STALL_MS ? describeHang(activity) : activity.blocker();
        if (blocker == null && (measuredLag > 0 || report.inputLag() > 0 || report.phase() != PhaseName.RUNNING)) {
            blocker = UNEXPLAINED;
        }
        if (blocker != null
                && APPEND_WAITS.contains(blocker.cause())
                && context.log().isAppendThrottled()) {
            blocker = new Stall(
                    Stall.Cause.THROTTLED,
                    "a Kafka quota delays this worker's appends; " + blocker.detail(),
                    blocker.durationMs(),
                    blocker.isMovable());
        }
        // A worker that cannot read the control topic can be the owner in a placement that it has not read.
        // An unreachable topic is no control fault, but it keeps the copy from releasing its claim.
        boolean canBeOwner = isOwner
                || report.phase() == PhaseName.SUSPENDED
                || (report.phase() == PhaseName.HALTED && context.monitor().hasControlFault());
        Stall found = null;
        if (canBeOwner || report.isCaughtUpStandby() || report.changelogLag() == 0) {
            followedMs = nowMs;
        }
        if (!canBeOwner) {
            trackOwnersStall(nowMs);
        } else if (blocker == null) {
            pendingSinceMs = Long.MAX_VALUE;
        } else {
            pendingSinceMs = Math.min(pendingSinceMs, nowMs);
            // Input waits for up to one commit interval by design.
            long durationMs = Math.max(
                    blocker.durationMs(),
                    nowMs - pendingSinceMs - context.settings().commitIntervalMs());
            // The next cause continues this stall.
            pendingSinceMs = Math.min(pendingSinceMs, nowMs - durationMs);
            Stall latest = blocker.withDuration(durationMs);
            found = durationMs >= MIN_STALL_MS || latest.isSignificant() ? latest : null;
        }
        waitMs = measureWaitMs(report, blocker, nowMs);
        boolean hasOwnCause = detectLastingCause(found, nowMs);
        stall = bottleneck == null || waitMs < MIN_STALL_MS || hasOwnCause
                ? found
                : new Stall(bottleneck.getCause(), bottleneck.describeCause(), waitMs);
    }

    /** Returns whether {@code found} has had one cause for long. On a slow worker, a task's waits take turns. */
    private boolean detectLastingCause(@Nullable Stall found, long nowMs) {
        Stall.Cause cause = found == null ? null : found.cause();
        causeSinceMs = cause == lastCause ? causeSinceMs : nowMs;
        lastCause = cause;
        return found != null
                && cause != Stall.Cause.BACKLOG
                && found.withDuration(nowMs - causeSinceMs).isSignificant();
    }

    /** A stall continues when its task moves here, unless this copy can have missed a commit. */
    private void trackOwnersStall(long nowMs) {
        if (measuredLag == 0 || nowMs - followedMs > LOOKUP_INTERVAL_MS) {
            pendingSinceMs = Long.MAX_VALUE;
        } else if (measuredLag > 0) {
            pendingSinceMs = Math.min(pendingSinceMs, nowMs);
        }
    }

    /** The lag omits staged input, which has waited at least since {@link #pendingSinceMs}. */
    private long measureWaitMs(CopyReport report, @Nullable Stall blocker, long nowMs) {
        if (committed == null
                || report.phase() != PhaseName.RUNNING
                || (blocker != null && !WORK_WAITS.contains(blocker.cause()))) {
            inputWait.reset();
            return 0;
        }
        long offset = committed.positions().values().stream()
                .mapToLong(InputPosition::offset)
                .sum();
        long availableMs = Math.max(
                inputWait.measureWaitMs(offset, offset + Math.max(report.inputLag(), measuredLag), nowMs),
                nowMs - Math.min(nowMs, pendingSinceMs));
        return Math.max(0, availableMs - context.settings().commitIntervalMs());
    }

    /** A standby measures too, so that the lag of a task whose owner is down still has a source. */
    private void measureLag(long nowMs) {
        if (lookup != null && lookup.isDone()) {
            if (!lookup.isCompletedExceptionally()) {
                measuredLag = lookup.join();
            }
            lookup = null;
        }
        if (committed == null
                || nowMs < nextLookupMs
                || (nowMs - lookedUpMs < MAX_LOOKUP_INTERVAL_MS && context.log().hasSilentBroker())) {
            return;
        }
        if (lookup == null) {
            // The lookups of all tasks start in one step, and so share their requests.
            nextLookupMs = Clock.computeNextTickMs(nowMs, LOOKUP_INTERVAL_MS);
            lookedUpMs = nowMs;
            InputProgress progress = committed;
            lookup = InputLag.requestLag(
                    context.log(),
                    context.program().getTopics().inputs().stream()
                            .flatMap(topic -> InputNames.listPartitions(
                                    topic,
                                    partition,
                                    context.monitor().getChangelog().getPartitionCount(),
                                    context.monitor().getInputCounts().getPartitionCount(topic))
                                    .stream())
                            .toList(),
                    input -> StageOffsets.getProcessedOffset(progress, InputNames.formatName(input, partition)));
        }
    }

    private static Stall describeHang(TaskActivity activity) {
        RecordId record =
                activity.execution() == null ? null : activity.execution().findCurrentRecord();
        return new Stall(
                Stall.Cause.PROCESSOR_HANGING,
                record == null
                        ? "the task's thread has not finished its step"
                        : "the call for " + record + " has not returned",
                0);
    }
}
