package dev.attest.cli.status;

import dev.attest.control.UpgradeStatus;
import dev.attest.control.WorkerId;
import dev.attest.placement.ClusterStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;

/** The status of an application at one time. */
public record StatusView(String applicationId, UpgradeStatus upgrade, List<WorkerRow> workers, List<TaskRow> tasks) {
    /** A live worker. {@code runningCount} and {@code standbyCount} count its copies, and {@code brokerCount} the changelog leaders of its running tasks. */
    public record WorkerRow(
            ClusterStatus.Worker worker, boolean isCoordinator, int runningCount, int standbyCount, int brokerCount) {}

    static StatusView createView(
            String applicationId,
            ClusterStatus status,
            IntFunction<Long> changelogStarts,
            Map<Integer, Long> measuredLags) {
        Map<WorkerId, Integer> runningCounts = new HashMap<>();
        Map<WorkerId, Integer> standbyCounts = new HashMap<>();
        Map<WorkerId, Set<Integer>> leaders = new HashMap<>();
        List<TaskRow> tasks = new ArrayList<>();
        boolean isDefinitionPending = !status.workers().isEmpty()
                && status.workers().stream().allMatch(ClusterStatus.Worker::isAwaitingAgreement);
        for (ClusterStatus.Task task : status.tasks()) {
            TaskRow row = TaskRow.createRow(
                    task,
                    () -> changelogStarts.apply(task.partition()),
                    measuredLags.getOrDefault(task.partition(), -1L));
            tasks.add(isDefinitionPending ? row.withPendingDefinition() : row);
            if (task.owner() != null && row.isRunning()) {
                runningCounts.merge(task.owner().workerId(), 1, Integer::sum);
                leaders.computeIfAbsent(task.owner().workerId(), id -> new HashSet<>())
                        .add(task.leader());
            }
            task.standbys().forEach(copy -> standbyCounts.merge(copy.workerId(), 1, Integer::sum));
        }
        List<WorkerRow> workers = status.workers().stream()
                .map(worker -> new WorkerRow(
                        worker,
                        worker.id().equals(status.coordinator()),
                        runningCounts.getOrDefault(worker.id(), 0),
                        standbyCounts.getOrDefault(worker.id(), 0),
                        leaders.getOrDefault(worker.id(), Set.of()).size()))
                .toList();
        return new StatusView(applicationId, status.upgrade(), workers, tasks);
    }

    /** Returns this view with a quota as the cause of every missing heartbeat of an owner. */
    StatusView withHiddenHeartbeats(String cause) {
        return new StatusView(
                applicationId,
                upgrade,
                workers,
                tasks.stream()
                        .map(task -> task.hasNoLiveOwner() ? task.withHiddenHeartbeats(cause) : task)
                        .toList());
    }

    StatusView withExceededQuota() {
        return new StatusView(
                applicationId,
                upgrade,
                workers,
                tasks.stream()
                        .map(task -> task.isOwnerSilent() ? task.withExceededQuota() : task)
                        .toList());
    }

    public long countRunningTasks() {
        return tasks.stream().filter(TaskRow::isRunning).count();
    }

    public boolean isEveryTaskRunning() {
        return countRunningTasks() == tasks.size();
    }

    public long countStalledTasks() {
        return tasks.stream().filter(task -> task.stall() != null).count();
    }

    /** Returns the number of tasks whose failover would have to restore state first. */
    public long countTasksWithoutStandby() {
        return tasks.stream()
                .filter(task -> task.standbys().stream().noneMatch(TaskRow.Standby::isCaughtUp))
                .count();
    }

    /** Returns the number of running tasks that would not detect a misrouted record. */
    public long countTasksWithoutPartitioner() {
        return tasks.stream().filter(TaskRow::isPartitioningUnchecked).count();
    }
}
