package dev.attest.placement.plan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Swaps tasks between workers until each worker's tasks lead on few brokers, because the cost of a transaction grows
 * with the brokers that it touches. A swap raises the sum of the squared task counts per worker and leader and does
 * not raise the sum of the squared loads, so that swapping ends and never undoes the {@link LoadBalancer}.
 */
final class LeaderGrouper {
    private LeaderGrouper() {}

    static void startSwaps(Draft draft) {
        List<DraftWorker> workers = draft.listAvailable();
        long brokerCount =
                draft.tasks.stream().map(task -> task.state.leader()).distinct().count();
        long maxLeaderCount = (brokerCount + workers.size() - 1) / Math.max(1, workers.size()) + 1;
        for (DraftWorker worker : workers) {
            List<DraftTask> tasks = new ArrayList<>(worker.tasks);
            tasks.sort(Comparator.comparingInt(task -> worker.countTasksLedBy(task.state.leader())));
            for (DraftTask task : tasks) {
                if (worker.taskCountsByLeader.size() <= maxLeaderCount || !worker.hasRestoreBudget()) {
                    break;
                }
                if (task.isMovable()) {
                    startBestSwap(workers, worker, task);
                }
            }
        }
    }

    private static void startBestSwap(List<DraftWorker> workers, DraftWorker worker, DraftTask task) {
        int leader = task.state.leader();
        DraftWorker bestPartner = null;
        DraftTask bestTask = null;
        int bestGain = 0;
        for (DraftWorker partner : workers) {
            if (partner == worker
                    || partner.countTasksLedBy(leader) == 0
                    || !partner.hasRestoreBudget()
                    || !partner.canRun(task)) {
                continue;
            }
            for (DraftTask other : partner.tasks) {
                int otherLeader = other.state.leader();
                int gain = partner.countTasksLedBy(leader)
                        - worker.countTasksLedBy(leader)
                        + worker.countTasksLedBy(otherLeader)
                        - partner.countTasksLedBy(otherLeader)
                        + 2;
                if (otherLeader != leader
                        && gain > bestGain
                        && other.isMovable()
                        && worker.canRun(other)
                        && keepsBalance(worker, partner, task.state.weight() - other.state.weight())) {
                    bestPartner = partner;
                    bestTask = other;
                    bestGain = gain;
                }
            }
        }
        if (bestPartner != null && bestTask != null) {
            task.startMove(bestPartner, null);
            bestTask.startMove(worker, null);
        }
    }

    private static boolean keepsBalance(DraftWorker donor, DraftWorker receiver, double movedLoad) {
        return movedLoad * (receiver.getUtilization(movedLoad / 2) - donor.getUtilization(-movedLoad / 2)) <= 0;
    }
}
