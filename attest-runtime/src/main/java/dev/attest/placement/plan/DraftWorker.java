package dev.attest.placement.plan;

import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A worker and the totals of what a {@link Draft} gives it. {@link DraftTask} keeps the totals up to date. */
final class DraftWorker {
    /** The state that a worker restores at once for optional copies. One copy is always allowed. */
    private static final long RESTORE_BUDGET_BYTES = 512L << 20;

    final Member member;

    /** The tasks that it owns once all moves have completed. */
    final Set<DraftTask> tasks = new LinkedHashSet<>();

    /** The number of {@link #tasks} for each broker that leads one. */
    final Map<LeaderGroup, Integer> taskCountsByGroup = new LinkedHashMap<>();

    /** The tasks of which it reports a usable copy. */
    final List<DraftTask> copiedTasks = new ArrayList<>();

    double load;
    int standbyCount;
    long restoreBytes;

    DraftWorker(Member member) {
        this.member = member;
    }

    Member.Status getStatus() {
        return member.status();
    }

    boolean hasFailed() {
        return getStatus().isDead() || getStatus() == Member.Status.STALLED;
    }

    @Nullable
    CopyReport getCopy(DraftTask task) {
        return member.copies().get(task.partition);
    }

    boolean hasPhase(DraftTask task, PhaseName phase) {
        CopyReport copy = getCopy(task);
        return copy != null && copy.phase() == phase;
    }

    /** Returns the changelog offset of its copy, or -1 if it has no usable state. */
    long getOffset(DraftTask task) {
        CopyReport copy = getCopy(task);
        return copy == null ? -1 : copy.changelogOffset();
    }

    boolean isBlocked(DraftTask task) {
        CopyReport copy = getCopy(task);
        return copy != null && copy.isBlocked();
    }

    boolean canRun(DraftTask task) {
        return getStatus().acceptsTasks() && !isBlocked(task);
    }

    boolean isCaughtUp(DraftTask task) {
        CopyReport copy = getCopy(task);
        if (copy == null) {
            return false;
        }
        // A worker that was cut off reports these phases until it learns of the fence.
        boolean isActive = copy.phase() == PhaseName.RUNNING || copy.phase() == PhaseName.SUSPENDED;
        return isActive ? this == task.owner || hasClaim(task) : copy.isCaughtUpStandby();
    }

    private boolean hasClaim(DraftTask task) {
        return task.state.control().claims().stream()
                .anyMatch(claim -> claim.value().worker().equals(member.id()));
    }

    /** Returns whether it cannot build copies and may need to for {@code task}. A retained copy can be incomplete. */
    boolean isRebuildStalled(DraftTask task) {
        return member.areRebuildsStalled()
                && (getOffset(task) < 0
                        || isBuildingStandby(task)
                        || (hasPhase(task, PhaseName.CLOSED) && !task.isPlacedOn(this)));
    }

    boolean isBuildingStandby(DraftTask task) {
        return hasPhase(task, PhaseName.RESTORING) && OwnerSelector.isRebuilding(getCopy(task));
    }

    boolean hasRestoreBudget() {
        return restoreBytes < RESTORE_BUDGET_BYTES;
    }

    boolean sharesZone(DraftWorker other) {
        return !member.zone().isEmpty() && member.zone().equals(other.member.zone());
    }

    int countTasks(LeaderGroup group) {
        return taskCountsByGroup.getOrDefault(group, 0);
    }

    /** Returns its load per thread after adding {@code addedLoad}. */
    double getUtilization(double addedLoad) {
        return (load + addedLoad) / member.threadCount();
    }

    /** Returns its standbys per thread after adding {@code addedCount}. */
    double getStandbyUtilization(int addedCount) {
        return (double) (standbyCount + addedCount) / member.threadCount();
    }

    void addTask(DraftTask task) {
        tasks.add(task);
        load += task.state.weight();
        setTaskCount(task.group, countTasks(task.group) + 1);
    }

    void removeTask(DraftTask task) {
        tasks.remove(task);
        load -= task.state.weight();
        setTaskCount(task.group, countTasks(task.group) - 1);
    }

    private void setTaskCount(LeaderGroup group, int count) {
        if (count == 0) {
            taskCountsByGroup.remove(group);
            group.taskCountsByWorker.remove(this);
        } else {
            taskCountsByGroup.put(group, count);
            group.taskCountsByWorker.put(this, count);
        }
    }
}
