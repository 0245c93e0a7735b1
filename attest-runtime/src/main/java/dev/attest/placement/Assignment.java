package dev.attest.placement;

import dev.attest.control.ControlRecord.Placement;
import dev.attest.control.WorkerId;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The actual placement of one task while {@link MoveReconciler} edits it. */
final class Assignment {
    final TaskView task;

    /** The owner and then the standbys that the task should have. */
    final List<WorkerView> target;

    final List<WorkerView> standbys;

    @Nullable
    WorkerView owner;

    /** A standby that must stay whatever the target says, because it is about to replace the owner. */
    @Nullable
    WorkerView nextOwner;

    Assignment(ClusterView cluster, TaskView task, List<WorkerView> target) {
        this.task = task;
        this.target = target;
        owner = cluster.findOwner(task);
        standbys = cluster.resolveRestarts(task.getPlacement().standbys());
        standbys.remove(owner);
    }

    /** The previous owner's directory becomes the first standby. */
    void setOwner(@Nullable WorkerView next, ClusterView cluster) {
        if (owner != null) {
            standbys.remove(cluster.resolveRestart(owner));
            standbys.add(0, cluster.resolveRestart(owner));
        }
        standbys.remove(next);
        owner = next;
    }

    void prepareNextOwner(WorkerView next) {
        nextOwner = next;
        if (!standbys.contains(next)) {
            standbys.add(next);
        }
    }

    /** Puts a caught-up standby first, where it succeeds a dead owner, if the first one could not. */
    void selectSuccessor() {
        if (standbys.size() < 2 || owner == null || !owner.acceptsTasks()) {
            return;
        }
        WorkerView first = standbys.get(0);
        if (first.status() != WorkerView.Status.PENDING && !(first.canRun(task) && first.hasCopy(task))) {
            standbys.sort(Comparator.comparing(worker -> !(worker.canRun(task) && worker.isCaughtUp(task))));
        }
    }

    /** Returns whether the owner has a rebuild or a long replay ahead of it. */
    boolean isOwnerRestoring() {
        return owner != null
                && owner.hasPhase(task, PhaseName.ACQUIRING)
                && owner.reports(
                        task, copy -> copy.changelogLag() > CopyReport.MAX_CAUGHT_UP_LAG || copy.isRebuilding());
    }

    Placement toPlacement(List<Long> revokedClaims) {
        WorkerId ownerId = owner == null ? null : owner.id();
        List<WorkerId> standbyIds = listIds(standbys);
        List<WorkerId> targetIds = listIds(target);
        boolean isAtTarget = targetIds.equals(TaskView.listWorkers(ownerId, standbyIds));
        return new Placement(task.partition(), ownerId, standbyIds, revokedClaims, isAtTarget ? List.of() : targetIds);
    }

    private static List<WorkerId> listIds(List<WorkerView> workers) {
        List<WorkerId> ids = new ArrayList<>(workers.size());
        workers.forEach(worker -> ids.add(worker.id()));
        return ids;
    }
}
