package dev.attest.membership;

import dev.attest.control.ControlRecord;
import dev.attest.control.Logged;
import dev.attest.control.WorkerId;
import dev.attest.runtime.MajorityClock;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.error.UnsupportedFormatException;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the leader heartbeats, and writes them when this worker is or should become the coordinator.
 *
 * <p>The coordinator is the author of the latest one. A worker that reads another's stops writing its own, so of several
 * that start at once only the last remains. A worker takes over when everyone before it in the succession is dead, or
 * when leader heartbeats have stopped although their heartbeats flow.
 *
 * <p>A takeover increments the term, and a record of an earlier term is ignored. So a coordinator that was cut off and
 * replaced does not resume through a late record, with no knowledge of its own failure.
 */
public final class Election {
    private static final Logger LOGGER = LoggerFactory.getLogger(Election.class);

    /** Spreads the times at which workers start to read heartbeats after the leader heartbeats have stopped. */
    private static final long JITTER_PER_WORKER_MS = 20;

    /** Bounds the witnesses, and so the probes during a broker failure. */
    private static final int MAX_PROBED_TASK_COUNT = 64;

    private final MembershipContext context;
    private final long intervalMs;
    private final long timeoutMs;
    private final double jitterFraction;
    private LeaderHeartbeat latest = new LeaderHeartbeat(List.of(), 0, 0, 0, 0, List.of(), 0, List.of());
    private long readOffset = -1;
    private long readMs;
    private long ownOffsetAtMajorityMs;
    private OptionalLong majorityOffsetMs = OptionalLong.empty();
    private OptionalLong earliestOffsetMs = OptionalLong.empty();
    private CompletableFuture<Long> pendingAppend = CompletableFuture.completedFuture(-1L);
    private long selectedMs = Long.MIN_VALUE / 2;
    private long selectedChangeCount = -1;
    private long sentMs = Long.MIN_VALUE / 2;
    private long requestSentMs = Long.MIN_VALUE / 2;

    public Election(MembershipContext context) {
        this.context = context;
        intervalMs = context.timing().leaderIntervalMs();
        timeoutMs = 3 * intervalMs;
        jitterFraction = context.random().nextDouble();
        readMs = context.clock().getMonotonicMs();
    }

    /** Reads the new leader heartbeats, and returns whether they ask for this worker's details. */
    public boolean readLeaderHeartbeats(long nowMs) {
        LeaderHeartbeat previous = latest;
        boolean wasCoordinator = isCoordinator();
        boolean isFirstRead = readOffset < 0;
        for (Logged<ControlRecord.LeaderHeartbeatRecord> record :
                context.control().getRecentLeaderHeartbeats()) {
            if (record.offset() <= readOffset) {
                continue;
            }
            readOffset = record.offset();
            LeaderHeartbeat next = decodeRecord(record);
            if (next.supersedes(latest)) {
                latest = next;
                // A wrong wall clock only makes this worker read heartbeats sooner than necessary, or as late as any
                // other.
                long ageMs = isFirstRead ? context.clock().getEpochMs() - next.epochMs() : 0;
                readMs = nowMs - Math.max(0, Math.min(ageMs, timeoutMs));
                // The records of the first read can have any age.
                updateMajorityOffset(isFirstRead ? 0 : next.majorityEpochMs(), nowMs);
                if (!isFirstRead && !isCoordinator()) {
                    updateEarliestOffset(List.of(next.epochMs()), nowMs);
                }
            }
        }
        if (wasCoordinator != isCoordinator()) {
            LOGGER.info("Worker {} is {} the coordinator", context.worker(), wasCoordinator ? "no longer" : "now");
        }
        return previous.reportRequestId() != latest.reportRequestId();
    }

    /** The coordinator knows the clocks of all workers, and the others only the coordinator's. 0 is unknown. */
    private void updateEarliestOffset(List<Long> workerTimesMs, long nowMs) {
        long ownTimeMs = context.clock().getEpochMs();
        earliestOffsetMs = workerTimesMs.stream()
                .filter(timeMs -> timeMs != 0 && timeMs < ownTimeMs - MajorityClock.TOLERANCE_MS)
                .mapToLong(timeMs -> timeMs - nowMs)
                .min();
    }

    /** If {@code majorityEpochMs} is 0, the last offset stays valid until this worker's wall clock is stepped. */
    private void updateMajorityOffset(long majorityEpochMs, long nowMs) {
        long ownOffsetMs = context.clock().getEpochMs() - context.clock().getMonotonicMs();
        if (majorityEpochMs != 0) {
            majorityOffsetMs = OptionalLong.of(majorityEpochMs - nowMs);
            ownOffsetAtMajorityMs = ownOffsetMs;
        } else if (Math.abs(ownOffsetMs - ownOffsetAtMajorityMs) > MajorityClock.TOLERANCE_MS) {
            majorityOffsetMs = OptionalLong.empty();
        }
    }

