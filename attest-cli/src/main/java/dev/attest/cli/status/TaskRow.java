package dev.attest.cli.status;

import dev.attest.placement.ClusterStatus;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import dev.attest.task.Verdict;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One task, as status output shows it.
 *
 * @param phase the owner's phase; or UNASSIGNED, ASSIGNED (not opened yet), WORKER_DOWN or HALTED
 * @param inputLag -1 if unknown
 * @param restoredPercent the share of the changelog that an owner which is not running yet has read, or -1
 */
public record TaskRow(
        int partition,
        String phase,
        @Nullable String worker,
        @Nullable Verdict verdict,
        long inputLag,
        int restoredPercent,
        long diskBytes,
        List<Standby> standbys) {
    /** A copy that follows the changelog. {@code changelogLag} is -1 if unknown. */
    public record Standby(String worker, String phase, long changelogLag, boolean isCaughtUp) {}

    /** {@code changelogStart} gives the log start offset of the task's changelog, and is called only if needed. */
    static TaskRow createRow(ClusterStatus.Task task, LongSupplier changelogStart) {
        ClusterStatus.Copy owner = task.owner();
        CopyReport report = owner == null ? null : owner.report();
        String phase = owner == null ? "UNASSIGNED" : getPhase(owner);
        Verdict verdict = report == null ? null : report.verdict();
        if (task.haltReason() != null) {
            phase = PhaseName.HALTED.name();
            verdict = new Verdict(Verdict.Kind.HALT, task.haltReason());
        }
        return new TaskRow(
                task.partition(),
                phase,
                owner == null ? null : getWorkerName(owner),
                verdict,
                report == null ? -1 : report.inputLag(),
                report == null ? -1 : computeRestoredPercent(report, changelogStart),
                report == null ? 0 : report.diskBytes(),
                task.standbys().stream()
                        .map(copy -> new Standby(
                                getWorkerName(copy),
                                getPhase(copy),
                                copy.report() == null ? -1 : copy.report().changelogLag(),
                                copy.worker() != null
                                        && copy.report() != null
                                        && copy.report().isCaughtUpStandby()))
                        .toList());
    }

    public boolean isRunning() {
        return phase.equals(PhaseName.RUNNING.name());
    }

    private static int computeRestoredPercent(CopyReport report, LongSupplier changelogStart) {
        boolean isRestoring = report.phase() == PhaseName.ACQUIRING || report.phase() == PhaseName.RESTORING;
        if (!isRestoring || report.changelogLag() <= 0) {
            return -1;
        }
        long readCount = Math.max(0, report.changelogOffset() - changelogStart.getAsLong());
        return (int) (100 * readCount / (readCount + report.changelogLag()));
    }

    private static String getPhase(ClusterStatus.Copy copy) {
        if (copy.worker() == null) {
            return "WORKER_DOWN";
        }
        return copy.report() == null ? "ASSIGNED" : copy.report().phase().name();
    }

    private static String getWorkerName(ClusterStatus.Copy copy) {
        return copy.worker() == null
                ? copy.workerId().toString()
                : copy.worker().name();
    }
}
