package dev.attest.placement;

import dev.attest.control.WorkerId;
import dev.attest.task.CopyReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The input of {@link TargetPlanner} and {@link MoveReconciler}. Immutable. */
final class ClusterView {
    /** What a task without a live owner waits for while the cluster starts. */
    enum Startup {
        /** Workers are joining in quick succession, so each task waits for its owner's disk. */
        AWAITING_OWNERS,
        /** More workers may join, so a task waits unless its owner's or a standby's disk is back. */
        AWAITING_DISKS,
        COMPLETE
    }

    /** Includes every worker that {@link #tasks} name. */
    final List<WorkerView> workers;

    /** The workers that accept tasks. */
    final List<WorkerView> candidates;

    /** By partition. */
    final List<TaskView> tasks;

    final int standbyCount;
    final Startup startup;

    /** Whether every copy that can be expected has been reported, so that building a new one wastes nothing. */
    final boolean isComplete;

    private final Map<WorkerId, WorkerView> workersById = new HashMap<>();
    private final Map<UUID, WorkerView> candidatesByDirectory = new HashMap<>();
    private final List<List<WorkerView>> holders = new ArrayList<>();
    private final long[] copyBytes;

    ClusterView(List<WorkerView> workers, List<TaskView> tasks, int standbyCount, Startup startup) {
        this.workers = workers;
        this.tasks = tasks;
        this.standbyCount = standbyCount;
        this.startup = startup;
        candidates = workers.stream().filter(WorkerView::acceptsTasks).toList();
        candidates.forEach(worker -> candidatesByDirectory.put(worker.id().directoryId(), worker));
        isComplete = startup == Startup.COMPLETE && !hasPendingWorker();
        copyBytes = new long[tasks.size()];
        tasks.forEach(task -> holders.add(new ArrayList<>(2)));
        for (WorkerView worker : workers) {
            workersById.put(worker.id(), worker);
            for (CopyReport copy : worker.copies().values()) {
                if (copy.partition() < tasks.size()) {
                    holders.get(copy.partition()).add(worker);
                    copyBytes[copy.partition()] = Math.max(copyBytes[copy.partition()], copy.diskBytes());
                }
            }
        }
    }

    boolean hasPendingWorker() {
        return workers.stream().anyMatch(worker -> worker.status() == WorkerView.Status.PENDING);
    }

    WorkerView getWorker(WorkerId id) {
        return Objects.requireNonNull(workersById.get(id), "a control record names a worker that is not a member");
    }

    @Nullable
    WorkerView findOwner(TaskView task) {
        WorkerId owner = task.getPlacement().owner();
        return owner == null ? null : getWorker(owner);
    }

    /** Returns the process that now runs on the directory of {@code worker} if that has failed, else {@code worker}. */
    WorkerView resolveRestart(WorkerView worker) {
        return worker.hasFailed()
                ? candidatesByDirectory.getOrDefault(worker.id().directoryId(), worker)
                : worker;
    }

    /** Returns a mutable list of the present processes of {@code ids}, each once. */
    List<WorkerView> resolveRestarts(List<WorkerId> ids) {
        List<WorkerView> resolved = new ArrayList<>(ids.size());
        for (WorkerId id : ids) {
            WorkerView worker = resolveRestart(getWorker(id));
            if (!resolved.contains(worker)) {
                resolved.add(worker);
            }
        }
        return resolved;
    }

    /** Returns the workers that report a copy of {@code task}. */
    List<WorkerView> getHolders(TaskView task) {
        return holders.get(task.partition());
    }

    long getCopyBytes(TaskView task) {
        return copyBytes[task.partition()];
    }
}
