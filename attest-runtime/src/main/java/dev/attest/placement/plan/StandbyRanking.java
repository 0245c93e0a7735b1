package dev.attest.placement.plan;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Ranks workers as standbys of one task. */
final class StandbyRanking {
    /** The task would add a broker to the worker's transactions. */
    static final int FURTHER_BROKER = 1;

    /** The worker would inherit too many of the owner's tasks. */
    private static final int CONCENTRATED = 2;

    private static final int OVERFULL = 4;
    private static final int SAME_ZONE = 8;
    private static final int REBUILD_STALLED = 16;

    /** A failed worker's tasks go to about this many workers at least, even if they then serve a further broker. */
    private static final int MIN_SPREAD = 4;

    /** A worker holds up to this multiple of its even share of the standbys, plus one. */
    private static final double MAX_SHARE = 1.15;

    private final Draft draft;
    private final DraftTask task;
    private final DraftWorker owner;
    private final int maxInheritedCount;

    /** The standbys of the owner's other tasks on each worker. */
    private final Map<DraftWorker, Integer> inheritedCounts = new HashMap<>();

    StandbyRanking(Draft draft, DraftTask task, DraftWorker owner) {
        this.draft = draft;
        this.task = task;
        this.owner = owner;
        int spread = Math.max(1, Math.min(MIN_SPREAD * draft.state.standbyCount(), draft.candidates.size() - 1));
        maxInheritedCount = (owner.tasks.size() * draft.state.standbyCount() + spread - 1) / spread;
        for (DraftTask sibling : owner.tasks) {
            for (DraftWorker standby : sibling.standbys) {
                if (sibling != task && standby != sibling.replacedStandby) {
                    inheritedCounts.merge(standby, 1, Integer::sum);
                }
            }
        }
    }

    /** Returns the sum of the worker's drawbacks. Each outweighs all smaller ones. */
    int computePenalty(DraftWorker worker) {
        return sumDrawbacks(worker, 0);
    }

    /** Returns the penalty that justifies a new copy. An excess of one, which any swap of roles can cause, does not. */
    int computeRelocationPenalty(DraftWorker standby) {
        return sumDrawbacks(standby, 1);
    }

    private int sumDrawbacks(DraftWorker worker, int toleratedExcess) {
        int otherCount = worker.standbyCount - (task.standbys.contains(worker) ? 1 : 0);
        double maxCount = MAX_SHARE * draft.getStandbyShare(worker);
        return (worker.isRebuildStalled(task) ? REBUILD_STALLED : 0)
                + (draft.hasZones() && worker.sharesZone(owner) ? SAME_ZONE : 0)
                + (otherCount > maxCount + toleratedExcess ? OVERFULL : 0)
                + (inheritedCounts.getOrDefault(worker, 0) >= maxInheritedCount + toleratedExcess ? CONCENTRATED : 0)
                + (worker.countTasks(task.group) == 0 ? FURTHER_BROKER : 0);
    }

    /** Returns the best of {@code workers} that does not hold the task yet. */
    @Nullable
    DraftWorker findBest(Collection<DraftWorker> workers) {
        return workers.stream()
                .filter(worker -> worker.getStatus() == Member.Status.AVAILABLE
                        && !task.isPlacedOn(worker)
                        && worker.canRun(task))
                .min(Comparator.comparingInt(this::computePenalty)
                        .thenComparing(worker -> worker.getOffset(task) < 0)
                        // Otherwise the workers that restore fastest would take the share of a slow one.
                        .thenComparing(worker -> worker.standbyCount >= draft.getStandbyShare(worker))
                        .thenComparing(worker -> !worker.hasRestoreBudget())
                        .thenComparingInt(worker -> inheritedCounts.getOrDefault(worker, 0))
                        .thenComparingDouble(worker -> worker.getStandbyUtilization(1)))
                .orElse(null);
    }
}
