package dev.attest.placement;

import dev.attest.control.ControlRecord.Claim;
import dev.attest.control.ControlRecord.Placement;
import dev.attest.control.Logged;
import dev.attest.placement.WorkerView.Status;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Takes the actual placement one step towards the target. Equal inputs give equal outputs, and it keeps no state, so any
 * coordinator continues a move.
 *
 * <p>Every move has the same steps: add a standby, let it catch up, transfer the task if that is its role, and drop the
 * copy that it replaces. Only {@link OwnerSelector} departs from the target.
 */
final class MoveReconciler {
    private record Addition(Assignment assignment, WorkerView worker) {}

    /** The work in flight on one worker. */
    private static final class Inflow {
        long restoreBytes;
        long transferBytes;
        int transferCount;
        double transferWeight;
        double runningWeight;
        boolean isAcquiring;
    }

    private final ClusterView cluster;
    private final ReconcilerSettings settings;
    private final List<Assignment> assignments;
    private final Map<WorkerView, Inflow> inflows = new HashMap<>();

    private MoveReconciler(ClusterView cluster, List<List<WorkerView>> targets, ReconcilerSettings settings) {
        this.cluster = cluster;
        this.settings = settings;
        assignments = cluster.tasks.stream()
                .map(task -> new Assignment(cluster, task, targets.get(task.partition())))
                .toList();
    }

    /**
     * Returns the placements that differ from the current ones, changes of owner first.
     *
     * @param mayTransfer whether a batch of optional transfers is due
     */
    static List<Placement> computePlacements(
            ClusterView cluster, List<List<WorkerView>> targets, boolean mayTransfer, ReconcilerSettings settings) {
        MoveReconciler reconciler = new MoveReconciler(cluster, targets, settings);
        reconciler.assignments.forEach(new OwnerSelector(cluster, settings, reconciler.assignments)::selectOwner);
        if (mayTransfer) {
            reconciler.transferTasks();
        }
        reconciler.assignments.forEach(reconciler::removeStandbys);
        reconciler.addStandbys();
        reconciler.assignments.forEach(Assignment::selectSuccessor);
        return reconciler.listChanges();
    }

    private Inflow getInflow(WorkerView worker) {
        return inflows.computeIfAbsent(worker, key -> new Inflow());
    }

    private long getBytes(TaskView task) {
        return Math.max(settings.minCopyBytes(), cluster.getCopyBytes(task));
    }

    /**
     * A worker gets the lightest tasks first, in batches that add half to the load that it runs, and only while it keeps up
     * with that (journal/handover.md).
     */
    private void transferTasks() {
        int remainingCount = computeTransferLimit();
        List<Assignment> ready = new ArrayList<>();
        for (Assignment assignment : assignments) {
            WorkerView owner = assignment.owner;
            if (owner == null
                    || !(owner.acceptsTasks() || owner.status() == Status.LEAVING)
                    || owner.isBlocked(assignment.task)
                    || owner.hasPhase(assignment.task, PhaseName.HALTED)) {
                continue;
            }
            if (owner.hasPhase(assignment.task, PhaseName.RUNNING)) {
                getInflow(owner).runningWeight += assignment.task.weight();
                if (isTargetOwnerReady(assignment, owner)) {
                    ready.add(assignment);
                }
            } else if (!assignment.isOwnerRestoring()) {
                getInflow(owner).isAcquiring = true;
                remainingCount--;
            }
        }
        ready.sort(Comparator.comparingDouble(assignment -> assignment.task.weight()));
        for (Assignment assignment : ready) {
            WorkerView receiver = assignment.target.get(0);
            Inflow inflow = getInflow(receiver);
            long bytes = inflow.transferBytes + getBytes(assignment.task);
            double weight = inflow.transferWeight + assignment.task.weight();
            boolean fits = inflow.transferCount < receiver.threadCount()
                    || (weight <= inflow.runningWeight / 2 && bytes <= settings.maxBytesInFlight());
            if (remainingCount > 0 && fits && !inflow.isAcquiring && !receiver.isCatchingUp()) {
                assignment.setOwner(receiver, cluster);
                inflow.transferBytes = bytes;
                inflow.transferWeight = weight;
                inflow.transferCount++;
                remainingCount--;
            }
        }
    }

    /** Grows with the tasks of a worker too, because a batch takes as long as a commit of its donor. */
    private int computeTransferLimit() {
        int workerCount = Math.max(1, cluster.candidates.size());
        return Math.max(settings.minTransferLimit(), Math.max(workerCount, cluster.tasks.size() / workerCount) / 2);
    }

    private static boolean isTargetOwnerReady(Assignment assignment, WorkerView owner) {
        WorkerView receiver = assignment.target.isEmpty() ? null : assignment.target.get(0);
        return receiver != null
                && assignment.standbys.contains(receiver)
                && receiver.isAvailable()
                && !receiver.isBlocked(assignment.task)
                && !receiver.missesMoreBrokersThan(owner)
                && !receiver.lagsBehind(owner)
                && !receiver.isReceivingFiles()
                && !receiver.isWarmUpPending(assignment.task)
                && receiver.reports(assignment.task, CopyReport::isCaughtUpStandby);
    }

