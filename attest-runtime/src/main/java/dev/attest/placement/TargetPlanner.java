package dev.attest.placement;

import dev.attest.placement.TargetDraft.Entry;
import dev.attest.placement.TargetDraft.Node;
import dev.attest.placement.WorkerView.Status;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Computes where each task and its standbys should be. It keeps no state.
 *
 * <p>It edits the stored target to lower a lexicographic cost: missing copies and shared zones ({@link StandbyCost}), then
 * uneven load ({@link LoadCost}), then brokers per worker ({@link BrokerCost}). No edit raises an earlier term, so the
 * target converges. An absent worker stays in the target, and a gone one until its copies are replaced, so a return
 * restores the earlier placement.
 */
final class TargetPlanner {
    /** The edits that a plan may make. Each scope includes the ones before it. */
    enum Scope {
        /** Only lost and missing copies are placed. */
        REPAIR,
        /** Workers with fewer copies than their share of the tasks take tasks, which needs no exact weights. */
        FILL_NEW_WORKERS,
        OPTIMIZE
    }

    private final ClusterView cluster;
    private final TargetDraft draft;

    private TargetPlanner(TargetDraft draft) {
        this.draft = draft;
        cluster = draft.cluster;
    }

    /** Returns the stored target of each task: its owner and then its standbys. */
    static List<List<WorkerView>> readTargets(ClusterView cluster) {
        return cluster.tasks.stream()
                .map(task -> cluster.resolveRestarts(task.getTarget()))
                .toList();
    }

    /** Returns the next target of each task. {@code sequence} counts the plans. */
    static List<List<WorkerView>> computeTargets(
            ClusterView cluster, Scope scope, int sequence, PlannerSettings settings, LongSupplier clockMs) {
        if (!cluster.isComplete || cluster.candidates.isEmpty()) {
            return readTargets(cluster);
        }
        TargetDraft draft = new TargetDraft(cluster, settings, sequence, clockMs);
        new TargetPlanner(draft).lowerCost(scope);
        return draft.entries.stream()
                .map(entry -> entry.getNodes().stream().map(node -> node.worker).toList())
                .toList();
    }

    private void lowerCost(Scope scope) {
        substituteEmptyWorkers();
        draft.entries.forEach(this::removeUnusableCopies);
        assignUnplacedTasks();
        // Copying state to cover for a worker that is about to return would be wasted.
        boolean mayOptimize = scope == Scope.OPTIMIZE
                && cluster.workers.stream().allMatch(worker -> worker.acceptsTasks() || !isInTarget(worker));
        if (scope != Scope.REPAIR) {
            LoadCost.balance(draft, mayOptimize);
        }
        if (mayOptimize) {
            BrokerCost.regroup(draft);
        }
        StandbyCost standbys = new StandbyCost(draft);
        draft.entries.forEach(standbys::addMissingCopies);
        draft.entries.forEach(this::removeReplacedCopies);
        draft.rotate(draft.entries).forEach(entry -> standbys.relocateStandbys(entry, mayOptimize));
    }

    private boolean isInTarget(WorkerView worker) {
        Node node = draft.getNode(worker);
        return node.standbyCount > 0 || !node.owned.isEmpty();
    }

    /** A worker that joins with an empty disk while another has failed is taken for its replacement. */
    private void substituteEmptyWorkers() {
        Iterator<WorkerView> emptyWorkers = cluster.candidates.stream()
                .filter(worker -> worker.isAvailable() && worker.copies().isEmpty() && !isInTarget(worker))
                .toList()
                .iterator();
        for (WorkerView worker : cluster.workers) {
            if (worker.hasFailed() && isInTarget(worker) && emptyWorkers.hasNext()) {
                Node failed = draft.getNode(worker);
                Node replacement = draft.getNode(emptyWorkers.next());
                draft.entries.stream()
                        .filter(entry -> entry.getNodes().contains(failed))
                        .forEach(entry -> entry.replace(failed, replacement));
            }
        }
    }

