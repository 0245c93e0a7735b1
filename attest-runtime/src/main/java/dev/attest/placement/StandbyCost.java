package dev.attest.placement;

import dev.attest.placement.TargetDraft.Entry;
import dev.attest.placement.TargetDraft.Node;
import dev.attest.placement.WorkerView.Status;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Gives each task its standbys, on the workers with the least serious drawbacks. */
final class StandbyCost {
    // Each drawback outweighs all smaller ones.
    private static final int INHERITS_TOO_MANY = 1;
    private static final int ABOVE_SHARE = 2;
    private static final int SAME_ZONE = 4;
    private static final int CANNOT_BUILD = 8;

    private final TargetDraft draft;
    private final SearchBudget budget;
    private final ClusterView cluster;
    private final boolean hasZones;
    private final int spread;
    private double lowestUtilization = -1;

    StandbyCost(TargetDraft draft) {
        this.draft = draft;
        budget = draft.startStage();
        cluster = draft.cluster;
        hasZones = cluster.candidates.stream().map(WorkerView::zone).distinct().count() > 1;
        spread = Math.max(1, Math.min(draft.settings.minSpread() * cluster.standbyCount, draft.candidates.size() - 1));
    }

    /** Counts the workers of {@code entry} that are present or awaited. */
    static int countCopies(Entry entry) {
        int count = 0;
        for (Node node : entry.getNodes()) {
            count += node.worker.status() == Status.GONE ? 0 : 1;
        }
        return count;
    }

    void addMissingCopies(Entry entry) {
        WorkerView owner = cluster.findOwner(entry.task);
        while (!entry.getNodes().isEmpty() && countCopies(entry) <= cluster.standbyCount) {
            Node best = owner != null && isEligible(entry, draft.getNode(owner))
                    ? draft.getNode(owner)
                    : selectStandby(entry, node -> true);
            if (best == null) {
                return;
            }
            entry.edit(nodes -> nodes.add(best));
        }
    }

    /** Replaces standbys that are far from complete, and if {@code mayOptimize} also those with a drawback. */
    void relocateStandbys(Entry entry, boolean mayOptimize) {
        for (int index = 1; index < entry.getNodes().size() && !entry.isHalted; index++) {
            Node standby = entry.getNodes().get(index);
            if (standby.worker.acceptsTasks()) {
                Node next = standby.worker.hasCopy(entry.task) ? null : findRetainedCopy(entry, standby);
                next = next != null ? next : findBetterStandby(entry, standby, mayOptimize);
                if (next != null) {
                    entry.replace(standby, next);
                }
            }
        }
    }

    /** While a task lacks a standby, a closed copy replaces a rebuild that has more left to read. */
    private @Nullable Node findRetainedCopy(Entry entry, Node standby) {
        TaskView task = entry.task;
        List<WorkerView> holders = cluster.getHolders(task);
        long minOffset = standby.worker.getOffset(task) + CopyReport.MAX_CAUGHT_UP_LAG;
        long placedCount = holders.stream()
                .filter(holder -> task.control().isStandby(holder.id()) && holder.hasCopy(task))
                .count();
        return placedCount >= cluster.standbyCount
                ? null
                : findBest(
                        entry,
                        holders.stream().map(draft::getNode).toList(),
                        node -> node.worker.hasPhase(task, PhaseName.CLOSED)
                                && node.worker.getOffset(task) > minOffset
                                && computePenalty(entry, node) < SAME_ZONE);
    }

    private @Nullable Node findBetterStandby(Entry entry, Node standby, boolean mayOptimize) {
        int penalty = computePenalty(entry, standby);
        if (!mayOptimize && penalty < CANNOT_BUILD) {
            return null;
        }
        if (lowestUtilization < 0) {
            lowestUtilization = draft.available.stream()
                    .mapToDouble(node -> getUtilization(node, 1))
                    .min()
                    .orElse(0);
        }
        double tolerance = draft.settings.standbyTolerance();
        double evenRatio = (1 - tolerance) / (1 + tolerance);
        double maxUtilization = evenRatio * getUtilization(standby, 0);
        if (penalty == 0 && lowestUtilization >= maxUtilization) {
            return standby.countTasks(entry.group) > 0
                    ? null
                    : findStandbyOnBroker(entry, Math.min(lowestUtilization, getUtilization(standby, 0)) / evenRatio);
        }
        return selectStandby(
                entry,
                node -> node.worker.isAvailable()
                        && computePenalty(entry, node) < penalty + (getUtilization(node, 1) < maxUtilization ? 1 : 0));
    }