    /** A complete copy outside the target stays until enough others have caught up. */
    private void removeStandbys(Assignment assignment) {
        TaskView task = assignment.task;
        if (assignment.owner == null || !assignment.owner.acceptsTasks()) {
            // The list records which disks hold the task.
            return;
        }
        assignment.standbys.removeIf(worker -> worker.status() == Status.GONE || worker.isBlocked(task));
        if (assignment.target.containsAll(assignment.standbys)) {
            return;
        }
        long readyCount = assignment.standbys.stream()
                .filter(worker -> assignment.target.contains(worker) && worker.canRun(task) && worker.isCaughtUp(task))
                .count();
        for (WorkerView worker : List.copyOf(assignment.standbys)) {
            if (assignment.target.contains(worker)
                    || worker.equals(assignment.nextOwner)
                    || worker.status() == Status.PENDING) {
                continue;
            }
            if (readyCount < cluster.standbyCount && worker.acceptsTasks() && worker.hasCopy(task)) {
                readyCount++;
            } else {
                assignment.standbys.remove(worker);
            }
        }
    }

    /** Tasks that lack a standby come first, then future owners. */
    private void addStandbys() {
        List<Addition> additions = new ArrayList<>();
        for (Assignment assignment : assignments) {
            TaskView task = assignment.task;
            WorkerView owner = assignment.owner;
            for (WorkerView worker : assignment.standbys) {
                if (!worker.isCaughtUp(task) && !worker.hasPhase(task, PhaseName.HALTED)) {
                    getInflow(worker).restoreBytes += getBytes(task);
                }
            }
            // An owner that is still restoring should not share the brokers' bandwidth with a new standby.
            if (owner != null && owner.acceptsTasks() && owner.hasPhase(task, PhaseName.RUNNING)) {
                for (WorkerView worker : assignment.target) {
                    if (!worker.equals(owner) && !assignment.standbys.contains(worker) && worker.canRun(task)) {
                        additions.add(new Addition(assignment, worker));
                    }
                }
            }
        }
        additions.sort(Comparator.<Addition, Boolean>comparing(
                        addition -> addition.assignment().standbys.size() >= cluster.standbyCount)
                .thenComparingInt(addition -> addition.assignment().target.indexOf(addition.worker())));
        for (Addition addition : additions) {
            TaskView task = addition.assignment().task;
            Inflow inflow = getInflow(addition.worker());
            if ((inflow.restoreBytes < settings.maxBytesInFlight() && !shouldDefer(addition))
                    || addition.worker().hasCopy(task)) {
                addition.assignment().standbys.add(addition.worker());
                inflow.restoreBytes += getBytes(task);
            }
        }
    }

    /** An optional copy waits while either of its two workers is behind with its input. */
    private boolean shouldDefer(Addition addition) {
        Assignment assignment = addition.assignment();
        return assignment.standbys.size() >= cluster.standbyCount
                && cluster.getCopyBytes(assignment.task) > settings.minCopyBytes()
                && (addition.worker().isCatchingUp() || (assignment.owner != null && assignment.owner.isCatchingUp()));
    }

    private List<Placement> listChanges() {
        List<Placement> ownerChanges = new ArrayList<>();
        List<Placement> otherChanges = new ArrayList<>();
        Set<WorkerView> owners = new HashSet<>();
        assignments.stream()
                .map(assignment -> assignment.owner)
                .filter(Objects::nonNull)
                .forEach(owners::add);
        for (Assignment assignment : assignments) {
            Placement current = assignment.task.getPlacement();
            Placement next = assignment.toPlacement(listRevokedClaims(assignment, current, owners));
            if (!Objects.equals(next.owner(), current.owner())) {
                ownerChanges.add(next);
            } else if (assignment.task.control().isPlacementDerived()
                    || !next.standbys().equals(current.standbys())
                    || !next.target().equals(current.target())
                    || !current.revokedClaims().containsAll(next.revokedClaims())) {
                otherChanges.add(next);
            }
        }
        ownerChanges.addAll(otherChanges);
        return ownerChanges;
    }

    /**
     * A fence interrupts every task of the session, so it is only for a worker that cannot release its claim, or that would
     * be slow to and is none of the {@code owners}.
     */
    private List<Long> listRevokedClaims(Assignment assignment, Placement current, Set<WorkerView> owners) {
        WorkerView owner = assignment.owner;
        if (owner == null) {
            return List.of();
        }
        boolean isOverdue =
                owner.id().equals(current.owner()) && assignment.task.unchangedMs() >= settings.releaseTimeoutMs();
        List<Long> offsets = new ArrayList<>();
        for (Logged<Claim> claim : assignment.task.control().claims()) {
            if (assignment.task.control().halt() != null && claim.value().placementOffset() < 0) {
                // A recovery command sends no heartbeats. If it has died, the next command fences it.
                continue;
            }
            WorkerView holder = cluster.getWorker(claim.value().worker());
            if (!holder.equals(owner)
                    && (holder.hasFailed()
                            || (holder.isCutOff()
                                    && !Collections.disjoint(
                                            holder.reachability().unreachable(),
                                            owner.reachability().reachable()))
                            || (holder.isDegraded() && !owners.contains(holder))
                            || isOverdue
                            || current.revokedClaims().contains(claim.offset()))) {
                offsets.add(claim.offset());
            }
        }
        return offsets;
    }
}
