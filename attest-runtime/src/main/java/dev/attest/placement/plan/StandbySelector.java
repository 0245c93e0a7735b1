package dev.attest.placement.plan;

import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps the configured number of standbys, on the workers that {@link StandbyRanking} prefers. */
final class StandbySelector {
    /** A standby moves only to a worker that then has less than this fraction of the present worker's standbys. */
    private static final double RELOCATION_THRESHOLD = 0.75;

    /** A standby is copied to a worker for its broker only if that broker leads this fraction of the worker's tasks. */
    private static final double MIN_SERVED_FRACTION = 0.25;

    private final Draft draft;
    private final List<DraftWorker> workers;
    private int visitCount;

    StandbySelector(Draft draft) {
        this.draft = draft;
        workers = draft.listAvailable();
    }

    void removeSurplusStandbys() {
        for (DraftTask task : draft.tasks) {
            DraftWorker owner = task.owner;
            if (owner == null || !owner.getStatus().acceptsTasks()) {
                // The list records which disks hold the task.
                continue;
            }
            List<DraftWorker> removable = new ArrayList<>();
            for (DraftWorker worker : List.copyOf(task.standbys)) {
                Member.Status status = worker.getStatus();
                if (status == Member.Status.GONE
                        || status == Member.Status.STALLED
                        || worker.isBlocked(task)
                        || shouldAbandonRebuild(task, worker)) {
                    task.removeStandby(worker);
                } else if (worker != task.target) {
                    removable.add(worker);
                }
            }
            int keptCount = draft.state.standbyCount() + (OwnerSelector.isRestoring(task) ? 1 : 0);
            if (removable.size() > keptCount) {
                StandbyRanking ranking = new StandbyRanking(draft, task, owner);
                DraftWorker formerOwner = draft.findFormerOwner(task);
                removable.sort(Comparator.<DraftWorker, Boolean>comparing(worker -> !worker.canRun(task))
                        .thenComparing(worker -> !worker.isCaughtUp(task))
                        .thenComparingLong(worker -> worker.isCaughtUp(task) ? 0 : -worker.getOffset(task))
                        .thenComparing(worker -> worker != formerOwner)
                        .thenComparingInt(ranking::computePenalty)
                        .thenComparingDouble(worker -> worker.getStandbyUtilization(0)));
                removable.subList(keptCount, removable.size()).forEach(task::removeStandby);
            }
        }
    }

    private boolean shouldAbandonRebuild(DraftTask task, DraftWorker standby) {
        return standby != task.target
                && standby.member.areRebuildsStalled()
                && standby.isBuildingStandby(task)
                && workers.stream()
                        .anyMatch(worker ->
                                !task.isPlacedOn(worker) && worker.canRun(task) && !worker.member.areRebuildsStalled());
    }

    /** Uses a copy that a worker has retained instead of a standby that is missing or has more left to restore. */
    void reuseRetainedCopies() {
        for (DraftTask task : draft.tasks) {
            DraftWorker owner = task.owner;
            if (owner == null || !task.isMovable()) {
                continue;
            }
            listRetainingWorkers(task).stream()
                    .filter(holder -> !(draft.hasZones() && holder.sharesZone(owner)))
                    .max(Comparator.comparingLong(holder -> holder.getOffset(task)))
                    .ifPresent(holder -> reuseCopy(task, holder));
        }
    }

    private static List<DraftWorker> listRetainingWorkers(DraftTask task) {
        return task.holders.stream()
                .filter(holder -> !task.isPlacedOn(holder)
                        && holder.canRun(task)
                        && holder.getOffset(task) >= 0
                        && !holder.isRebuildStalled(task))
                .toList();
    }

    private void reuseCopy(DraftTask task, DraftWorker holder) {
        long offset = holder.getOffset(task);
        task.standbys.stream()
                .filter(standby -> standby.isBuildingStandby(task)
                        && offset - standby.getOffset(task) > CopyReport.MAX_CAUGHT_UP_LAG)
                .findFirst()
                .ifPresent(task::removeStandby);
        if (task.standbys.size() < draft.state.standbyCount()) {
            task.addStandby(holder);
        }
    }