    private LeaderHeartbeat decodeRecord(Logged<ControlRecord.LeaderHeartbeatRecord> record) {
        try {
            return LeaderHeartbeat.decode(record.value());
        } catch (CorruptionException | UnsupportedFormatException e) {
            LOGGER.warn("Cannot read the leader heartbeat at offset {}: {}", record.offset(), e.getMessage());
            return new LeaderHeartbeat(
                    List.of(), 0, context.clock().getEpochMs(), latest.term(), 0, List.of(), 0, List.of());
        }
    }

    /** Returns whether this worker should read heartbeats. */
    public boolean isObserver(long nowMs) {
        long jitterMs = (long) (jitterFraction * JITTER_PER_WORKER_MS * latest.workerCount());
        // A record that is still in flight can make this worker the coordinator after it has read a competitor's.
        return readOffset < 0
                || nowMs - sentMs < timeoutMs
                || nowMs - readMs >= timeoutMs + jitterMs
                || latest.succession().stream()
                        .anyMatch(worker ->
                                worker.directoryId().equals(context.worker().directoryId()));
    }

    /** Returns for how long the next leader heartbeat has been overdue. Meanwhile this worker may be missing placements. */
    long getOverdueMs(long nowMs) {
        return Math.max(0, nowMs - readMs - timeoutMs);
    }

    /** Returns the tasks for which this worker should probe brokers. The succession does so for tasks without a standby. */
    List<ProbedTask> listWitnessedTasks() {
        return latest.probedTasks().stream()
                .filter(task -> couldReceive(task.partition()) || isAwaitingRelease(task.partition()))
                .toList();
    }

    /** The receiver of a handover is no longer a standby, but the former owner's claim is revoked only if it reaches the broker. */
    private boolean isAwaitingRelease(int partition) {
        var task = context.control().getTask(partition);
        return task.isOwner(context.worker())
                && task.claims().stream()
                        .anyMatch(claim -> !claim.value().worker().equals(context.worker()));
    }

    /** Returns whether this worker should measure its speed, for a comparison with a slow worker. */
    public boolean isSpeedRequested() {
        return latest.comparedTasks().stream().anyMatch(this::couldReceive);
    }

    private boolean couldReceive(int partition) {
        return latest.succession().contains(context.worker())
                || context.control().getTask(partition).isStandby(context.worker());
    }

    /**
     * Returns the wall clock of most workers minus this worker's monotonic clock, as of the last majority. Without one it takes
     * the earliest clock: a slow one can delay a record, but a fast one can expire entries.
     */
    public OptionalLong getMajorityOffsetMs() {
        return majorityOffsetMs.isPresent() ? majorityOffsetMs : earliestOffsetMs;
    }

    public int getWorkerCount() {
        return latest.workerCount();
    }

    private boolean isCoordinator() {
        return latest.succession().indexOf(context.worker()) == 0;
    }

    /** Returns whether this worker may write placements: it has recently read the control topic up to its own record. */
    public boolean hasLease(long nowMs) {
        return isCoordinator() && nowMs - readMs < timeoutMs;
    }

    /** Writes a leader heartbeat if one is due. {@code membership} is current, and {@code taskLeaders} gives the leaders of a task's partitions. */
    public void writeIfDue(Membership membership, IntFunction<Set<Integer>> taskLeaders, long nowMs) {
        boolean isReadBack = pendingAppend.isDone()
                && (pendingAppend.isCompletedExceptionally()
                        || pendingAppend.join() < context.control().getPosition());
        if (!isReadBack
                || nowMs - selectedMs < intervalMs / 10
                || !(isCoordinator() || shouldTakeOver(membership, nowMs))) {
            return;
        }
        if (isCoordinator() && nowMs - sentMs < intervalMs && selectedChangeCount == membership.getChangeCount()) {
            return;
        }
        selectedMs = nowMs;
        selectedChangeCount = membership.getChangeCount();
        List<Member> members = membership.listLiveMembers();
        boolean needsReports =
                nowMs - requestSentMs >= intervalMs && members.stream().anyMatch(member -> member.getDetails() == null);
        List<Long> workerTimesMs =
                members.stream().map(member -> member.estimateEpochMs(nowMs)).toList();
        updateEarliestOffset(workerTimesMs, nowMs);
        LeaderHeartbeat next = new LeaderHeartbeat(
                selectSuccession(members, nowMs),
                members.size(),
                context.clock().getEpochMs(),
                latest.term() + (isCoordinator() ? 0 : 1),
                latest.reportRequestId() + (needsReports ? 1 : 0),

                // After an outage of the log, a witness has not seen the failure from which the owner is still
                // recovering.
                nowMs - membership.getLastOutageMs() < context.timing().allowanceMs()
                        ? List.of()
                        : listProbedTasks(members, taskLeaders),
                MajorityClock.findMajorityEpochMs(workerTimesMs),
                listComparedTasks(members));
        if (needsReports
                || nowMs - sentMs >= intervalMs
                || !next.succession().equals(latest.succession())
                || !latest.probedTasks().containsAll(next.probedTasks())
                || !latest.comparedTasks().containsAll(next.comparedTasks())) {
            pendingAppend = context.ownership().writer().append(next.encode());
            sentMs = nowMs;
            requestSentMs = needsReports ? nowMs : requestSentMs;
        }
    }

