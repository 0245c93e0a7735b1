package dev.attest.placement.plan;

import dev.attest.task.PhaseName;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Keeps the configured number of standbys: in another zone, evenly, and spread so that a failure loads many workers. */
final class StandbySelector {

    /** A standby moves only to a worker that then has less than this fraction of the present worker's standbys. */
    private static final double RELOCATION_THRESHOLD = 0.75;

    private StandbySelector() {}

    static void removeSurplusStandbys(Draft draft) {
        for (DraftTask task : draft.tasks) {
            DraftWorker owner = task.owner;
            if (owner == null || owner.hasFailed()) {
                // The list records which disks hold the task.
                continue;
            }
            List<DraftWorker> removable = new ArrayList<>();
            for (DraftWorker worker : List.copyOf(task.standbys)) {
                Member.Status status = worker.getStatus();
                if (status == Member.Status.GONE || status == Member.Status.STALLED || worker.isBlocked(task)) {
                    task.removeStandby(worker);
                } else if (worker != task.target) {
                    removable.add(worker);
                }
            }
            int keptCount = draft.state.standbyCount() + (OwnerSelector.isRestoring(task) ? 1 : 0);
            if (removable.size() > keptCount) {
                removable.sort(Comparator.<DraftWorker, Boolean>comparing(worker -> !worker.canRun(task))
                        .thenComparing(worker -> !worker.isCaughtUp(task))
                        .thenComparing(worker -> worker.sharesZone(owner))
                        .thenComparingDouble(worker -> worker.getStandbyUtilization(0)));
                removable.subList(keptCount, removable.size()).forEach(task::removeStandby);
            }
        }
    }

    static void addMissingStandbys(Draft draft) {
        if (draft.state.isStarting() || draft.hasMember(Member.Status.PENDING)) {
            return;
        }
        List<DraftWorker> workers = draft.listAvailable();
        int requiredCount = Math.min(draft.state.standbyCount(), draft.candidates.size() - 1);
        int selectionCount = 0;
        for (DraftTask task : draft.listRotatedTasks()) {
            DraftWorker owner = task.owner;
            // An owner that is still restoring should not share the brokers' bandwidth with a new standby.
            if (owner != null
                    && owner.getStatus().acceptsTasks()
                    && owner.hasPhase(task, PhaseName.RUNNING)
                    && task.standbys.size() < requiredCount) {
                DraftWorker best = selectStandby(draft, workers, task, owner);
                if (best != null && best.hasRestoreBudget()) {
                    task.addStandby(best);
                }
                if (++selectionCount == draft.getSelectionLimit()) {
                    return;
                }
            }
        }
    }

    /** Moves standbys out of their owner's zone, and off workers that have many more than others. */
    static void relocateStandbys(Draft draft) {
        List<DraftWorker> workers = draft.listAvailable();
        // Standbys that are being replaced still count, which would overstate the imbalance.
        if (workers.isEmpty() || draft.tasks.stream().anyMatch(task -> task.target != null)) {
            return;
        }
        boolean hasZones = workers.stream().anyMatch(worker -> !worker.sharesZone(workers.get(0)));
        double lowestUtilization = workers.stream()
                .mapToDouble(worker -> worker.getStandbyUtilization(1))
                .min()
                .orElseThrow();
        int selectionCount = 0;
        for (DraftTask task : draft.listRotatedTasks()) {
            DraftWorker owner = task.owner;
            for (DraftWorker standby : List.copyOf(task.standbys)) {
                if (owner != null
                        && task.isMovable()
                        && selectionCount < draft.getSelectionLimit()
                        && ((hasZones && standby.sharesZone(owner))
                                || lowestUtilization < RELOCATION_THRESHOLD * standby.getStandbyUtilization(0))) {
                    selectionCount++;
                    DraftWorker best = selectStandby(draft, workers, task, owner);
                    if (best != null && best.hasRestoreBudget() && isBetterStandby(best, standby, owner)) {
                        task.startMove(best, standby);
                        standby.standbyCount--;
                    }
                }
            }
        }
    }

    private static boolean isBetterStandby(DraftWorker candidate, DraftWorker standby, DraftWorker owner) {
        return candidate.sharesZone(owner) == standby.sharesZone(owner)
                ? candidate.getStandbyUtilization(1) < RELOCATION_THRESHOLD * standby.getStandbyUtilization(0)
                : standby.sharesZone(owner);
    }

    private static @Nullable DraftWorker selectStandby(
            Draft draft, List<DraftWorker> workers, DraftTask task, DraftWorker owner) {
        Map<DraftWorker, Integer> inheritedCounts = new HashMap<>();
        for (DraftTask sibling : owner.tasks) {
            sibling.standbys.forEach(worker -> inheritedCounts.merge(worker, 1, Integer::sum));
        }
        double fairUtilization = (double) draft.tasks.size()
                * draft.state.standbyCount()
                / workers.stream()
                        .mapToInt(worker -> worker.member.threadCount())
                        .sum();
        return workers.stream()
                .filter(worker -> !task.isPlacedOn(worker) && worker.canRun(task))
                .min(Comparator.<DraftWorker, Boolean>comparing(worker -> worker.sharesZone(owner))
                        .thenComparing(worker -> worker.getStandbyUtilization(0) >= fairUtilization)
                        .thenComparing(worker -> !worker.hasRestoreBudget())
                        .thenComparing(worker -> worker.getOffset(task) < 0)
                        .thenComparingInt(worker -> inheritedCounts.getOrDefault(worker, 0))
                        .thenComparing(worker -> worker.countTasksLedBy(task.state.leader()) == 0)
                        .thenComparingDouble(worker -> worker.getStandbyUtilization(1)))
                .orElse(null);
    }
}