    void addMissingStandbys() {
        if (draft.isStarting() || draft.hasMember(Member.Status.PENDING)) {
            return;
        }
        int requiredCount = Math.min(draft.state.standbyCount(), draft.candidates.size() - 1);
        for (DraftTask task : draft.listRotatedTasks()) {
            DraftWorker owner = task.owner;
            // An owner that is still restoring should not share the brokers' bandwidth with a new standby.
            if (task.standbys.size() < requiredCount
                    && owner != null
                    && owner.getStatus().acceptsTasks()
                    && owner.hasPhase(task, PhaseName.RUNNING)
                    && visitCount < Draft.MAX_VISIT_COUNT) {
                DraftWorker best = selectStandby(
                        new StandbyRanking(draft, task, owner), task.group.taskCountsByWorker.keySet(), true);
                if (best != null && best.hasRestoreBudget()) {
                    task.addStandby(best);
                }
            }
        }
    }

    /** Moves standbys to workers with a lower penalty, and off workers that have many more than others. */
    void relocateStandbys() {
        // Standbys that are being replaced still count, which would overstate the imbalance.
        if (workers.isEmpty() || draft.tasks.stream().anyMatch(task -> task.target != null)) {
            return;
        }
        boolean hasReusedCopy = false;
        for (DraftTask task : draft.listRotatedTasks()) {
            hasReusedCopy |= relocateToRetainedCopy(task);
        }
        if (hasReusedCopy) {
            return;
        }
        double lowestUtilization = workers.stream()
                .mapToDouble(worker -> worker.getStandbyUtilization(1))
                .min()
                .orElseThrow();
        for (DraftTask task : draft.listRotatedTasks()) {
            DraftWorker owner = task.owner;
            if (owner != null && task.isMovable() && visitCount < Draft.MAX_VISIT_COUNT) {
                visitCount += owner.tasks.size();
                relocateStandby(task, new StandbyRanking(draft, task, owner), lowestUtilization);
            }
        }
    }

    /** Undoes the displacement of a standby in an outage, which would otherwise make unrelated standbys move. */
    private boolean relocateToRetainedCopy(DraftTask task) {
        DraftWorker owner = task.owner;
        List<DraftWorker> holders = listRetainingWorkers(task);
        if (owner == null || !task.isMovable() || holders.isEmpty() || visitCount >= Draft.MAX_VISIT_COUNT / 2) {
            return false;
        }
        visitCount += owner.tasks.size();
        StandbyRanking ranking = new StandbyRanking(draft, task, owner);
        DraftWorker best = ranking.findBest(holders);
        if (best == null || !best.hasRestoreBudget()) {
            return false;
        }
        for (DraftWorker standby : task.standbys) {
            int gain = ranking.computePenalty(standby) - ranking.computePenalty(best);
            if (gain > 0 || (gain == 0 && best.getStandbyUtilization(1) < standby.getStandbyUtilization(0))) {
                startRelocation(task, standby, best);
                return true;
            }
        }
        return false;
    }

    private static void startRelocation(DraftTask task, DraftWorker standby, DraftWorker target) {
        task.startMove(target, standby);
        standby.standbyCount--;
    }

    private void relocateStandby(DraftTask task, StandbyRanking ranking, double lowestUtilization) {
        for (DraftWorker standby : task.standbys) {
            int penalty = ranking.computeRelocationPenalty(standby);
            double maxUtilization = RELOCATION_THRESHOLD * standby.getStandbyUtilization(0);
            boolean isUneven = lowestUtilization < maxUtilization;
            if (penalty == 0 && !isUneven) {
                continue;
            }
            // After each balancing move, the other standbys of the task's broker would otherwise follow it.
            List<DraftWorker> servers = task.group.taskCountsByWorker.keySet().stream()
                    .filter(worker -> worker.countTasks(task.group) >= MIN_SERVED_FRACTION * worker.tasks.size())
                    .toList();
            DraftWorker best = selectStandby(
                    ranking, servers, penalty > StandbyRanking.FURTHER_BROKER || (penalty > 0 && isUneven));
            if (best == null || !best.hasRestoreBudget()) {
                continue;
            }
            int bestPenalty =
                    ranking.computePenalty(best) | (servers.contains(best) ? 0 : StandbyRanking.FURTHER_BROKER);
            if (bestPenalty < penalty
                    || (bestPenalty <= ranking.computePenalty(standby)
                            && best.getStandbyUtilization(1) < maxUtilization)) {
                startRelocation(task, standby, best);
                return;
            }
        }
    }

    /** Searches {@code servers}, the few workers that serve the task's broker, first. */
    private @Nullable DraftWorker selectStandby(
            StandbyRanking ranking, Collection<DraftWorker> servers, boolean allowsFurtherBroker) {
        visitCount += servers.size();
        DraftWorker best = ranking.findBest(servers);
        if (!allowsFurtherBroker || (best != null && ranking.computePenalty(best) == 0)) {
            return best;
        }
        visitCount += workers.size();
        return ranking.findBest(workers);
    }
}
