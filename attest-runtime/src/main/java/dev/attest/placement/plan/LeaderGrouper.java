package dev.attest.placement.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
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

    /** The cost of computing a gain, in visits. */
    private static final int GAIN_COST = 2;

    /** The change that a swap makes to one worker or to both. */
    private record Gain(int outlierCount, int concentration, int addedBrokerCount, int removedBrokerCount) {
        static final Gain NONE = new Gain(0, 0, 0, 0);

        Gain add(Gain other) {
            return new Gain(
                    outlierCount + other.outlierCount,
                    concentration + other.concentration,
                    addedBrokerCount + other.addedBrokerCount,
                    removedBrokerCount + other.removedBrokerCount);
        }

        boolean exceeds(Gain other) {
            return outlierCount != other.outlierCount
                    ? outlierCount > other.outlierCount
                    : concentration > other.concentration;
        }

        boolean leadsToFewerBrokers() {
            return addedBrokerCount == 0 || addedBrokerCount < removedBrokerCount;
        }
    }

    /** {@code counterpart} is null if {@code partner} returns no task. */
    private record Swap(
            DraftTask task, DraftWorker partner, @Nullable DraftTask counterpart) {}

    private final int maxLeaderCount;
    private final double meanUtilization;
    private int visitCount;

    private LeaderGrouper(List<DraftWorker> workers, int brokerCount) {
        maxLeaderCount = (brokerCount + workers.size() - 1) / workers.size() + 1;
        meanUtilization = workers.stream().mapToDouble(worker -> worker.load).sum()
                / workers.stream()
                        .mapToInt(worker -> worker.member.threadCount())
                        .sum();
    }

    static void startSwaps(Draft draft) {
        List<DraftWorker> workers = new ArrayList<>(draft.listAvailable());
        if (workers.isEmpty()) {
            return;
        }
        LeaderGrouper grouper = new LeaderGrouper(workers, draft.getGroups().size());
        Collections.rotate(workers, new SplittableRandom(draft.state.sequence()).nextInt(workers.size()));
        for (DraftWorker worker : workers) {
            boolean hasSwapped = true;
            while (hasSwapped && worker.taskCountsByGroup.size() > 1) {
                hasSwapped = grouper.startSwap(worker);
            }
        }
    }

    /** Tries to give away a task of the worker's rarest broker first. */
    private boolean startSwap(DraftWorker worker) {
        List<LeaderGroup> groups = new ArrayList<>(worker.taskCountsByGroup.keySet());
        groups.sort((left, right) -> worker.countTasks(left) - worker.countTasks(right));
        for (int i = 0; i < groups.size() - 1 && visitCount < Draft.MAX_VISIT_COUNT; i++) {
            Swap swap = findBestSwap(worker, groups.get(i));
            if (swap != null) {
                swap.task().moveTo(swap.partner());
                if (swap.counterpart() != null) {
                    swap.counterpart().moveTo(worker);
                }
                return true;
            }
        }
        return false;
    }

    private @Nullable Swap findBestSwap(DraftWorker worker, LeaderGroup group) {
        boolean hasOutliers = worker.taskCountsByGroup.size() > maxLeaderCount;
        Set<DraftWorker> partners = new LinkedHashSet<>(group.taskCountsByWorker.keySet());
        if (hasOutliers) {
            worker.taskCountsByGroup.keySet().forEach(other -> partners.addAll(other.taskCountsByWorker.keySet()));
        }
        Swap best = null;
        Gain bestGain = Gain.NONE;
        for (DraftWorker partner : partners) {
            if (partner == worker || partner.getStatus() != Member.Status.AVAILABLE) {
                continue;
            }
            List<@Nullable LeaderGroup> returnedGroups = new ArrayList<>(partner.taskCountsByGroup.keySet());
            returnedGroups.remove(group);
            // Between workers of unequal size, a move without a counterpart can undo one of the balancer's.
            if (hasOutliers && partner.member.threadCount() == worker.member.threadCount()) {
                returnedGroups.add(null);
            }
            for (LeaderGroup returned : returnedGroups) {
                Gain gain = computeGain(worker, group, returned).add(computeGain(partner, returned, group));
                Swap swap = gain.exceeds(bestGain) && (hasOutliers || gain.leadsToFewerBrokers())
                        ? findSwap(worker, group, partner, returned)
                        : null;
                if (swap != null) {
                    best = swap;
                    bestGain = gain;
                }
            }
        }
        return best;
    }

    private Gain computeGain(DraftWorker worker, @Nullable LeaderGroup removed, @Nullable LeaderGroup added) {
        visitCount += GAIN_COST;
        int removedCount = removed == null ? 0 : worker.countTasks(removed);
        int addedCount = added == null ? 0 : worker.countTasks(added);
        return new Gain(
                countOutliers(worker, null, null) - countOutliers(worker, removed, added),
                (added == null ? 0 : 2 * addedCount + 1) - (removed == null ? 0 : 2 * removedCount - 1),
                added != null && addedCount == 0 ? 1 : 0,
                removedCount == 1 ? 1 : 0);
    }

    /** Counts the worker's outliers after it has lost a task of {@code removed} and gained one of {@code added}. */
    private int countOutliers(DraftWorker worker, @Nullable LeaderGroup removed, @Nullable LeaderGroup added) {
        int[] counts = new int[worker.taskCountsByGroup.size() + 1];
        if (counts.length <= maxLeaderCount) {
            return 0;
        }
        int index = 0;
        counts[index++] = added != null && worker.countTasks(added) == 0 ? 1 : 0;
        for (LeaderGroup group : worker.taskCountsByGroup.keySet()) {
            counts[index++] = worker.countTasks(group) + (group == added ? 1 : 0) - (group == removed ? 1 : 0);
        }
        Arrays.sort(counts);
        int outlierCount = 0;
        for (int i = 0; i < counts.length - maxLeaderCount; i++) {
            outlierCount += counts[i];
        }
        return outlierCount;
    }

    /** Finds tasks of {@code group} and {@code returned} whose exchange keeps the balance. */
    private @Nullable Swap findSwap(
            DraftWorker worker, LeaderGroup group, DraftWorker partner, @Nullable LeaderGroup returned) {
        double imbalance = computeImbalance(worker, 0) + computeImbalance(partner, 0);
        List<@Nullable DraftTask> counterparts = new ArrayList<>();
        if (returned == null) {
            counterparts.add(null);
        } else {
            counterparts.addAll(listMovableTasks(partner, returned, worker));
        }
        for (DraftTask task : listMovableTasks(worker, group, partner)) {
            for (DraftTask counterpart : counterparts) {
                visitCount++;
                double movedLoad = task.state.weight() - (counterpart == null ? 0 : counterpart.state.weight());
                if (computeImbalance(worker, -movedLoad) + computeImbalance(partner, movedLoad) <= imbalance) {
                    return new Swap(task, partner, counterpart);
                }
            }
        }
        return null;
    }

    /** Lists first those of which {@code receiver} has a copy. */
    private List<DraftTask> listMovableTasks(DraftWorker donor, LeaderGroup group, DraftWorker receiver) {
        visitCount += donor.tasks.size() / 4;
        List<DraftTask> tasks = new ArrayList<>();
        for (DraftTask task : donor.tasks) {
            if (task.group == group && task.canMoveTo(receiver)) {
                tasks.add(receiver.getOffset(task) >= 0 ? 0 : tasks.size(), task);
            }
        }
        return tasks;
    }

    private double computeImbalance(DraftWorker worker, double addedLoad) {
        double deviation = Math.abs(worker.getUtilization(addedLoad) - meanUtilization);
        double excess = Math.max(0, deviation - LOAD_TOLERANCE * meanUtilization);
        return excess * excess * worker.member.threadCount();
    }
}
