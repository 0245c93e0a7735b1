package dev.attest.placement.plan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Starts moves from busier to less busy workers. Each one leaves the receiver clearly less utilized than the donor
 * was, so that balancing ends and noise in the weights does not restart it.
 */
final class LoadBalancer {
    /** The receiver's utilization after a move is at most this fraction of the donor's before it. */
    private static final double MOVE_THRESHOLD = 0.9;

    /** How many of the least utilized workers, overall and with each leader, are considered for one move. */
    private static final int RECEIVER_COUNT = 8;

    private record Option(DraftTask task, DraftWorker receiver) {}

    private LoadBalancer() {}

    static void startMoves(Draft draft) {
        // Copying state to cover for a worker that is about to return would be wasted.
        if (draft.hasMember(Member.Status.ABSENT) || draft.hasMember(Member.Status.LEAVING)) {
            return;
        }
        List<DraftWorker> workers = new ArrayList<>(draft.listAvailable());

        Set<DraftWorker> exhaustedDonors = new HashSet<>();
        for (int moveCount = 0; moveCount < 2 * draft.getSelectionLimit(); moveCount++) {
            workers.sort(Comparator.comparingDouble(worker -> worker.getUtilization(0)));
            Option best = null;
            for (int i = workers.size() - 1; i > 0 && best == null; i--) {
                DraftWorker donor = workers.get(i);
                best = exhaustedDonors.contains(donor) ? null : findBestMove(donor, workers);
                if (best == null) {
                    exhaustedDonors.add(donor);
                }
            }
            if (best == null) {
                return;
            }
            best.task().startMove(best.receiver(), null);
        }
    }

    /** Finds a move off {@code donor}. {@code workers} are in ascending order of utilization. */
    private static @Nullable Option findBestMove(DraftWorker donor, List<DraftWorker> workers) {
        double maxUtilization = MOVE_THRESHOLD * donor.getUtilization(0);
        double minWeight = donor.tasks.stream()
                .filter(DraftTask::isMovable)
                .mapToDouble(task -> task.state.weight())
                .min()
                .orElse(Double.POSITIVE_INFINITY);
        List<DraftWorker> receivers = workers.stream()
                .takeWhile(worker -> worker.getUtilization(0) < maxUtilization)
                .filter(worker -> worker.getUtilization(minWeight) <= maxUtilization && worker.hasRestoreBudget())
                .toList();
        Set<DraftWorker> preferred =
                new LinkedHashSet<>(receivers.subList(0, Math.min(RECEIVER_COUNT, receivers.size())));
        for (int leader : donor.taskCountsByLeader.keySet()) {
            receivers.stream()
                    .filter(worker -> worker.countTasksLedBy(leader) > 0)
                    .limit(RECEIVER_COUNT)
                    .forEach(preferred::add);
        }
        return donor.tasks.stream()
                .filter(DraftTask::isMovable)
                .flatMap(task -> Stream.concat(task.holders.stream(), preferred.stream())
                        .map(receiver -> new Option(task, receiver)))
                .filter(option -> isAllowed(option.task(), option.receiver(), maxUtilization))
                .min(createOrder(donor))
                .orElse(null);
    }

    private static boolean isAllowed(DraftTask task, DraftWorker receiver, double maxUtilization) {
        return receiver.getUtilization(task.state.weight()) <= maxUtilization
                && receiver.getStatus() == Member.Status.AVAILABLE
                && receiver.canRun(task)
                && (receiver.hasRestoreBudget() || task.isPlacedOn(receiver));
    }

    /** Prefers receivers that stay below the donor, then existing copies, shared leaders and the largest gain. */
    private static Comparator<Option> createOrder(DraftWorker donor) {
        return Comparator.<Option, Boolean>comparing(option -> {
                    double weight = option.task().state.weight();
                    return option.receiver().getUtilization(weight) > donor.getUtilization(-weight);
                })
                .thenComparing(option -> !option.task().isPlacedOn(option.receiver()))
                .thenComparing(option -> option.receiver().getOffset(option.task()) < 0)
                .thenComparing(option -> !option.receiver().tasks.isEmpty()
                        && option.receiver().countTasksLedBy(option.task().state.leader()) == 0)
                .thenComparingDouble(option -> {
                    double weight = option.task().state.weight();
                    return Math.max(option.receiver().getUtilization(weight), donor.getUtilization(-weight))
                            + option.receiver().getUtilization(0);
                })
                .thenComparingInt(
                        option -> donor.countTasksLedBy(option.task().state.leader()));
    }
}
