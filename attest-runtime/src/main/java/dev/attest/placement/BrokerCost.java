package dev.attest.placement;

import dev.attest.placement.TargetDraft.Entry;
import dev.attest.placement.TargetDraft.Group;
import dev.attest.placement.TargetDraft.Node;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Swaps tasks between workers until each worker's tasks lead on few brokers, because the cost of a transaction grows with
 * the brokers that it touches.
 *
 * <p>A task is an outlier if its leader is not among its worker's most frequent ones. It counts twice
 * unless its leader is the next most frequent, so that outliers do not accumulate on one worker. A swap lowers the number of
 * outliers, or keeps it and raises the sum of the squared task counts per worker and leader. No swap adds
 * imbalance that {@link LoadCost} would act on.
 */
final class BrokerCost {
    /** Outweighs any change of the squared task counts. */
    private static final long OUTLIER_COST = 1L << 32;

    /** {@code counterpart} is null if {@code partner} returns no task. */
    private record Swap(Entry entry, Node partner, @Nullable Entry counterpart) {}

    private final TargetDraft draft;
    private final SearchBudget budget;

    private final int maxGroupCount;
    private final double meanUtilization;
    private boolean mayTransfer;

    private BrokerCost(TargetDraft draft) {
        this.draft = draft;
        budget = draft.startStage();

        List<Node> nodes = draft.available;
        maxGroupCount = (draft.groups.size() - 1) / Math.max(1, nodes.size()) + 2;
        meanUtilization = nodes.stream().mapToDouble(node -> node.load).sum()
                / nodes.stream().mapToInt(node -> node.worker.threadCount()).sum();
    }

    static void regroup(TargetDraft draft) {
        BrokerCost cost = new BrokerCost(draft);
        for (Node node : draft.rotate(draft.available)) {
            cost.mayTransfer = cost.isTransferJustified(node);
            for (Swap swap = cost.findSwap(node); swap != null; swap = cost.findSwap(node)) {
                swap.entry().replace(node, swap.partner());
                if (swap.counterpart() != null) {
                    swap.counterpart().replace(swap.partner(), node);
                }
            }
        }
    }

    /** A few tasks of one further broker, which any move for load can cause, are not worth a large copy. */
    private boolean isTransferJustified(Node node) {
        int mainCount = node.countsByGroup.values().stream()
                .sorted(Comparator.reverseOrder())
                .limit(maxGroupCount - 1L)
                .mapToInt(Integer::intValue)
                .sum();
        return node.countsByGroup.size() > maxGroupCount
                || mainCount < draft.settings.minGroupedShare() * node.owned.size();
    }

    /** Tries to give away a task of the worker's rarest broker first. */
    private @Nullable Swap findSwap(Node node) {
        List<Group> groups = new ArrayList<>(node.countsByGroup.keySet());
        groups.sort(Comparator.comparingInt(node::countTasks));
        Swap swap = null;
        for (int i = 0; swap == null && i < groups.size() - 1 && !budget.isExhausted(); i++) {
            swap = findBestSwap(node, groups.get(i));
        }
        return swap;
    }

    private @Nullable Swap findBestSwap(Node node, Group given) {
        boolean hasOutliers = node.countsByGroup.size() > maxGroupCount;
        Set<Node> partners = new LinkedHashSet<>(given.owners);
        if (hasOutliers) {
            node.countsByGroup.keySet().forEach(group -> partners.addAll(group.owners));
        }
        partners.removeIf(partner -> partner == node || !partner.worker.isAvailable());
        Swap best = null;
        long bestGain = 0;
        for (Node partner : partners) {
            List<@Nullable Group> returnedGroups = new ArrayList<>(partner.countsByGroup.keySet());
            returnedGroups.remove(given);
            if (!hasOutliers) {
                // Exchanging the only task of one broker for that of another leaves the partner with a broker less.
                returnedGroups.removeIf(group -> node.countTasks(group) == 0 && partner.countTasks(group) > 1);
            } else if (partner.worker.threadCount() == node.worker.threadCount()) {
                // Between workers of unequal size, a move without a counterpart can undo a move for load.
                returnedGroups.add(null);
            }
            for (Group returned : returnedGroups) {
                long gain = computeGain(node, given, returned) + computeGain(partner, returned, given);
                Swap swap = gain > bestGain ? selectTasks(node, given, partner, returned) : null;
                if (swap != null) {
                    best = swap;
                    bestGain = gain;
                }
            }
        }
        return best;
    }

    private long computeGain(Node node, @Nullable Group removed, @Nullable Group added) {
        return computeCost(node, null, null) - computeCost(node, removed, added);
    }

    /** Returns the worker's cost after it has lost a task of {@code removed} and gained one of {@code added}. */
    private long computeCost(Node node, @Nullable Group removed, @Nullable Group added) {
        int[] counts = new int[node.countsByGroup.size() + 1];
        budget.addVisits(counts.length / 2);
        int index = 0;
        counts[index++] = added != null && node.countTasks(added) == 0 ? 1 : 0;
        for (Group group : node.countsByGroup.keySet()) {
            counts[index++] = node.countTasks(group) + (group == added ? 1 : 0) - (group == removed ? 1 : 0);
        }
        Arrays.sort(counts);
        long cost = 0;
        for (int i = 0; i < counts.length; i++) {
            int outlierWeight = Math.max(0, Math.min(2, counts.length - maxGroupCount - i));
            cost += counts[i] * (outlierWeight * OUTLIER_COST - counts[i]);
        }
        return cost;
    }

    /** Finds tasks of {@code given} and {@code returned} whose exchange keeps the balance. */
    private @Nullable Swap selectTasks(Node node, Group given, Node partner, @Nullable Group returned) {
        double imbalance = computeImbalance(node, 0) + computeImbalance(partner, 0);
        List<@Nullable Entry> counterparts = new ArrayList<>();
        if (returned == null) {
            counterparts.add(null);
        } else {
            counterparts.addAll(listMovableTasks(partner, returned, node));
        }
        for (Entry entry : listMovableTasks(node, given, partner)) {
            for (Entry counterpart : counterparts) {
                budget.addVisits(1);
                double movedLoad = entry.task.weight() - (counterpart == null ? 0 : counterpart.task.weight());
                if (computeImbalance(node, -movedLoad) + computeImbalance(partner, movedLoad) <= imbalance) {
                    return new Swap(entry, partner, counterpart);
                }
            }
        }
        return null;
    }

    /** Lists first the tasks of which {@code receiver} has a copy, then those whose replicas suit it better. */
    private List<Entry> listMovableTasks(Node donor, Group group, Node receiver) {
        budget.addVisits(donor.owned.size());
        return donor.owned.stream()
                .filter(entry -> entry.group == group && draft.canMove(entry, receiver))
                .filter(entry -> mayTransfer || draft.isSmall(entry) || draft.hasCopy(entry, receiver))
                .sorted(Comparator.<Entry, Boolean>comparing(entry -> !draft.hasCopy(entry, receiver))
                        .thenComparingInt(receiver::countNewReplicas))
                .toList();
    }

    private double computeImbalance(Node node, double addedLoad) {
        double deviation = Math.abs(node.getUtilization(addedLoad) - meanUtilization);
        double excess = Math.max(0, deviation - draft.settings.minGain() / 2 * meanUtilization);
        return excess * excess * node.worker.threadCount();
    }
}
