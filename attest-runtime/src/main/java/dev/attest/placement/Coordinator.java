package dev.attest.placement;

import dev.attest.control.ControlRecord;
import dev.attest.control.ControlRecord.Placement;
import dev.attest.control.Logged;
import dev.attest.control.TaskControl;
import dev.attest.control.WorkerId;
import dev.attest.placement.plan.ClusterState;
import dev.attest.placement.plan.Member;
import dev.attest.placement.plan.Move;
import dev.attest.placement.plan.Plan;
import dev.attest.placement.plan.Planner;
import dev.attest.placement.plan.TaskState;
import dev.attest.runtime.Clock;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assembles the planner's input from heartbeats and control records, and writes its output. */
final class Coordinator {
    private static final Logger LOGGER = LoggerFactory.getLogger(Coordinator.class);

    /** The interval of the plans that may start optional moves. Every change also causes a plan. */
    private static final long BALANCE_INTERVAL_MS = 500;

    /** The time for which a dead worker is expected to return with its disk. */
    private static final long RETURN_TIMEOUT_MS = 20_000;

    /** The time that a live worker has to release a task, in progress timeouts. A hung worker is evicted sooner. */
    private static final int RELEASE_TIMEOUT_FACTOR = 2;

    /** If this many workers begin to leave within a failure timeout, more are likely to follow. */
    private static final int MIN_GROUP_STOP_COUNT = 3;

    /** A sole worker plans this much less often, because no change of phase can move a task. */
    private static final int SOLE_WORKER_INTERVAL_FACTOR = 8;

    private static final int WARM_UP_GROWTH = 8;

    private record Ownership(@Nullable WorkerId owner, List<Logged<ControlRecord.Claim>> claims) {}

    private final PlacementContext context;
    private final FailureDetector detector;
    private final LoadTracker loads;
    private final FormerOwners formerOwners;
    private final RecoveryTracker recovery = new RecoveryTracker();
    private final StallDetector stalls;
    private final LeaderTracker leaders;
    private final PlacementWriter writer;
    private final RevokedClaimRemover remover;
    private final @Nullable Ownership[] ownerships;
    private final long[] changeTimesMs;
    private final long timeoutMs;
    private Map<Integer, Move> moves = Map.of();

    private int warmUpTaskCount = 1;
    private long nextWarmUpMs = Long.MIN_VALUE;
    private int planCount;
    private long plannedChangeCount = -1;
    private long nextPlanMs = Long.MIN_VALUE / 2;
    private long nextBalanceMs = Long.MIN_VALUE / 2;

    Coordinator(PlacementContext context, FailureDetector detector, LoadTracker loads, FormerOwners formerOwners) {
        this.formerOwners = formerOwners;
        this.context = context;
        this.detector = detector;
        this.loads = loads;
        stalls = new StallDetector(context.settings().progressTimeoutMs());
        writer = new PlacementWriter(context);
        remover = new RevokedClaimRemover(context);
        leaders = new LeaderTracker(context);
        ownerships = new Ownership[context.taskCount()];
        changeTimesMs = new long[context.taskCount()];
        timeoutMs = context.settings().failureTimeoutMs();
    }

