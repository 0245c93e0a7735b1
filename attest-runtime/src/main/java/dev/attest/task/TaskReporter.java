package dev.attest.task;

import dev.attest.protocol.Follower;
import dev.attest.store.CommitPoint;
import dev.attest.store.CopyRole;
import dev.attest.store.InputProgress;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns a task's phase into reports and events. The task's thread writes; the getters are thread-safe. */
public final class TaskReporter {
    private static final Logger LOGGER = LoggerFactory.getLogger(TaskReporter.class);
    private static final long REPORT_INTERVAL_MS = 50;

    private final int partition;
    private final LocalCopy copy;
    private final Blockers blockers;
    private final WorkerListener listener;
    private final Runnable onTransition;
    private volatile CopyReport report;
    private volatile TaskActivity activity = TaskActivity.NONE;
    private volatile long waitingSinceMs = Long.MAX_VALUE;
    private volatile boolean isDeleted;
    private volatile boolean isRecovering;
    private @Nullable Verdict verdict;
    private long nextReportMs = Long.MIN_VALUE;
    private long processedCount;
    private long processedBeforeRun;

    TaskReporter(int partition, LocalCopy copy, Blockers blockers, WorkerListener listener, Runnable onTransition) {
        this.blockers = blockers;
        this.partition = partition;
        this.copy = copy;
        this.listener = listener;
        this.onTransition = onTransition;
        report = CopyReport.createWithoutStall(partition, PhaseName.CLOSED, 0, -1, 0, null, false, 0, 0);
    }

    public CopyReport getReport() {
        return report;
    }

    public TaskActivity getActivity() {
        return activity;
    }

    /** Returns whether the copy is closed and its files were deleted. */
    public boolean isDeleted() {
        return isDeleted;
    }

    /** Returns whether the copy has the role {@link CopyRole#RECOVERING}. */
    boolean isRecovering() {
        return isRecovering;
    }

    /** Returns since when this owner has waited for Kafka or for its disk, or {@link Long#MAX_VALUE}. */
    public long getWaitingSinceMs() {
        return waitingSinceMs;
    }

    void markWaiting(long nowMs) {
        if (waitingSinceMs == Long.MAX_VALUE) {
            waitingSinceMs = nowMs;
        }
    }

    void markProgress() {
        if (waitingSinceMs != Long.MAX_VALUE) {
            waitingSinceMs = Long.MAX_VALUE;
        }
    }

    void reportVerdict(Verdict latest) {
        if (latest.kind() != Verdict.Kind.HALT) {
            LOGGER.info("Task {}: {}: {}", partition, latest.kind(), latest.reason());
        } else if (!latest.equals(verdict)) {
            LOGGER.error("Task {}: {}: {}", partition, latest.kind(), latest.reason());
        }
        verdict = latest;
        listener.onVerdict(partition, latest);
    }

    void update(Phase phase, TaskHost host) {
        long nowMs = host.getNowMs();
        PhaseName previous = report.phase();
        boolean hasChanged = phase.getName() != previous || isWarmUpPending(phase) != report.isWarmUpPending();
        if (!hasChanged && nowMs < nextReportMs) {
            return;
        }
        nextReportMs = nowMs + REPORT_INTERVAL_MS;
        isRecovering = copy.getRole() == CopyRole.RECOVERING;
        report = createReport(phase);
        activity = new TaskActivity(
                findCommittedProgress(phase),
                blockers.findBlocker(phase, host),
                phase instanceof Phase.Running running ? running.task().getExecution() : null);
        isDeleted = phase instanceof Phase.Closed closed && closed.retention().isDeleted();
        if (phase.getName() != previous) {
            LOGGER.debug("Task {}: {} -> {}", partition, previous, phase.getName());
            listener.onTransition(partition, previous, phase.getName());
        }
        if (hasChanged) {
            onTransition.run();
        }
    }

    private static boolean isWarmUpPending(Phase phase) {
        return phase instanceof Phase.Standby standby && standby.isWarmUpPending();
    }

    private @Nullable InputProgress findCommittedProgress(Phase phase) {
        CommitPoint last = copy.getLastCommit();
        return switch (phase.getName()) {
            case RUNNING, STANDBY ->
                last == null ? InputProgress.INITIAL : last.header().progress();
            case SUSPENDED, HALTED ->
                last == null || activity.committed() == null
                        ? activity.committed()
                        : last.header().progress();
            case ACQUIRING -> activity.committed();
            case CLOSED, RESTORING -> null;
        };
    }

    private CopyReport createReport(Phase phase) {
        long offset = copy.getChangelogOffset();
        long changelogLag = -1;
        long inputLag = 0;
        Verdict shownVerdict = verdict;
        Follower follower = phase instanceof Phase.Following following
                ? following.follower()
                : phase instanceof Phase.Acquiring acquiring
                        ? acquiring.verifier().getFollower()
                        : null;
        if (follower != null) {
            changelogLag = follower.getStall() == null && !follower.isAwaitingDisk() ? follower.getLag() : -1;
            String rebuildReason = copy.getRebuildReason();
            shownVerdict = rebuildReason == null ? verdict : new Verdict(Verdict.Kind.REBUILD, rebuildReason);
            offset = follower.isAnchored() ? Math.max(offset, follower.getPosition()) : offset;
        }
        if (phase instanceof Phase.Running running) {
            changelogLag = 0;
            inputLag = running.task().getExecution().getInputLag();
            processedCount = processedBeforeRun + running.task().getExecution().getProcessedCount();
        } else {
            processedBeforeRun = processedCount;
        }
        boolean isBlocked = copy.blocksPlacement()
                || (phase instanceof Phase.Halted halted
                        && halted.halt().getFault().kind() == Fault.Kind.COPY);
        return CopyReport.createWithoutStall(
                        partition,
                        phase.getName(),
                        offset,
                        changelogLag,
                        inputLag,
                        shownVerdict,
                        isBlocked,
                        processedCount,
                        copy.getDiskBytes())
                .withWarmUpPending(isWarmUpPending(phase))
                .withTransfer(copy.getTransferProgress())
                .withPartitioningUnchecked(phase instanceof Phase.Running running
                        && !running.task().getExecution().checksPartitioning());
    }
}
