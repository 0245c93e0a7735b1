package dev.attest.cli.status;

import dev.attest.placement.ClusterStatus;
import dev.attest.runtime.Stall;
import dev.attest.store.TransferProgress;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import dev.attest.task.Verdict;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One task, as status output shows it.
 *
 * @param phase the owner's phase; or UNASSIGNED, ASSIGNED (not opened yet), WORKER_DOWN, UNKNOWN or HALTED
 * @param inputLag -1 if unknown
 * @param stall why the task does not advance, or null. Its duration is -1 if unknown
 * @param restoredPercent the share of its changelog or transfer that an owner which is not running yet has read, or -1
 */
public record TaskRow(
        int partition,
        String phase,
        @Nullable String worker,
        @Nullable Verdict verdict,
        long inputLag,
        @Nullable Stall stall,
        int restoredPercent,
        long diskBytes,
        boolean isPartitioningUnchecked,
        List<Standby> standbys) {
    private static final String WORKER_DOWN = "WORKER_DOWN";

    /** A copy that follows the changelog. {@code changelogLag} is -1 if unknown. */
    public record Standby(
            String worker,
            String phase,
            long changelogLag,
            boolean isCaughtUp,
            @Nullable TransferProgress transfer) {}

    /** {@code changelogStart} gives the log start offset of the task's changelog, and is called only if needed. */
    static TaskRow createRow(ClusterStatus.Task task, LongSupplier changelogStart, long measuredLag) {
        ClusterStatus.Copy owner = task.owner();
        CopyReport report = owner == null ? null : owner.report();
        String phase = owner == null ? "UNASSIGNED" : getPhase(owner);
        Verdict verdict = report == null ? null : report.verdict();
        if (task.haltReason() != null) {
            phase = PhaseName.HALTED.name();
            verdict = new Verdict(Verdict.Kind.HALT, task.haltReason());
        }
        Stall stall = findStall(task);
        if (stall == null
                && measuredLag > 0
                && (report == null || report.phase() == PhaseName.STANDBY || report.phase() == PhaseName.CLOSED)) {
            stall = new Stall(Stall.Cause.NO_LIVE_OWNER, "the task's worker has not begun to acquire it", -1);
        }
        return new TaskRow(
                task.partition(),
                phase,
                owner == null ? null : getWorkerName(owner),
                verdict,
                report != null && measuredLag < 0 && (isAdvancing(task) || report.inputLag() > 0)
                        ? report.inputLag()
                        : measuredLag,
                stall,
                report == null ? -1 : computeRestoredPercent(report, changelogStart),
                report == null ? 0 : report.diskBytes(),
                report != null && report.isPartitioningUnchecked(),
                task.standbys().stream()
                        .map(copy -> new Standby(
                                getWorkerName(copy),
                                getPhase(copy),
                                copy.report() == null ? -1 : copy.report().changelogLag(),
                                copy.worker() != null
                                        && copy.report() != null
                                        && copy.report().isCaughtUpStandby(),
                                copy.report() == null ? null : copy.report().transfer()))
                        .toList());
    }

    boolean isOwnerSilent() {
        return phase.equals(WORKER_DOWN);
    }

    boolean hasNoLiveOwner() {
        return isOwnerSilent() && stall != null && stall.cause() == Stall.Cause.NO_LIVE_OWNER;
    }

    TaskRow withHiddenHeartbeats(String cause) {
        return withStall(
                "UNKNOWN",
                new Stall(
                        Stall.Cause.UNKNOWN,
                        "the heartbeat topic accepts no write, so the task's worker can be running: " + cause,
                        -1));
    }

    TaskRow withExceededQuota() {
        return withStall(
                phase,
                new Stall(
                        Stall.Cause.THROTTLED,
                        "this Kafka user exceeds a producer quota, which holds back heartbeats; the task's worker can also be down",
                        -1));
    }

    /** Requires that every live worker awaits the agreement on its definition, which then explains a missing owner. */
    TaskRow withPendingDefinition() {
        return stall == null || stall.cause() != Stall.Cause.NO_LIVE_OWNER
                ? this
                : withStall(
                        phase,
                        new Stall(
                                Stall.Cause.UPGRADE_PENDING,
                                "no running worker has the agreed definition; 'attest upgrade' shows what the change waits for",
                                -1));
    }

    private TaskRow withStall(String newPhase, Stall newStall) {
        return new TaskRow(
                partition,
                newPhase,
                worker,
                verdict,
                inputLag,
                newStall,
                restoredPercent,
                diskBytes,
                isPartitioningUnchecked,
                standbys);
    }

    public boolean isRunning() {
        return phase.equals(PhaseName.RUNNING.name());
    }

    /** Returns whether the task runs without a stall, so that its owner's lag is current. */
    static boolean isAdvancing(ClusterStatus.Task task) {
        return task.owner() != null
                && getPhase(task.owner()).equals(PhaseName.RUNNING.name())
                && findStall(task) == null;
    }

    private static @Nullable Stall findStall(ClusterStatus.Task task) {
        ClusterStatus.Copy owner = task.owner();
        if (task.haltReason() != null) {
            return new Stall(Stall.Cause.HALTED, task.haltReason(), -1);
        }
        if (owner == null || owner.worker() == null) {
            return new Stall(
                    Stall.Cause.NO_LIVE_OWNER,
                    owner == null
                            ? "the task is not placed"
                            : "no heartbeat of the task's worker arrives: it is down, disconnected, or throttled by a producer quota",
                    -1);
        }
        CopyReport report = owner.report();
        if (report == null) {
            return null;
        }
        if (report.stall() != null) {
            return report.stall().isSignificant() ? report.stall() : null;
        }
        // Heartbeats have no stalls at feature level 1.
        if (report.phase() == PhaseName.HALTED && report.verdict() != null) {
            return new Stall(Stall.Cause.HALTED, report.verdict().reason(), -1);
        }
        return report.inputLag() < 0 ? new Stall(Stall.Cause.UNKNOWN, "the worker's log names the cause", -1) : null;
    }

    private static int computeRestoredPercent(CopyReport report, LongSupplier changelogStart) {
        if (report.transfer() != null) {
            return report.transfer().getPercent();
        }
        boolean isRestoring = report.phase() == PhaseName.ACQUIRING || report.phase() == PhaseName.RESTORING;
        if (!isRestoring || report.changelogLag() <= 0) {
            return -1;
        }
        long readCount = Math.max(0, report.changelogOffset() - changelogStart.getAsLong());
        return (int) (100 * readCount / (readCount + report.changelogLag()));
    }

    private static String getPhase(ClusterStatus.Copy copy) {
        if (copy.worker() == null) {
            return WORKER_DOWN;
        }
        return copy.report() == null ? "ASSIGNED" : copy.report().phase().name();
    }

    private static String getWorkerName(ClusterStatus.Copy copy) {
        return copy.worker() == null
                ? copy.workerId().toString()
                : copy.worker().name();
    }
}