    /** Plans if anything has changed, and returns the milliseconds until the next call. */
    long planIfDue(long nowMs) {
        remover.pollRemovals();
        boolean isBalanceDue = nowMs >= nextBalanceMs;
        if (!isBalanceDue && plannedChangeCount == countChanges()) {
            return nextBalanceMs - nowMs;
        }
        if (nowMs < nextPlanMs) {
            return nextPlanMs - nowMs;
        }
        if (isBalanceDue) {
            nextBalanceMs = Clock.computeNextTickMs(nowMs, BALANCE_INTERVAL_MS);
            if (detector.getObservedMs() >= LoadTracker.WARM_UP_MS) {
                loads.updateWeights();
            }
        }
        plannedChangeCount = countChanges();
        writer.removeFinishedWrites();
        ClusterState state = createState(isBalanceDue, nowMs);
        Plan plan = Planner.computePlan(state);
        moves = plan.moves();
        for (Placement planned : plan.placements()) {
            TaskControl task = state.tasks().get(planned.partition()).control();
            Placement placement = remover.startRemovals(planned, task, nowMs);
            if (placement == null) {
                continue;
            }
            if (!writer.write(placement)) {
                plannedChangeCount = -1;
            } else if (placement.owner() != null && !task.isOwner(placement.owner())) {
                LOGGER.info("Placing task {} on worker {}", placement.partition(), placement.owner());
                if (placement.owner().directoryId().equals(formerOwners.findDirectoryId(placement.partition()))) {
                    recovery.recordOutage(nowMs);
                }
            }
        }
        // A plan costs time in proportion to the tasks; this interval keeps planning to a small share of a core.
        boolean isIdleAndAlone =
                state.members().size() == 1 && plan.placements().isEmpty();
        nextPlanMs = nowMs + (5L + context.taskCount() / 40) * (isIdleAndAlone ? SOLE_WORKER_INTERVAL_FACTOR : 1);
        return (plannedChangeCount == countChanges() ? nextBalanceMs : nextPlanMs) - nowMs;
    }

    /**
     * Lets a deputy plan the failover of a worker and discard the result, because the first plan of a JVM takes ten
     * times as long as later ones. The input grows from call to call, so that none delays a heartbeat for long.
     */
    void warmUpIfDue(long nowMs) {
        if (warmUpTaskCount >= WARM_UP_GROWTH * context.taskCount()
                || nowMs < nextWarmUpMs
                || detector.getObservedMs() < LoadTracker.WARM_UP_MS) {
            return;
        }
        Set<Peer> namedPeers = new LinkedHashSet<>();
        List<TaskState> tasks = createTasks(Math.min(warmUpTaskCount, context.taskCount()), namedPeers, nowMs);
        List<Member> members = createMembers(namedPeers, nowMs).stream()
                .map(member -> tasks.get(0).control().isOwner(member.id())
                        ? createDeadMember(member.id(), Member.Status.ABSENT, member.zone())
                        : member)
                .toList();
        var unused = Planner.computePlan(new ClusterState(
                members,
                tasks,
                context.settings().standbyCount(),
                ClusterState.Start.COMPLETE,
                ClusterState.Scope.REPAIR,
                0));
        warmUpTaskCount *= WARM_UP_GROWTH;
        nextWarmUpMs = nowMs + BALANCE_INTERVAL_MS;
    }

    private long countChanges() {
        return detector.getChangeCount() + context.control().getTaskChangePosition();
    }

    private ClusterState createState(boolean isBalanceDue, long nowMs) {
        leaders.refresh(nowMs);
        Set<Peer> namedPeers = new LinkedHashSet<>();
        List<TaskState> tasks = createTasks(context.taskCount(), namedPeers, nowMs);
        List<Peer> livePeers = detector.listLivePeers();
        long recentMs = nowMs - context.settings().progressTimeoutMs();
        boolean hasBrokerFailed = leaders.hasLeaderlessPartition() || leaders.getLastChangeMs() > recentMs;
        // A worker that began to read heartbeats during an outage does not know of it, but hears of its stalls.
        boolean mayFollowOutage = detector.getLastOutageMs() > recentMs || detector.getObservedMs() < nowMs - recentMs;
        stalls.update(livePeers, hasBrokerFailed || mayFollowOutage, nowMs);
        // Any outage before this worker began to read heartbeats is unknown.
        recovery.recordOutage(
                namedPeers.stream().anyMatch(peer -> peer.isDead) ? nowMs : nowMs - detector.getObservedMs());
        recovery.update(livePeers, nowMs);
        List<Member> members = createMembers(namedPeers, nowMs);
        ClusterState.Start start = StartDetector.detectStart(context, detector, namedPeers, livePeers, nowMs);
        ClusterState.Scope scope = isBalanceDue && start == ClusterState.Start.COMPLETE && !hasBrokerFailed
                ? selectBalanceScope(nowMs)
                : ClusterState.Scope.REPAIR;
        return new ClusterState(members, tasks, context.settings().standbyCount(), start, scope, planCount++);
    }

