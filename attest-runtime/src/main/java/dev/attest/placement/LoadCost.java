package dev.attest.placement;

import dev.attest.placement.TargetDraft.Entry;
import dev.attest.placement.TargetDraft.Group;
import dev.attest.placement.TargetDraft.Node;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Evens out the load per thread. The least utilized worker takes a task, repeatedly. Each move leaves the receiver clearly
 * less utilized than the donor was, so that balancing ends.
 *
 * <p>Large tasks move only if some move also gains the cost of a transfer, and then until no move has the minimum
 * gain. Noise in the weights does not bridge the gap between the two thresholds.
 */
final class LoadCost {
    private final TargetDraft draft;
    private final SearchBudget budget;

    private LoadCost(TargetDraft draft) {
        this.draft = draft;
        budget = draft.startStage();
    }

    /** Moves tasks to new workers, and to all others if {@code mayOptimize}. */
    static void balance(TargetDraft draft, boolean mayOptimize) {
        List<Node> receivers = draft.available.stream()
                .filter(node -> mayOptimize
                        || Math.max(node.worker.copies().size(), node.owned.size()) + 1 <= draft.getTaskShare(node)
                        || node.owned.isEmpty())
                .toList();
        LoadCost cost = new LoadCost(draft);
        if (!cost.listReceivers(receivers, entry -> draft.isSmall(entry) ? 0 : draft.settings.transferCost())
                .isEmpty()) {
            cost.fillReceivers(cost.listReceivers(receivers, entry -> 0));
        }
    }

    /** Returns those of {@code nodes} that have room for some task, in O(tasks) for each distinct thread count. */
    private List<Node> listReceivers(List<Node> nodes, ToDoubleFunction<Entry> extraGain) {
        Map<Integer, Double> maxLoads = new HashMap<>();
        Function<Integer, Double> computeMaxLoad = threadCount -> draft.entries.stream()
                .filter(Entry::isMovable)
                .mapToDouble(entry -> computeMaxReceiverLoad(entry, threadCount, extraGain.applyAsDouble(entry)))
                .max()
                .orElse(-1);
        return nodes.stream()
                .filter(node -> node.load <= maxLoads.computeIfAbsent(node.worker.threadCount(), computeMaxLoad))
                .toList();
    }

    private double computeMaxReceiverLoad(Entry entry, int threadCount, double extraGain) {
        return (1 - draft.settings.minGain() - extraGain) * entry.getOwner().getUtilization(0) * threadCount
                - entry.task.weight();
    }

    private void fillReceivers(List<Node> receivers) {
        List<Node> remaining = new ArrayList<>(receivers);
        while (!remaining.isEmpty() && !budget.isExhausted()) {
            Node receiver = Collections.min(remaining, Comparator.comparingDouble(node -> node.getUtilization(0)));
            Entry entry = selectTask(receiver);
            if (entry == null) {
                remaining.remove(receiver);
            } else {
                entry.replace(entry.getOwner(), receiver);
            }
        }
    }

    /** Prefers a broker that {@code receiver} serves, then its copies, then the broker with most tasks per worker. */
    private @Nullable Entry selectTask(Node receiver) {
        Entry best = findBestTask(
                receiver, receiver.countsByGroup.keySet().stream().flatMap(group -> group.entries.stream()));
        if (best == null) {
            best = findBestTask(
                    receiver,
                    receiver.worker.copies().keySet().stream()
                            .filter(partition -> partition < draft.entries.size())
                            .map(draft.entries::get));
        }
        if (best != null) {
            return best;
        }
        List<Group> groups = new ArrayList<>(draft.groups.values());
        groups.sort(Comparator.comparingDouble(group -> (double) group.owners.size() / group.entries.size()));
        for (int i = 0; best == null && i < groups.size(); i++) {
            best = findBestTask(receiver, groups.get(i).entries.stream());
        }
        return best;
    }

    /** Prefers donors that stay above the receiver, then existing copies, shared replicas and the largest gain. */
    private @Nullable Entry findBestTask(Node receiver, Stream<Entry> entries) {
        ToDoubleFunction<Entry> receiverAfter = entry -> receiver.getUtilization(entry.task.weight());
        ToDoubleFunction<Entry> donorAfter = entry -> entry.getOwner().getUtilization(-entry.task.weight());
        return entries.filter(entry -> isGain(entry, receiver))
                .min(Comparator.<Entry, Boolean>comparing(
                                entry -> receiverAfter.applyAsDouble(entry) > donorAfter.applyAsDouble(entry))
                        .thenComparing(entry -> !draft.hasCopy(entry, receiver))
                        .thenComparingInt(receiver::countNewReplicas)
                        .thenComparingDouble(
                                entry -> Math.max(receiverAfter.applyAsDouble(entry), donorAfter.applyAsDouble(entry))
                                        - 2 * entry.getOwner().getUtilization(0))
                        .thenComparingInt(entry -> entry.getOwner().countTasks(entry.group)))
                .orElse(null);
    }

    private boolean isGain(Entry entry, Node receiver) {
        budget.addVisits(1);
        return draft.canMove(entry, receiver)
                && receiver.load <= computeMaxReceiverLoad(entry, receiver.worker.threadCount(), 0);
    }
}
