package dev.attest.placement.plan;

import dev.attest.placement.plan.ClusterState.Scope;
import dev.attest.task.PhaseName;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Returns tasks to the workers that lost them through a restart. Then the least utilized worker takes a task, repeatedly:
 * one of a broker that it serves, else one of a further broker. Each such move leaves the receiver clearly less utilized
 * than the donor was, so that balancing ends and noise in the weights does not restart it.
 */
final class LoadBalancer {
    /** The receiver's utilization after a move is at most this fraction of the donor's before it. */
    private static final double MOVE_THRESHOLD = 0.9;

    private static final double ROUNDING_ERROR = 1e-9;

    private final Draft draft;

    /** The workers that will get a former task back, but cannot start its move yet. */
    private final Set<DraftWorker> waitingWorkers = new HashSet<>();

    private int visitCount;

    private LoadBalancer(Draft draft) {
        this.draft = draft;
    }

    static void startMoves(Draft draft) {
        LoadBalancer balancer = new LoadBalancer(draft);
        draft.tasks.forEach(balancer::returnToFormerOwner);
        // Copying state to cover for a worker that is about to return would be wasted.
        if (draft.state.scope().includes(Scope.FILL_NEW_WORKERS) && !draft.isWorkerAway()) {
            balancer.fillReceivers();
        }
    }

    private void returnToFormerOwner(DraftTask task) {
        DraftWorker receiver = draft.findFormerOwner(task);
        // After an outage, any placement that balancing would leave alone is restored, since its standbys exist.
        double threshold = draft.state.scope().includes(Scope.SWAP_ROLES) ? 1 : MOVE_THRESHOLD;
        if (receiver != null
                && receiver.getStatus() == Member.Status.AVAILABLE
                && isOffered(task)
                && !isShortOfCopies(getDonor(task))
                && (receiver.getOffset(task) >= 0 || mayBuildCopy(receiver))
                && receiver.canRun(task)
                && threshold * receiver.getUtilization(task.state.weight())
                        <= getDonor(task).getUtilization(0) + ROUNDING_ERROR) {
            if (task.canMoveTo(receiver)) {
                task.moveTo(receiver);
            } else {
                waitingWorkers.add(receiver);
            }
        }
    }

    private static boolean isOffered(DraftTask task) {
        DraftWorker owner = task.owner;
        return owner != null
                && getDonor(task).getStatus() == Member.Status.AVAILABLE
                && !owner.hasPhase(task, PhaseName.HALTED);
    }

    private void fillReceivers() {
        List<DraftWorker> receivers = listReceivers();
        Comparator<DraftWorker> byUtilization = Comparator.comparingDouble(worker -> worker.getUtilization(0));
        while (!receivers.isEmpty() && visitCount < Draft.MAX_VISIT_COUNT) {
            DraftWorker receiver = receivers.stream().min(byUtilization).orElseThrow();
            visitCount += receivers.size() / 8;
            DraftTask task = selectTask(receiver);
            // A receiver waits for its best task, because a worse one would have to move again.
            if (task != null && task.canMoveTo(receiver)) {
                task.moveTo(receiver);
            } else {
                receivers.remove(receiver);
            }
        }
    }

    /** Returns the workers that have room for some task, in O(tasks) for each distinct thread count. */
    private List<DraftWorker> listReceivers() {
        Map<Integer, Double> maxLoads = new HashMap<>();
        List<DraftWorker> receivers = new ArrayList<>(draft.listAvailable());
        receivers.removeIf(worker -> waitingWorkers.contains(worker)
                || !(draft.state.scope().includes(Scope.SWAP_ROLES) || mayBuildCopy(worker))
                || (!worker.hasRestoreBudget() && worker.standbyCount == 0)
                || worker.load > maxLoads.computeIfAbsent(worker.member.threadCount(), this::computeMaxReceiverLoad));
        return receivers;
    }