    private ClusterState.Scope selectBalanceScope(long nowMs) {
        if (detector.getObservedMs() < LoadTracker.WARM_UP_MS || nowMs - detector.getLastJoinMs() < timeoutMs) {
            return ClusterState.Scope.RETURN_TASKS;
        }
        ClusterState.Scope scope = recovery.getMaxScope(loads.isEveryTaskMeasured(), nowMs);
        return scope == ClusterState.Scope.GROUP_BY_LEADER && !leaders.isStable(nowMs)
                ? ClusterState.Scope.BALANCE_LOAD
                : scope;
    }

    private List<Member> createMembers(Set<Peer> namedPeers, long nowMs) {
        long leavingDelayMs = computeLeavingDelayMs(nowMs);
        return detector.getPeers().stream()
                .filter(peer -> !peer.isDead || namedPeers.contains(peer))
                .map(peer -> createMember(peer, leavingDelayMs, nowMs))
                .toList();
    }

    /** Workers that are stopped together get their signals one by one, and should not hand tasks to each other. */
    private long computeLeavingDelayMs(long nowMs) {
        long recentCount = detector.getPeers().stream()
                .filter(peer -> nowMs - peer.leavingSinceMs < timeoutMs)
                .count();
        return recentCount < MIN_GROUP_STOP_COUNT
                        || detector.listLivePeers().stream().allMatch(Peer::isLeaving)
                ? 0
                : timeoutMs;
    }

    private List<TaskState> createTasks(int taskCount, Set<Peer> namedPeers, long nowMs) {
        List<TaskState> tasks = new ArrayList<>();
        for (int partition = 0; partition < taskCount; partition++) {
            tasks.add(createTask(partition, namedPeers, nowMs));
        }
        return tasks;
    }

    private TaskState createTask(int partition, Set<Peer> namedPeers, long nowMs) {
        TaskControl control = writer.getTask(partition);
        Placement placement =
                control.placement() == null ? null : control.placement().value();
        WorkerId owner = placement == null ? null : placement.owner();
        Consumer<WorkerId> addNamed = worker -> namedPeers.add(detector.expectPeer(worker, nowMs));
        if (owner != null) {
            addNamed.accept(owner);
        }
        if (placement != null) {
            placement.standbys().forEach(addNamed);
        }
        control.claims().forEach(claim -> addNamed.accept(claim.value().worker()));
        Ownership ownership = new Ownership(owner, control.claims());
        if (!ownership.equals(ownerships[partition])) {
            ownerships[partition] = ownership;
            changeTimesMs[partition] = nowMs;
        }
        return new TaskState(
                control,
                nowMs - changeTimesMs[partition] >= timeoutMs,
                nowMs - changeTimesMs[partition]
                        >= RELEASE_TIMEOUT_FACTOR * context.settings().progressTimeoutMs(),
                loads.getWeight(partition),
                leaders.getGroupId(partition),
                formerOwners.findDirectoryId(partition),
                moves.get(partition));
    }

    private Member createMember(Peer peer, long leavingDelayMs, long nowMs) {
        Heartbeat.Details details = peer.details;
        if (peer.isDead) {
            boolean mayReturn = !peer.isReplaced && nowMs - peer.deathMs < RETURN_TIMEOUT_MS;
            return createDeadMember(peer.id, mayReturn ? Member.Status.ABSENT : Member.Status.GONE, peer.getZone());
        }
        if (details == null || (peer.isLeaving() && nowMs - peer.leavingSinceMs < leavingDelayMs)) {
            return new Member(peer.id, Member.Status.PENDING, "", 1, Map.of(), false);
        }
        Member.Status status = stalls.getStatus(peer, nowMs);
        if (status != Member.Status.STALLED && peer.isLeaving()) {
            status = Member.Status.LEAVING;
        }
        return new Member(
                peer.id, status, details.zone(), details.threadCount(), peer.copies, peer.rebuilds.isStalled(nowMs));
    }

    private static Member createDeadMember(WorkerId id, Member.Status status, String zone) {
        return new Member(id, status, zone, 1, Map.of(), false);
    }
}
