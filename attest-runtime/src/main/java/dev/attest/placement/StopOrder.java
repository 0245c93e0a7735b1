package dev.attest.placement;

import dev.attest.placement.WorkerView.Status;
import dev.attest.task.PhaseName;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * Lets stopping workers that share a task exit one after another, in the order of their signals. Each runs its tasks until
 * the previous one is back with its disk, so a rolling restart of any speed needs no new copy, and no task is without a
 * running worker (journal/rolling-restart.md). The earliest stop waits for no other, so the waits have no cycle.
 */
final class StopOrder {
    /** The largest difference between two stops that count as simultaneous. */
    static final long SIMULTANEOUS_STOP_MS = 500;

    private final ClusterView cluster;
    private final long smallCopyBytes;

    /** The disks that are back, in a process that can run no task yet. */
    private final Set<UUID> refusingDirectories;

    /** The workers that cannot exit before another has restarted. */
    private final Set<WorkerView> queuedWorkers = new HashSet<>();

    StopOrder(ClusterView cluster, List<Assignment> assignments, long smallCopyBytes) {
        this.cluster = cluster;
        this.smallCopyBytes = smallCopyBytes;
        refusingDirectories = cluster.workers.stream()
                .filter(worker -> worker.departure().isAwaitingAgreement())
                .map(worker -> worker.id().directoryId())
                .collect(Collectors.toSet());
        for (Assignment assignment : assignments) {
            if (assignment.owner != null && awaitsStandby(assignment)) {
                List<WorkerView> receivers = assignment.standbys.stream()
                        .filter(worker -> worker.canRun(assignment.task) || canTakeOver(assignment, worker))
                        .toList();
                queuedWorkers.addAll(receivers.isEmpty() ? List.of(assignment.owner) : receivers);
            }
        }
        queuedWorkers.removeIf(worker -> !mayWait(worker) || worker.isDegraded());
    }

    /** Returns whether the owner keeps the task for now: its exit would come no sooner, and its code is compiled. */
    boolean isQueued(Assignment assignment) {
        WorkerView owner = assignment.owner;
        return owner != null
                && queuedWorkers.contains(owner)
                && owner.hasCopy(assignment.task)
                && !owner.hasPhase(assignment.task, PhaseName.HALTED)
                && !assignment.isOwnerRestoring();
    }

    /** Returns whether the owner is stopping, and waits for one of the standbys instead of building a copy. */
    boolean awaitsStandby(Assignment assignment) {
        WorkerView owner = assignment.owner;
        if (owner == null || !mayWait(owner) || cluster.candidates.isEmpty()) {
            return false;
        }
        TaskView task = assignment.task;
        return assignment.standbys.stream().anyMatch(worker -> isAwaited(task, owner, worker))
                && assignment.standbys.stream().noneMatch(worker -> canReceive(task, owner, worker))
                && assignment.target.stream().noneMatch(worker -> canReceive(task, owner, worker));
    }

    /** Returns whether {@code worker} may get the task although it is stopping. It then waits in place of the owner. */
    boolean canTakeOver(Assignment assignment, WorkerView worker) {
        TaskView task = assignment.task;
        WorkerView owner = assignment.owner;
        // A worker without a running task is about to exit, or cannot run any.
        if (worker.status() != Status.LEAVING
                || !worker.isCaughtUp(task)
                || !worker.isRunningTasks()
                || worker.isBlocked(task)
                || worker.isCutOff()
                || cluster.candidates.isEmpty()) {
            return false;
        }
        boolean isPlannedMove =
                owner != null && owner.status() == Status.LEAVING && !owner.isCutOff() && !owner.isBlocked(task);
        return owner == null || !isPlannedMove || (stopsBefore(owner, worker) && awaitsStandby(assignment));
    }

    private static boolean mayWait(WorkerView worker) {
        return worker.departure().mayAwaitRestarts() && !worker.isCutOff();
    }

    private static boolean canReceive(TaskView task, WorkerView owner, WorkerView worker) {
        return worker.canRun(task) && !worker.lagsBehind(owner);
    }

    /** A simultaneous stop of both copies is more often a scale-down than a restart, and a small copy is cheap. */
    private boolean isAwaited(TaskView task, WorkerView owner, WorkerView standby) {
        if (refusingDirectories.contains(standby.id().directoryId())) {
            return false;
        }
        if (standby.status() != Status.LEAVING) {
            return standby.status() != Status.GONE && !standby.isBlocked(task);
        }
        long gapMs =
                Math.abs(owner.departure().durationMs() - standby.departure().durationMs());
        return gapMs > SIMULTANEOUS_STOP_MS || cluster.getCopyBytes(task) > smallCopyBytes;
    }

    /** The tasks of a degraded worker should leave it soon, so it stops first. */
    private static boolean stopsBefore(WorkerView first, WorkerView second) {
        if (first.isDegraded() != second.isDegraded()) {
            return first.isDegraded();
        }
        long leadMs = first.departure().durationMs() - second.departure().durationMs();
        return leadMs != 0
                ? leadMs > 0
                : first.id().processId().compareTo(second.id().processId()) < 0;
    }
}