    /** The actual owner takes the place of a target owner that is blocked or quarantined. */
    private void removeUnusableCopies(Entry entry) {
        TaskView task = entry.task;
        if (!entry.getNodes().isEmpty()
                && (entry.getOwner().worker.isBlocked(task)
                        || entry.getOwner().worker.status() == Status.QUARANTINED)) {
            adoptActualOwner(entry);
        }
        removeNodes(entry, node -> node.worker.isBlocked(task));
        while (StandbyCost.countCopies(entry) > cluster.standbyCount + 1) {
            List<Node> nodes = entry.getNodes();
            Node surplus = nodes.stream()
                    .skip(1)
                    .max(Comparator.<Node, Boolean>comparing(node -> !node.worker.hasCopy(task))
                            .thenComparingInt(nodes::indexOf))
                    .orElseThrow();
            removeNodes(entry, surplus::equals);
        }
    }

    private void removeReplacedCopies(Entry entry) {
        if (StandbyCost.countCopies(entry) < entry.getNodes().size()
                && (entry.isHalted
                        || entry.getNodes().stream()
                                .allMatch(node -> !node.worker.isAvailable() || node.worker.isCaughtUp(entry.task)))) {
            if (entry.getOwner().worker.status() == Status.GONE) {
                adoptActualOwner(entry);
            }
            removeNodes(entry, node -> node.worker.status() == Status.GONE);
        }
    }

    private static void removeNodes(Entry entry, Predicate<Node> condition) {
        if (entry.getNodes().stream().anyMatch(condition)) {
            entry.edit(nodes -> nodes.removeIf(condition));
        }
    }

    private void adoptActualOwner(Entry entry) {
        WorkerView owner = cluster.findOwner(entry.task);
        if (owner != null && owner.canRun(entry.task)) {
            entry.edit(nodes -> {
                nodes.remove(draft.getNode(owner));
                nodes.add(0, draft.getNode(owner));
            });
        }
    }

    /**
     * Levels the load with the tasks that have neither a target nor a copy. Workers take the tasks of one leader after
     * another, each time the one that adds the fewest replicas.
     */
    private void assignUnplacedTasks() {
        List<Entry> unplaced = new ArrayList<>();
        draft.groups.values().forEach(group -> unplaced.addAll(group.entries));
        unplaced.removeIf(entry ->
                !entry.getNodes().isEmpty() || !cluster.getHolders(entry.task).isEmpty());
        if (unplaced.isEmpty()) {
            return;
        }
        Map<Node, Integer> quotas = new LinkedHashMap<>();
        // Neighbors get the same broker and become each other's standbys, and workers that join together often share a
        // machine. So ties go by the random directory ID.
        PriorityQueue<Node> queue = new PriorityQueue<>(
                Comparator.comparingDouble(node -> node.getUtilization(quotas.getOrDefault(node, 0) + 1)));
        draft.candidates.stream()
                .sorted(Comparator.comparing(node -> node.worker.id().directoryId()))
                .forEach(queue::add);
        for (int i = 0; i < unplaced.size(); i++) {
            Node node = queue.remove();
            quotas.merge(node, 1, Integer::sum);
            queue.add(node);
        }

        quotas.forEach((node, quota) -> {
            for (int i = 0; i < quota; i++) {
                unplaced.remove(findClosestIndex(unplaced, node)).edit(nodes -> nodes.add(node));
            }
        });
    }

    private static int findClosestIndex(List<Entry> entries, Node node) {
        int bestIndex = 0;
        int bestCount = node.countNewReplicas(entries.get(0));
        for (int index = 1;
                bestCount > 0 && index < entries.size() && entries.get(index).group == entries.get(0).group;
                index++) {
            int count = node.countNewReplicas(entries.get(index));
            if (count < bestCount) {
                bestIndex = index;
                bestCount = count;
            }
        }
        return bestIndex;
    }
}
