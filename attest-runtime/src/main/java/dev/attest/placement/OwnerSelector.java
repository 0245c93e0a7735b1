package dev.attest.placement;

import dev.attest.membership.Heartbeat;
import dev.attest.placement.ClusterView.Startup;
import dev.attest.placement.WorkerView.Status;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives a task whose owner cannot keep it to the copy that can run it soonest, whatever the target says. */
final class OwnerSelector {
    /** The time for which a stop that may not await restarts waits for a warm-up. */
    static final long MAX_WARM_UP_WAIT_MS = 5_000;

    /** The same for any other stop. Each wait also delays the later stops, whose grace period is commonly 120 s. */
    static final long MAX_ORDERED_WARM_UP_WAIT_MS = 45_000;

    private final ClusterView cluster;
    private final ReconcilerSettings settings;
    private final StopOrder stopOrder;
    private final Map<WorkerView, Double> loads = new HashMap<>();

    /** The part of {@link #loads} whose acquisition is in progress. */
    private final Map<WorkerView, Double> arrivingLoads = new HashMap<>();

    /** The part of {@link #loads} that is running. */
    private final Map<WorkerView, Double> runningLoads = new HashMap<>();

    OwnerSelector(ClusterView cluster, ReconcilerSettings settings, List<Assignment> assignments) {
        this.settings = settings;
        this.cluster = cluster;
        stopOrder = new StopOrder(cluster, assignments, settings.minCopyBytes());
        assignments.forEach(this::addOwnerLoad);
    }

    private void addOwnerLoad(Assignment assignment) {
        WorkerView owner = assignment.owner;
        addLoad(assignment, owner);
        if (owner != null && !owner.hasPhase(assignment.task, PhaseName.HALTED) && !assignment.isOwnerRestoring()) {
            (owner.hasPhase(assignment.task, PhaseName.RUNNING) ? runningLoads : arrivingLoads)
                    .merge(owner, assignment.task.weight(), Double::sum);
        }
    }

    private void addLoad(Assignment assignment, @Nullable WorkerView worker) {
        if (worker != null) {
            loads.merge(worker, assignment.task.weight(), Double::sum);
        }
    }

    private void setOwner(Assignment assignment, @Nullable WorkerView next) {
        assignment.setOwner(next, cluster);
        addOwnerLoad(assignment);
    }

    void selectOwner(Assignment assignment) {
        TaskView task = assignment.task;
        WorkerView owner = assignment.owner;
        if (owner == null || owner.hasFailed() || owner.isBlocked(task)) {
            failOver(assignment);
        } else if (owner.status() == Status.LEAVING) {
            if (!stopOrder.isQueued(assignment)) {
                evacuateOwner(assignment, owner);
            }
        } else if (owner.isCutOff() && owner.reports(task, Heartbeat::hasMovableStall)) {
            handOver(assignment, owner, worker -> canAdvanceInstead(task, owner, worker));
        } else if (owner.isDegraded() && owner.hasPhase(task, PhaseName.RUNNING)) {
            relieveOwner(assignment, owner);
        } else if (assignment.isOwnerRestoring()) {
            raceOwner(assignment, owner);
        } else if (owner.hasPhase(task, PhaseName.RESTORING) || owner.hasPhase(task, PhaseName.STANDBY)) {
            cancelTransferIfBehind(assignment, owner);
        }
    }

    private void evacuateOwner(Assignment assignment, WorkerView owner) {
        if (stopOrder.awaitsStandby(assignment)) {
            handOver(assignment, owner, worker -> assignment.standbys.contains(worker) && !worker.lagsBehind(owner));
        } else if (!handOver(assignment, owner, worker -> !worker.lagsBehind(owner))
                && !handOver(assignment, owner, worker -> true)
                && !cluster.hasPendingWorker()) {
            releaseTask(assignment);
        }
    }

    /** A worker measures its speed once it has a copy. Selecting among the first results would send all tasks to one worker. */
    private void relieveOwner(Assignment assignment, WorkerView owner) {
        handOver(
                assignment,
                owner,
                worker -> (worker.isAvailable() || (worker.status() == Status.LEAVING && !worker.isDegraded()))
                        && !worker.missesBroker()
                        && (!worker.hasRecentSpeed() || worker.isMuchFasterThan(owner)));
    }

