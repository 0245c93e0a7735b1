package dev.attest.placement;

import dev.attest.control.ControlRecord.Placement;
import dev.attest.control.TaskControl;
import dev.attest.control.WorkerId;
import dev.attest.membership.Member;
import dev.attest.membership.Membership;
import dev.attest.membership.MembershipContext;
import dev.attest.placement.TargetPlanner.Scope;
import dev.attest.runtime.Clock;
import dev.attest.task.CopyReport;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs {@link MoveReconciler} after every change and {@link TargetPlanner} periodically, and writes their output. */
final class Coordinator {
    private static final Logger LOGGER = LoggerFactory.getLogger(Coordinator.class);

    /** The interval of the planner, and of the batches of optional transfers. */
    private static final long PLAN_INTERVAL_MS = 500;

    /** A sole worker reconciles this much less often, because no change of phase can move a task. */
    private static final int SOLE_WORKER_INTERVAL_FACTOR = 8;

    private final MembershipContext context;
    private final Membership membership;
    private final WaitSettings waits = WaitSettings.DEFAULT;
    private final ReconcilerSettings limits;
    private final LoadTracker loads;
    private final LeaderTracker leaders;
    private final ClusterViewBuilder viewBuilder;
    private final PlacementWriter writer;
    private final RevokedClaimRemover remover;

    private int planCount;
    private int unprotectedTaskCount;
    private long reconciledChangeCount = -1;
    private long nextReconcileMs = Long.MIN_VALUE / 2;
    private long nextPlanMs = Long.MIN_VALUE / 2;

    Coordinator(MembershipContext context, Membership membership, LoadTracker loads) {
        this.context = context;
        this.membership = membership;
        this.loads = loads;
        limits = ReconcilerSettings.create(context.settings().progressTimeoutMs());
        leaders = new LeaderTracker(context);
        viewBuilder = new ClusterViewBuilder(context, membership, waits);
        writer = new PlacementWriter(context);
        remover = new RevokedClaimRemover(context);
    }

    /** Writes the placements that are due, and returns the milliseconds until the next call. */
    long reconcileIfDue(long nowMs) {
        remover.pollRemovals();
        boolean isPlanDue = nowMs >= nextPlanMs;
        if (!isPlanDue && reconciledChangeCount == countChanges()) {
            return nextPlanMs - nowMs;
        }
        if (nowMs < nextReconcileMs) {
            return nextReconcileMs - nowMs;
        }
        leaders.refresh(nowMs);
        membership.detectStalls(leaders.getLastFailureMs(nowMs), nowMs);
        membership.detectDegradation(nowMs);
        reconciledChangeCount = countChanges();
        writer.removeFinishedWrites();
        if (isPlanDue && membership.getObservedMs() >= LoadTracker.WARM_UP_MS) {
            loads.updateWeights();
        }
        ClusterView cluster = viewBuilder.build(context.taskCount(), writer, loads, leaders, nowMs);
        if (isPlanDue) {
            nextPlanMs = Clock.computeNextTickMs(nowMs, PLAN_INTERVAL_MS);
            unprotectedTaskCount = countUnprotectedTasks(cluster);
        }
        List<List<WorkerView>> targets = isPlanDue
                        || cluster.tasks.stream()
                                .anyMatch(task -> task.control().placement() == null)
                ? TargetPlanner.computeTargets(
                        cluster,
                        selectScope(nowMs),
                        planCount++,
                        PlannerSettings.DEFAULT,
                        context.clock()::getMonotonicMs)
                : TargetPlanner.readTargets(cluster);
        List<Placement> placements =
                MoveReconciler.computePlacements(cluster, targets, isPlanDue && !hasBrokerFailed(nowMs), limits);
        writePlacements(placements, nowMs);
        // A pass costs time in proportion to the tasks; this interval keeps it to a third of a core at most.
        boolean isIdleAndAlone = cluster.workers.size() == 1 && placements.isEmpty();
        nextReconcileMs = nowMs
                + Math.max(
                        3 * (context.clock().getMonotonicMs() - nowMs),
                        (5L + context.taskCount() / 40) * (isIdleAndAlone ? SOLE_WORKER_INTERVAL_FACTOR : 1));
        return (reconciledChangeCount == countChanges() ? nextPlanMs : nextReconcileMs) - nowMs;
    }

    private void writePlacements(List<Placement> placements, long nowMs) {
        Map<Integer, WorkerId> newOwners = new TreeMap<>();
        for (Placement planned : placements) {
            TaskControl task = writer.getTask(planned.partition());
            Placement placement = remover.startRemovals(planned, task, nowMs);
            if (placement == null) {
                continue;
            }
            if (!writer.write(placement)) {
                reconciledChangeCount = -1;
            } else if (placement.owner() != null && !task.isOwner(placement.owner())) {
                newOwners.put(placement.partition(), placement.owner());
            }
        }
        if (!newOwners.isEmpty()) {
            LOGGER.info("Placing tasks on workers: {}", newOwners);
        }
    }

    /** Returns the number of tasks without a caught-up standby on a live worker, as of the last plan. */
    int getUnprotectedTaskCount() {
        return unprotectedTaskCount;
    }

    private static int countUnprotectedTasks(ClusterView cluster) {
        return (int) cluster.tasks.stream()
                .filter(task -> cluster.getHolders(task).stream()
                        .noneMatch(worker -> task.control().isStandby(worker.id())
                                && worker.reports(task, CopyReport::isCaughtUpStandby)))
                .count();
    }

    private long countChanges() {
        return membership.getChangeCount() + context.control().getTaskChangePosition();
    }

    private boolean hasBrokerFailed(long nowMs) {
        return nowMs - leaders.getLastFailureMs(nowMs) < context.settings().progressTimeoutMs();
    }

    private Scope selectScope(long nowMs) {
        if (hasBrokerFailed(nowMs) || nowMs - membership.getLastJoinMs() < waits.joinGapMs()) {
            return Scope.REPAIR;
        }
        if (!loads.areWeightsKnown(membership.getObservedMs())) {
            return membership.getObservedMs() < LoadTracker.WARM_UP_MS ? Scope.REPAIR : Scope.FILL_NEW_WORKERS;
        }
        // No move helps if all workers lag, and one during an evacuation adds to the waits.
        boolean isBusy = membership.isEvacuating(nowMs)
                || membership.listLiveMembers().stream().allMatch(Member::isLagging);
        return isBusy ? Scope.FILL_NEW_WORKERS : Scope.OPTIMIZE;
    }

    /** Returns the leaders of a task's partitions, as the placement knows them. */
    Set<Integer> getTaskLeaders(int partition) {
        return leaders.getBrokers(partition).leaders();
    }
}