    /** A worker with only a few tasks of the broker does not count, or standbys would follow each move for load. */
    private @Nullable Node findStandbyOnBroker(Entry entry, double maxUtilization) {
        return findBest(
                entry,
                List.copyOf(entry.group.owners),
                node -> node.countTasks(entry.group) >= (1 - draft.settings.minGroupedShare()) * node.owned.size()
                        && getUtilization(node, 1) < maxUtilization
                        && computePenalty(entry, node) == 0);
    }

    /** Searches the few workers that have a copy or serve the task's broker first. */
    private @Nullable Node selectStandby(Entry entry, Predicate<Node> condition) {

        List<Node> nearby = new ArrayList<>(entry.group.owners);
        cluster.getHolders(entry.task).forEach(holder -> nearby.add(draft.getNode(holder)));
        Node best = findBest(entry, nearby, condition);
        return best != null && computePenalty(entry, best) == 0 ? best : findBest(entry, draft.candidates, condition);
    }

    private @Nullable Node findBest(Entry entry, List<Node> nodes, Predicate<Node> condition) {
        if (budget.isExhausted()) {
            return null;
        }
        budget.addVisits(nodes.size());
        return nodes.stream()
                .filter(node -> isEligible(entry, node) && condition.test(node))
                .min(Comparator.<Node>comparingInt(node -> computePenalty(entry, node))
                        .thenComparingLong(node -> -node.worker.getOffset(entry.task))
                        .thenComparing(node -> node.countTasks(entry.group) == 0)
                        .thenComparing(node -> node.standbyCount >= getShare(node))
                        .thenComparingInt(node -> node.countNewReplicas(entry))
                        .thenComparingInt(node -> rankSpread(entry, node))
                        .thenComparingDouble(node -> getUtilization(node, 1)))
                .orElse(null);
    }

    /** Spreads an owner's standbys widely, but in pairs over the workers to which a failover would add a broker. */
    private static int rankSpread(Entry entry, Node node) {
        int inheritedCount = entry.getOwner().countsByStandby.getOrDefault(node, 0);
        return inheritedCount == 1 && node.countTasks(entry.group) == 0 ? -1 : inheritedCount;
    }

    private static boolean isEligible(Entry entry, Node node) {
        return node.worker.canRun(entry.task) && !entry.getNodes().contains(node);
    }

    /** An excess of one, which any swap of roles can cause, is no drawback of a present standby: it is not worth a copy. */
    private int computePenalty(Entry entry, Node node) {
        WorkerView worker = node.worker;
        Node owner = entry.getOwner();
        int discount = entry.getNodes().contains(node) ? 2 : 0;
        int maxInheritedCount = (owner.owned.size() * cluster.standbyCount + spread - 1) / spread;
        // The tasks of a gone owner stay with their first standby.
        String zone = (owner.worker.status() == Status.GONE && entry.getNodes().size() > 1
                        ? entry.getNodes().get(1)
                        : owner)
                .worker.zone();
        // A closed copy that no placement names can be an abandoned rebuild.
        boolean cannotBuild = !worker.isAvailable()
                && !(worker.hasCopy(entry.task)
                        && (entry.task.control().isStandby(worker.id())
                                || entry.task.control().isOwner(worker.id())));
        return (cannotBuild ? CANNOT_BUILD : 0)
                + (hasZones && !zone.isEmpty() && zone.equals(worker.zone()) ? SAME_ZONE : 0)
                + (node.standbyCount - discount > (1 + draft.settings.standbyTolerance()) * getShare(node)
                        ? ABOVE_SHARE
                        : 0)
                + (owner.countsByStandby.getOrDefault(node, 0) - discount >= maxInheritedCount ? INHERITS_TOO_MANY : 0);
    }

    private double getShare(Node node) {
        return draft.getTaskShare(node) * cluster.standbyCount;
    }

    /** Returns the worker's standbys per thread after adding {@code addedCount}. */
    private static double getUtilization(Node node, int addedCount) {
        return (double) (node.standbyCount + addedCount) / node.worker.threadCount();
    }
}