    private static List<ProbedTask> listProbedTasks(List<Member> members, IntFunction<Set<Integer>> taskLeaders) {
        return members.stream()
                .filter(member -> !member.getReachability().unreachable().isEmpty())
                .flatMap(member -> member.getCopies().values().stream()
                        .filter(Heartbeat::hasMovableStall)
                        .map(copy -> new ProbedTask(
                                copy.partition(),
                                member.getReachability().unreachable(),
                                taskLeaders.apply(copy.partition()).stream()
                                        .filter(id -> id >= 0)
                                        .sorted()
                                        .toList())))
                .limit(MAX_PROBED_TASK_COUNT)
                .toList();
    }

    private static List<Integer> listComparedTasks(List<Member> members) {
        return members.stream()
                .filter(Member::needsSpeedComparison)
                .flatMap(member -> member.getCopies().values().stream())
                .filter(copy -> copy.phase() == PhaseName.RUNNING)
                .map(CopyReport::partition)
                .limit(MAX_PROBED_TASK_COUNT)
                .toList();
    }

    private boolean shouldTakeOver(Membership membership, long nowMs) {
        List<WorkerId> succession = latest.succession();
        int index = succession.indexOf(context.worker());
        // Counting them all starts the timeouts of unknown predecessors together.
        long liveCount = (index < 0 ? succession : succession.subList(0, index))
                .stream()
                        .filter(worker ->
                                !membership.expectMember(worker, nowMs).isDead())
                        .count();
        if (liveCount == 0 && index < 0 && hasRestartedPredecessor(membership)) {
            liveCount = 1;
        }
        long silenceMs = membership.getEchoSentMs()
                - Math.max(Math.max(readMs, membership.getLastOutageMs()), nowMs - membership.getObservedMs());
        return liveCount == 0
                || silenceMs
                        >= timeoutMs
                                + (liveCount - 1) * intervalMs
                                + membership.getStartAllowanceMs(
                                        membership.expectMember(succession.get(0), nowMs), nowMs);
    }

    /** After a restart of the cluster, only the first directory of the succession that is back takes over at once. */
    private boolean hasRestartedPredecessor(Membership membership) {
        List<Member> members = membership.listLiveMembers();
        return latest.succession().stream()
                .map(WorkerId::directoryId)
                .takeWhile(directoryId -> !directoryId.equals(context.worker().directoryId()))
                .anyMatch(directoryId -> members.stream()
                        .anyMatch(member -> member.getId().directoryId().equals(directoryId)));
    }

    /**
     * Selects backups from other zones if possible. The first is a present one, which has the reports. The second is the
     * settled worker with the lowest random ID, because the oldest workers often share a machine and fail together.
     */
    private List<WorkerId> selectSuccession(List<Member> members, long nowMs) {
        List<WorkerId> present = latest.succession();
        long settledMs = nowMs - context.timing().startupMs();
        List<Comparator<Member>> preferences = List.of(
                Comparator.<Member>comparingInt(member ->
                                present.contains(member.getId()) ? present.indexOf(member.getId()) : present.size())
                        .thenComparingLong(Member::getStartMs),
                Comparator.<Member>comparingInt(member ->
                                member.getStartMs() <= settledMs ? 0 : present.contains(member.getId()) ? 1 : 2)
                        .thenComparing(member -> member.getId().processId()));
        List<WorkerId> succession = new ArrayList<>(List.of(context.worker()));
        Set<String> zones = new HashSet<>(List.of(context.settings().zone()));
        for (Comparator<Member> preference : preferences) {
            members.stream()
                    .filter(member -> !succession.contains(member.getId()))
                    .min(Comparator.<Member, Boolean>comparing(
                                    member -> member.getState() instanceof MemberState.Leaving)
                            .thenComparing(member -> zones.contains(member.getZone()))
                            .thenComparing(preference))
                    .ifPresent(member -> {
                        succession.add(member.getId());
                        zones.add(member.getZone());
                    });
        }
        return succession;
    }
}
