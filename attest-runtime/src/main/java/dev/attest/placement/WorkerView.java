package dev.attest.placement;

import dev.attest.control.WorkerId;
import dev.attest.membership.Reachability;
import dev.attest.membership.SpeedReport;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One worker process in a {@link ClusterView}. Views are equal if their IDs are.
 *
 * @param copies its copies by partition; empty if it has failed
 * @param blockedPartitions the tasks whose copies on it are quarantined
 * @param isCutOff whether it has missed a broker for long enough to lose its stalled tasks
 * @param isCatchingUp whether it has recently fallen behind with its input
 * @param isDegraded whether it is a bottleneck that most other workers are not
 * @param departure {@link Departure#NONE} unless it is {@link Status#LEAVING}
 */
record WorkerView(
        WorkerId id,
        Status status,
        String zone,
        int threadCount,
        Map<Integer, CopyReport> copies,
        Set<Integer> blockedPartitions,
        Reachability reachability,
        boolean isCutOff,
        boolean isCatchingUp,
        @Nullable SpeedReport speed,
        boolean isDegraded,
        Departure departure) {
    /** What its {@link MemberState} and its failure score mean for placement. */
    enum Status {
        /** Has neither reported its copies nor timed out. Its tasks stay where they are. */
        PENDING,
        AVAILABLE,
        /** Takes over from failed workers, but gets no optional task or copy. */
        QUARANTINED,
        LEAVING,
        /** Has failed, but its copies are not replaced yet. */
        ABSENT,
        /** Has failed, and is no longer awaited. */
        GONE
    }

    /**
     * Why and since when a worker refuses tasks.
     *
     * @param isAwaitingAgreement whether it cannot run under the agreed definition, so that it is not about to restart
     * @param mayAwaitRestarts whether its stop has time to wait for a standby, and stopped workers are expected to return
     */
    record Departure(long durationMs, boolean isAwaitingAgreement, boolean mayAwaitRestarts) {
        static final Departure NONE = new Departure(0, false, false);
    }

    static WorkerView createWithoutCopies(WorkerId id, Status status, String zone) {
        return new WorkerView(
                id,
                status,
                zone,
                1,
                Map.of(),
                Set.of(),
                Reachability.UNKNOWN,
                false,
                false,
                null,
                false,
                Departure.NONE);
    }

    boolean isAvailable() {
        return status == Status.AVAILABLE;
    }

    boolean acceptsTasks() {
        return status == Status.AVAILABLE || status == Status.QUARANTINED;
    }

    boolean hasFailed() {
        return status == Status.ABSENT || status == Status.GONE;
    }

    boolean hasRecentSpeed() {
        return speed != null && speed.isRecent();
    }

    boolean isLagging() {
        return speed != null && speed.isLagging();
    }

    /** Returns whether a task of {@code owner} would wait longer here. */
    boolean lagsBehind(WorkerView owner) {
        return isLagging() && !owner.isLagging();
    }

    boolean isRunningTasks() {
        return copies.values().stream().anyMatch(copy -> copy.phase() == PhaseName.RUNNING);
    }

    /** Returns whether it runs no task, and has copies to catch up or to warm up with. Its own tasks are about to return. */
    boolean isStarting() {
        return !isRunningTasks()
                && copies.values().stream().anyMatch(copy -> copy.isRestoringOrWarmingUp() && !copy.isRebuilding());
    }

    /** {@code other} is degraded. If it has no bottleneck, no measurement shows its cause, and any speed is better. */
    boolean isMuchFasterThan(WorkerView other) {
        return speed != null
                && speed.isRecent()
                && other.speed != null
                && (!other.speed.isBottleneck()
                        || (other.speed.isRecent() && speed.speed().isMuchFasterThan(other.speed.speed())));
    }

    boolean missesBroker() {
        return !reachability.unreachable().isEmpty();
    }

    /** A broker that {@code owner} misses too already delays the task there. */
    boolean missesMoreBrokersThan(WorkerView owner) {
        return !owner.reachability.unreachable().containsAll(reachability.unreachable());
    }

    /** A transfer of files uses all of a core, but not for long. */
    boolean isReceivingFiles() {
        return copies.values().stream().anyMatch(copy -> copy.transfer() != null);
    }

    boolean isWarmUpPending(TaskView task) {
        return reports(task, CopyReport::isWarmUpPending);
    }

    boolean isBlocked(TaskView task) {
        return !blockedPartitions.isEmpty() && blockedPartitions.contains(task.partition());
    }

    boolean canRun(TaskView task) {
        return acceptsTasks() && !isBlocked(task);
    }

    /** Returns whether it reports a copy of {@code task} that meets {@code condition}. */
    boolean reports(TaskView task, Predicate<CopyReport> condition) {
        CopyReport copy = copies.get(task.partition());
        return copy != null && condition.test(copy);
    }

    boolean hasPhase(TaskView task, PhaseName phase) {
        CopyReport copy = copies.get(task.partition());
        return copy != null && copy.phase() == phase;
    }

    /** Returns the changelog offset of its copy: -1 without usable state, and 0 until the files have been opened. */
    long getOffset(TaskView task) {
        CopyReport copy = copies.get(task.partition());
        return copy == null ? -1 : copy.changelogOffset();
    }

    boolean isRebuilding(TaskView task) {
        return reports(task, CopyReport::isRebuilding)
                && (hasPhase(task, PhaseName.RESTORING) || hasPhase(task, PhaseName.ACQUIRING));
    }

    /** Returns whether it can hold {@code task} without a transfer of state. */
    boolean hasCopy(TaskView task) {
        return getOffset(task) >= 0 && !isRebuilding(task);
    }

    boolean isCaughtUp(TaskView task) {
        // A worker that was cut off reports these phases until it learns of the fence.
        return (hasPhase(task, PhaseName.RUNNING) || hasPhase(task, PhaseName.SUSPENDED))
                ? task.hasClaim(id)
                : reports(task, CopyReport::isCaughtUpStandby);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof WorkerView view && id.equals(view.id);
    }

    @Override
    public int hashCode() {
        return id.hashCode();
    }
}
