package dev.attest.placement.plan;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Places tasks of which no live worker has a copy: evenly, and with the tasks of one leader together. */
final class RebuildAssigner {
    private RebuildAssigner() {}

    static void assignOwners(Draft draft, List<DraftTask> tasks) {
        if (tasks.isEmpty() || draft.candidates.isEmpty()) {
            return;
        }
        Map<DraftWorker, Integer> quotas = computeQuotas(draft.candidates, tasks);
        List<DraftTask> sortedTasks = new ArrayList<>(tasks);
        sortedTasks.sort(Comparator.comparingInt(task -> task.state.leader()));
        for (DraftTask task : sortedTasks) {
            DraftWorker worker = selectWorker(quotas.keySet(), task);
            if (worker == null) {
                worker = selectWorker(draft.candidates, task);
            }
            if (worker == null && (task.owner == null || task.owner.hasFailed())) {
                // Every copy is blocked. An owner retries, and its disk may have recovered.
                worker = draft.candidates.get(0);
            }
            if (worker != null) {
                quotas.computeIfPresent(worker, (key, quota) -> quota == 1 ? null : quota - 1);
                OwnerSelector.replaceOwner(draft, task, worker);
            }
        }
    }

    /** Returns how many of {@code tasks} each worker takes so that the utilizations become level. */
    private static Map<DraftWorker, Integer> computeQuotas(List<DraftWorker> workers, List<DraftTask> tasks) {
        double meanWeight = tasks.stream()
                .mapToDouble(task -> task.state.weight())
                .average()
                .orElseThrow();
        Map<DraftWorker, Integer> quotas = new LinkedHashMap<>();
        PriorityQueue<DraftWorker> queue = new PriorityQueue<>(Comparator.comparingDouble(
                worker -> worker.getUtilization(meanWeight * (quotas.getOrDefault(worker, 0) + 1))));
        // Neighbors get the same broker and become each other's standbys, and workers that join together often share a
        // machine.
        workers.stream()
                .sorted(Comparator.comparing(worker -> worker.member.id().directoryId()))
                .forEach(queue::add);
        for (int i = 0; i < tasks.size(); i++) {
            DraftWorker worker = queue.remove();
            quotas.merge(worker, 1, Integer::sum);
            queue.add(worker);
        }
        return quotas;
    }

    /** Returns the first worker that already has the task's leader, or else the first that can run it. */
    private static @Nullable DraftWorker selectWorker(Collection<DraftWorker> workers, DraftTask task) {
        DraftWorker best = null;
        for (DraftWorker worker : workers) {
            if (!worker.canRun(task)) {
                continue;
            }
            if (worker.countTasks(task.group) > 0) {
                return worker;
            }
            if (best == null) {
                best = worker;
            }
        }
        return best;
    }
}