    /** The previous owner runs a task until the receiver claims it, which a receiver that has fallen behind does not. */
    private void cancelTransferIfBehind(Assignment assignment, WorkerView receiver) {
        TaskView task = assignment.task;
        if (!receiver.isCaughtUp(task)
                && !task.hasClaim(receiver.id())
                && task.unchangedMs() >= settings.acquisitionTimeoutMs()) {
            WorkerView previous = findBestCopy(
                    assignment, null, worker -> worker.hasPhase(task, PhaseName.RUNNING) && task.hasClaim(worker.id()));
            if (previous != null) {
                setOwner(assignment, previous);
            }
        }
    }

    /** The new owner misses no broker of the task, or none at all, so the task never moves back for this reason. */
    private static boolean canAdvanceInstead(TaskView task, WorkerView owner, WorkerView worker) {
        List<Integer> missed = owner.reachability().unreachable();
        List<Integer> reached = worker.reachability().reachable();
        Set<Integer> needed = task.brokers().leaders();
        return Collections.disjoint(missed, needed)
                ? !worker.missesBroker() && reached.containsAll(missed)
                : reached.containsAll(needed);
    }

    private void failOver(Assignment assignment) {
        TaskView task = assignment.task;
        WorkerView owner = assignment.owner;
        WorkerView previous = owner != null || assignment.standbys.isEmpty() ? owner : assignment.standbys.get(0);
        if (previous != null && previous.status() == Status.PENDING) {
            return;
        }
        WorkerView restarted = previous == null ? null : cluster.resolveRestart(previous);
        WorkerView best = cluster.startup == Startup.COMPLETE
                ? findBestCopy(assignment, restarted, worker -> true)
                : findBestCopy(assignment, restarted, worker -> worker.equals(restarted) && worker.hasCopy(task));
        if (best == null && cluster.startup == Startup.AWAITING_DISKS) {
            best = findBestCopy(
                    assignment, restarted, worker -> assignment.standbys.contains(worker) && worker.hasCopy(task));
        }
        if (best == null && cluster.isComplete) {
            best = selectBuilder(assignment, worker -> worker.canRun(task));
            if (best == null && (owner == null || owner.hasFailed())) {
                // Every copy is blocked. An owner retries, and its disk may have recovered.
                best = selectBuilder(assignment, WorkerView::acceptsTasks);
            }
        }
        if (best != null) {
            setOwner(assignment, best);
        } else if (owner != null && owner.status() == Status.LEAVING) {
            releaseTask(assignment);
        }
    }

    /**
     * Moves the task to a worker that meets {@code condition}. The owner keeps it until that worker's copy is as good as
     * its own.
     *
     * @return false if there is no such worker
     */
    private boolean handOver(Assignment assignment, WorkerView owner, Predicate<WorkerView> condition) {
        TaskView task = assignment.task;
        WorkerView best = findBestCopy(assignment, null, condition);
        best = best != null ? best : selectBuilder(assignment, condition.and(worker -> worker.canRun(task)));
        if (best == null) {
            return false;
        }
        // A leaving owner still runs the task. It does not wait for transfers of other tasks, which defer the warm-up.
        boolean awaitsReceiver = owner.status() == Status.LEAVING
                && ((best.isWarmUpPending(task) && !best.isReceivingFiles() && mayAwaitWarmUp(owner))
                        || (owner.hasPhase(task, PhaseName.RUNNING) && !fitsInBatch(task, best)));
        boolean lacksCapacity =
                owner.isDegraded() && owner.acceptsTasks() && (best.isLagging() || !best.isMuchFasterThan(owner));
        if ((best.isCaughtUp(task) && !awaitsReceiver && !lacksCapacity)
                || owner.hasPhase(task, PhaseName.HALTED)
                || (!owner.hasCopy(task) && best.getOffset(task) >= owner.getOffset(task))) {
            setOwner(assignment, best);
        } else {
            assignment.prepareNextOwner(best);
            addLoad(assignment, best);
        }
        return true;
    }

    private static boolean mayAwaitWarmUp(WorkerView owner) {
        return owner.departure().durationMs()
                < (owner.departure().mayAwaitRestarts() && !owner.isDegraded() && !owner.isCutOff()
                        ? MAX_ORDERED_WARM_UP_WAIT_MS
                        : MAX_WARM_UP_WAIT_MS);
    }

    /** A batch at most doubles the load that {@code receiver} runs, so a slow one lags before it has all tasks. */
    private boolean fitsInBatch(TaskView task, WorkerView receiver) {
        Double arrivingLoad = arrivingLoads.get(receiver);
        return arrivingLoad == null || arrivingLoad + task.weight() <= runningLoads.getOrDefault(receiver, 0.0);
    }