    private boolean mayBuildCopy(DraftWorker worker) {
        return !worker.member.areRebuildsStalled()
                && (draft.state.scope().includes(Scope.BALANCE_LOAD) || isShortOfCopies(worker));
    }

    /** Returns whether {@code worker} cannot reach its share of the tasks without further copies, as a new one. */
    private boolean isShortOfCopies(DraftWorker worker) {
        return Math.max(worker.copiedTasks.size(), worker.tasks.size()) + 1 <= draft.getTaskShare(worker);
    }

    private double computeMaxReceiverLoad(int threadCount) {
        return draft.tasks.stream()
                .mapToDouble(task -> computeMaxReceiverLoad(task, threadCount))
                .max()
                .orElseThrow();
    }

    /** Returns the highest load at which a worker with {@code threadCount} threads may take {@code task}. */
    private static double computeMaxReceiverLoad(DraftTask task, int threadCount) {
        return isOffered(task)
                ? MOVE_THRESHOLD * getDonor(task).getUtilization(0) * threadCount - task.state.weight()
                : -1;
    }

    private @Nullable DraftTask selectTask(DraftWorker receiver) {
        List<DraftTask> servedTasks = new ArrayList<>();
        receiver.taskCountsByGroup.keySet().forEach(group -> servedTasks.addAll(group.tasks));
        DraftTask best = findBestTask(receiver, servedTasks);
        return best != null ? best : selectTaskOfFurtherBroker(receiver);
    }

    /** Prefers the copies that {@code receiver} has, then the broker whose workers are busiest. */
    private @Nullable DraftTask selectTaskOfFurtherBroker(DraftWorker receiver) {
        DraftTask best = findBestTask(receiver, receiver.copiedTasks);
        Map<LeaderGroup, Double> utilizations = new HashMap<>();
        List<LeaderGroup> groups = new ArrayList<>(draft.getGroups());
        groups.forEach(group -> utilizations.put(group, group.computeMeanUtilization()));
        groups.sort(Comparator.comparingDouble(group -> -utilizations.getOrDefault(group, 0.0)));
        visitCount += draft.candidates.size() / 8;
        for (int i = 0; best == null && i < groups.size(); i++) {
            best = findBestTask(receiver, groups.get(i).tasks);
        }
        return best;
    }

    private @Nullable DraftTask findBestTask(DraftWorker receiver, Collection<DraftTask> tasks) {
        visitCount += tasks.size();
        boolean mayBuildCopy = mayBuildCopy(receiver);
        Predicate<DraftTask> isAllowed = task -> receiver.load
                        <= computeMaxReceiverLoad(task, receiver.member.threadCount())
                && receiver.canRun(task)
                && (mayBuildCopy || (draft.state.scope().includes(Scope.SWAP_ROLES) && receiver.getOffset(task) >= 0));
        return tasks.stream().filter(isAllowed).min(createOrder(receiver)).orElse(null);
    }

    /** Prefers donors that stay above the receiver, then existing copies, the largest gain and a donor's rare broker. */
    private static Comparator<DraftTask> createOrder(DraftWorker receiver) {
        return Comparator.<DraftTask, Boolean>comparing(task -> receiver.getUtilization(task.state.weight())
                        > getDonor(task).getUtilization(-task.state.weight()))
                .thenComparing(task -> !task.canMoveTo(receiver))
                .thenComparing(task -> !task.isPlacedOn(receiver))
                .thenComparing(task -> receiver.getOffset(task) < 0)
                .thenComparingDouble(task -> Math.max(
                                receiver.getUtilization(task.state.weight()),
                                getDonor(task).getUtilization(-task.state.weight()))
                        - 2 * getDonor(task).getUtilization(0))
                .thenComparingInt(task -> getDonor(task).countTasks(task.group));
    }

    private static DraftWorker getDonor(DraftTask task) {
        return Objects.requireNonNull(task.getDestination());
    }
}
