package dev.attest.placement.plan;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Swaps tasks between workers until each worker's tasks lead on few brokers, because the cost of a transaction grows
 * with the brokers that it touches.
 *
 * <p>A task is an outlier if its leader is not among its worker's most frequent ones. A swap lowers the number of
 * outliers, or keeps it and raises the sum of the squared task counts per worker and leader. It never adds imbalance
 * that the {@link LoadBalancer} would act on. So swapping ends, and the two never undo each other.
 */
final class LeaderGrouper {
    /** A swap may leave a worker this fraction above or below the mean utilization. */
    private static final double LOAD_TOLERANCE = 0.05;

    /** The cost of selecting a swap, relative to that of selecting a standby. */
    private static final int SELECTION_COST = 8;

    private record Gain(int outlierCount, int concentration) {
        static final Gain NONE = new Gain(0, 0);

        boolean exceeds(Gain other) {
            return outlierCount != other.outlierCount
                    ? outlierCount > other.outlierCount
                    : concentration > other.concentration;
        }
    }

    private final List<DraftWorker> workers;
    private final int maxLeaderCount;
    private final double meanUtilization;

    private LeaderGrouper(List<DraftWorker> workers, int brokerCount) {
        this.workers = workers;
        maxLeaderCount = (brokerCount + workers.size() - 1) / workers.size() + 1;
        meanUtilization = workers.stream().mapToDouble(worker -> worker.load).sum()
                / workers.stream()
                        .mapToInt(worker -> worker.member.threadCount())
                        .sum();
    }

    static void startSwaps(Draft draft) {
        List<DraftWorker> workers = draft.listAvailable();
        if (!workers.isEmpty()) {
            long brokerCount = draft.tasks.stream()
                    .map(task -> task.state.leader())
                    .distinct()
                    .count();
            new LeaderGrouper(workers, (int) brokerCount).swapOutliers(draft);
        }
    }

    private void swapOutliers(Draft draft) {
        int selectionCount = 0;
        for (DraftTask task : draft.listRotatedTasks()) {
            DraftWorker owner = task.owner;
            if (owner != null
                    && owner.getStatus() == Member.Status.AVAILABLE
                    && owner.hasRestoreBudget()
                    && task.isMovable()
                    && isOutlier(task, owner)) {
                startBestSwap(owner, task);
                selectionCount += SELECTION_COST;
                if (selectionCount >= draft.getSelectionLimit()) {
                    return;
                }
            }
        }
    }

    private boolean isOutlier(DraftTask task, DraftWorker owner) {
        int ownCount = owner.countTasksLedBy(task.state.leader());
        return owner.taskCountsByLeader.values().stream()
                        .filter(count -> count >= ownCount)
                        .count()
                > maxLeaderCount;
    }

    private void startBestSwap(DraftWorker worker, DraftTask task) {
        int leader = task.state.leader();
        Map<Integer, Gain> ownGains = new HashMap<>();
        DraftTask bestTask = null;
        Gain bestGain = Gain.NONE;
        for (DraftWorker partner : workers) {
            if (partner == worker || !partner.hasRestoreBudget() || !partner.canRun(task)) {
                continue;
            }
            for (int otherLeader : partner.taskCountsByLeader.keySet()) {
                Gain own = ownGains.computeIfAbsent(otherLeader, added -> computeGain(worker, leader, added));
                Gain other = computeGain(partner, otherLeader, leader);
                Gain gain = new Gain(own.outlierCount + other.outlierCount, own.concentration + other.concentration);
                DraftTask otherTask =
                        gain.exceeds(bestGain) ? findCounterpart(worker, task, partner, otherLeader) : null;
                if (otherTask != null) {
                    bestTask = otherTask;
                    bestGain = gain;
                }
            }
        }
        if (bestTask != null) {
            task.startMove(Objects.requireNonNull(bestTask.owner), null);
            bestTask.startMove(worker, null);
        }
    }

    private Gain computeGain(DraftWorker worker, int removedLeader, int addedLeader) {
        if (removedLeader == addedLeader) {
            return Gain.NONE;
        }
        Map<Integer, Integer> counts = new HashMap<>(worker.taskCountsByLeader);
        int previousOutlierCount = countOutliers(counts);
        counts.merge(removedLeader, -1, Integer::sum);
        counts.merge(addedLeader, 1, Integer::sum);
        return new Gain(
                previousOutlierCount - countOutliers(counts),
                worker.countTasksLedBy(addedLeader) - worker.countTasksLedBy(removedLeader) + 1);
    }

    private int countOutliers(Map<Integer, Integer> taskCountsByLeader) {
        return taskCountsByLeader.size() <= maxLeaderCount
                ? 0
                : taskCountsByLeader.values().stream()
                        .mapToInt(Integer::intValue)
                        .sorted()
                        .limit(taskCountsByLeader.size() - maxLeaderCount)
                        .sum();
    }

    /** Finds a task of {@code partner} with {@code leader} whose exchange for {@code task} keeps the balance. */
    private @Nullable DraftTask findCounterpart(DraftWorker worker, DraftTask task, DraftWorker partner, int leader) {
        double imbalance = computeImbalance(worker, 0) + computeImbalance(partner, 0);
        for (DraftTask other : partner.tasks) {
            double movedLoad = task.state.weight() - other.state.weight();
            if (other.state.leader() == leader
                    && other.isMovable()
                    && worker.canRun(other)
                    && computeImbalance(worker, -movedLoad) + computeImbalance(partner, movedLoad) <= imbalance) {
                return other;
            }
        }
        return null;
    }

    private double computeImbalance(DraftWorker worker, double addedLoad) {
        double deviation = Math.abs(worker.getUtilization(addedLoad) - meanUtilization);
        double excess = Math.max(0, deviation - LOAD_TOLERANCE * meanUtilization);
        return excess * excess * worker.member.threadCount();
    }
}