    /** A worker cannot exit while it is an owner. The first standby gets the task at the next start. */
    private void releaseTask(Assignment assignment) {
        if (!assignment.target.isEmpty()
                && assignment.standbys.contains(assignment.target.get(0))
                && !assignment.target.get(0).isRebuilding(assignment.task)) {
            setOwner(assignment, assignment.target.get(0));
        }
        setOwner(assignment, null);
    }

    /**
     * Opens the best other copy beside a restoring owner, and switches to it if it is well ahead. A disk that returns
     * during a rebuild does not have to catch up first, because it replays faster as the owner.
     */
    private void raceOwner(Assignment assignment, WorkerView owner) {
        TaskView task = assignment.task;
        WorkerView best = findBestCopy(assignment, null, worker -> !worker.missesBroker());
        if (best == null) {
            return;
        }
        long lead = best.getOffset(task) - owner.getOffset(task);
        boolean isAhead = lead > Math.min(CopyReport.MAX_CAUGHT_UP_LAG, best.getOffset(task) / 2 + 2);
        boolean isSooner = best.isCaughtUp(task)
                ? owner.isRebuilding(task) || task.unchangedMs() >= settings.acquisitionTimeoutMs()
                : owner.isRebuilding(task)
                        && !best.reports(task, CopyReport::isRebuilding)
                        && owner.reports(task, copy -> copy.changelogLag() >= 0 && lead > copy.changelogLag() / 2);
        if (isAhead && isSooner) {
            setOwner(assignment, best);
        } else if (lead > 0 || best.getOffset(task) == 0) {
            assignment.prepareNextOwner(best);
        }
    }

    /** Returns the worker whose copy needs the least restoring. {@code restarted} has the previous owner's directory. */
    private @Nullable WorkerView findBestCopy(
            Assignment assignment, @Nullable WorkerView restarted, Predicate<WorkerView> condition) {
        TaskView task = assignment.task;
        return cluster.getHolders(task).stream()
                .filter(worker -> !worker.equals(assignment.owner) && condition.test(worker))
                .filter(worker -> worker.canRun(task) || stopOrder.canTakeOver(assignment, worker))
                .filter(worker -> worker.getOffset(task) >= 0 || assignment.standbys.contains(worker))
                .min(Comparator.<WorkerView>comparingInt(worker -> rankCopy(assignment, worker, restarted))
                        .thenComparing(worker -> !worker.acceptsTasks())
                        .thenComparing(WorkerView::missesBroker)
                        .thenComparing(WorkerView::isDegraded)
                        .thenComparingLong(worker -> worker.isCaughtUp(task) ? 0 : -worker.getOffset(task))
                        .thenComparing(worker -> worker.isWarmUpPending(task))
                        .thenComparing(worker -> assignment.target.indexOf(worker) != 0)
                        .thenComparingDouble(worker -> getUtilization(worker, task)))
                .orElse(null);
    }

    /** A closed copy's offset is that of its last checkpoint, or unknown, so its last role says more. */
    private static int rankCopy(Assignment assignment, WorkerView worker, @Nullable WorkerView restarted) {
        if (worker.isCaughtUp(assignment.task)) {
            return 0;
        }
        if (worker.getOffset(assignment.task) < 0) {
            return 4;
        }
        if (worker.equals(restarted)) {
            return 1;
        }
        return assignment.standbys.contains(worker) && worker.hasPhase(assignment.task, PhaseName.CLOSED) ? 2 : 3;
    }

    /** Returns the worker that should build a copy because none has one. */
    private @Nullable WorkerView selectBuilder(Assignment assignment, Predicate<WorkerView> condition) {
        return Stream.concat(assignment.standbys.stream(), assignment.target.stream())
                .filter(condition)
                .findFirst()
                .or(() -> cluster.candidates.stream()
                        .filter(condition)
                        .min(Comparator.<WorkerView, Boolean>comparing(worker -> !worker.isAvailable())
                                .thenComparing(worker -> worker.isLagging() || worker.isStarting())
                                .thenComparingDouble(worker -> getUtilization(worker, assignment.task))))
                .orElse(null);
    }

    private double getUtilization(WorkerView worker, TaskView added) {
        return (loads.getOrDefault(worker, 0.0) + added.weight()) / worker.threadCount();
    }
}
