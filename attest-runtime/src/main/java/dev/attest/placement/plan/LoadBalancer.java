package dev.attest.placement.plan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Starts moves from busier to less busy workers. Each one leaves the receiver clearly less utilized than the donor
 * was, so that balancing ends and noise in the weights does not restart it.
 */
final class LoadBalancer {
    /** The receiver's utilization after a move is at most this fraction of the donor's before it. */
    private static final double MOVE_THRESHOLD = 0.9;

    /** Bounds the duration of one plan, since each selection visits every worker. */
    private static final int MAX_MOVE_COUNT = 256;

    private record Option(DraftTask task, DraftWorker receiver) {}

    private LoadBalancer() {}

    static void startMoves(Draft draft) {
        // Copying state to cover for a worker that is about to return would be wasted.
        if (draft.hasMember(Member.Status.ABSENT) || draft.hasMember(Member.Status.LEAVING)) {
            return;
        }
        List<DraftWorker> workers = new ArrayList<>(draft.listAvailable());
        int maxThreadCount = workers.stream()
                .mapToInt(worker -> worker.member.threadCount())
                .max()
                .orElse(1);
        Set<DraftWorker> exhaustedDonors = new HashSet<>();
        for (int moveCount = 0; moveCount < MAX_MOVE_COUNT; moveCount++) {
            workers.sort(Comparator.comparingDouble(worker -> worker.getUtilization(0)));
            Option best = null;
            for (int i = workers.size() - 1; i > 0 && best == null; i--) {
                DraftWorker donor = workers.get(i);
                best = exhaustedDonors.contains(donor) ? null : findBestMove(donor, workers, maxThreadCount);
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
    private static @Nullable Option findBestMove(DraftWorker donor, List<DraftWorker> workers, int maxThreadCount) {
        double maxUtilization = MOVE_THRESHOLD * donor.getUtilization(0);
        Comparator<Option> order = createOrder(donor);

        Option best = null;
        for (DraftTask task : donor.tasks) {
            if (!task.isMovable()) {
                continue;
            }
            for (DraftWorker receiver : workers) {
                if (receiver.getUtilization(0) + task.state.weight() / maxThreadCount > maxUtilization) {
                    break;
                }
                if (receiver.getUtilization(task.state.weight()) <= maxUtilization
                        && receiver.canRun(task)
                        && (receiver.hasRestoreBudget() || task.isPlacedOn(receiver))) {
                    Option option = new Option(task, receiver);
                    best = best == null || order.compare(option, best) < 0 ? option : best;
                }
            }
        }
        return best;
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
