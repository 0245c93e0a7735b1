package dev.attest.placement;

import dev.attest.control.ControlRecord.Claim;
import dev.attest.control.ControlRecord.Placement;
import dev.attest.control.Logged;
import dev.attest.control.TaskControl;
import dev.attest.control.UpgradeStatus;
import dev.attest.control.WorkerId;
import dev.attest.membership.Heartbeat;
import dev.attest.membership.Member;
import dev.attest.membership.MemberState;
import dev.attest.membership.Membership;
import dev.attest.membership.MembershipContext;
import dev.attest.placement.ClusterView.Startup;
import dev.attest.placement.WorkerView.Departure;
import dev.attest.placement.WorkerView.Status;
import dev.attest.task.CopyReport;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Joins members, control records, loads and leaders into a {@link ClusterView}, and decides who is still awaited. */
final class ClusterViewBuilder {
    private record Ownership(@Nullable WorkerId owner, List<Logged<Claim>> claims) {}

    private final MembershipContext context;
    private final Membership membership;
    private final WaitSettings settings;
    private final @Nullable Ownership[] ownerships;
    private final long[] changeTimesMs;

    ClusterViewBuilder(MembershipContext context, Membership membership, WaitSettings settings) {
        this.context = context;
        this.membership = membership;
        this.settings = settings;
        ownerships = new Ownership[context.taskCount()];
        changeTimesMs = new long[context.taskCount()];
    }

    /** Returns a view of the first {@code taskCount} tasks. */
    ClusterView build(int taskCount, PlacementWriter writer, LoadTracker loads, LeaderTracker leaders, long nowMs) {
        Set<Member> named = new LinkedHashSet<>();
        Consumer<WorkerId> addNamed = id -> named.add(membership.expectMember(id, nowMs));
        List<TaskView> tasks = new ArrayList<>();
        for (int partition = 0; partition < taskCount; partition++) {
            TaskControl control = writer.getTask(partition);
            Placement placement =
                    control.placement() == null ? null : control.placement().value();
            if (placement != null) {
                TaskView.listWorkers(placement.owner(), placement.standbys()).forEach(addNamed);
                placement.target().forEach(addNamed);
            }
            control.claims().forEach(claim -> addNamed.accept(claim.value().worker()));
            Ownership ownership = new Ownership(placement == null ? null : placement.owner(), control.claims());
            if (!ownership.equals(ownerships[partition])) {
                ownerships[partition] = ownership;
                changeTimesMs[partition] = nowMs;
            }
            tasks.add(new TaskView(
                    partition,
                    control,
                    nowMs - changeTimesMs[partition],
                    loads.getWeight(partition),
                    leaders.getBrokers(partition)));
        }
        List<Member> live = membership.listLiveMembers();
        long cutStartMs =
                nowMs - Math.max(membership.computeOverloadAllowanceMs(nowMs), membership.computeWaitAllowanceMs());
        boolean isScalingDown = isScalingDown(live, nowMs);
        List<WorkerView> workers = membership.getMembers().stream()
                .filter(member -> !member.isDead() || named.contains(member))
                .map(member -> createView(member, tasks, live.size(), cutStartMs, isScalingDown, nowMs))
                .toList();
        return new ClusterView(workers, tasks, context.settings().standbyCount(), detectStartup(named, live, nowMs));
    }

    private WorkerView createView(
            Member member, List<TaskView> tasks, int liveCount, long cutStartMs, boolean isScalingDown, long nowMs) {
        Heartbeat.Details details = member.getDetails();
        if (member.getState() instanceof MemberState.Failed failed) {
            if (member.hasExited()
                    && nowMs - failed.sinceMs() < context.settings().heartbeatIntervalMs()
                    && tasks.stream().noneMatch(task -> task.control().isOwner(member.getId()))) {
                // Its exit can be read before its last tombstones, which are on another topic.
                return WorkerView.createWithoutCopies(member.getId(), Status.LEAVING, member.getZone());
            }
            boolean isAwaited = nowMs - failed.sinceMs() < computeReplacementMs(member, liveCount);
            return WorkerView.createWithoutCopies(
                    member.getId(), isAwaited ? Status.ABSENT : Status.GONE, member.getZone());
        }
        if (member.getState() instanceof MemberState.Leaving leaving
                && nowMs - Math.max(leaving.sinceMs(), member.getLastRunningMs())
                        >= computeReplacementMs(member, liveCount)
                && tasks.stream()
                        .noneMatch(task -> task.control().isOwner(member.getId()) || task.hasClaim(member.getId()))) {
            return WorkerView.createWithoutCopies(member.getId(), Status.GONE, member.getZone());
        }
        if (details == null) {
            return WorkerView.createWithoutCopies(member.getId(), Status.PENDING, "");
        }
        Status status = member.getState() instanceof MemberState.Leaving
                ? Status.LEAVING
                : member.isQuarantined(nowMs) || membership.isDegraded(member) ? Status.QUARANTINED : Status.AVAILABLE;
        long laggingMs = member.getLaggingMs(nowMs);
        return new WorkerView(
                member.getId(),
                status,
                details.zone(),
                details.threadCount(),
                member.getCopies(),
                member.listBlockedPartitions(nowMs),
                details.reachability(),
                member.missesBrokersSince(cutStartMs),
                laggingMs >= 0 && laggingMs < settings.maxCatchUpMs(),
                details.speed(),
                membership.isDegraded(member),
                createDeparture(member, isScalingDown, nowMs));
    }

    private Departure createDeparture(Member member, boolean isScalingDown, long nowMs) {
        if (!(member.getState() instanceof MemberState.Leaving leaving)) {
            return Departure.NONE;
        }
        boolean isAwaitingAgreement = UpgradeStatus.isAwaitingAgreement(context.control(), member.getId());
        boolean hasTimeToWait = member.getHandoverDeadlineMs(leaving) - nowMs > settings.copyStartMs();
        return new Departure(
                nowMs - leaving.sinceMs(),
                isAwaitingAgreement,
                hasTimeToWait && !isScalingDown && !isAwaitingAgreement);
    }

    /**
     * Returns whether a worker has lately stopped and failed to return, and no other has returned since. Otherwise each stop
     * of a scale-down would wait for the one before it.
     */
    private boolean isScalingDown(List<Member> live, long nowMs) {
        Set<UUID> restartedDirectories = new HashSet<>();
        long overdueExitMs = Long.MIN_VALUE;
        for (Member member : membership.getMembers()) {
            if (member.isDead()) {
                restartedDirectories.add(member.getId().directoryId());
            }
            if (nowMs - member.getExitMs() >= settings.minAbsenceMs()) {
                overdueExitMs = Math.max(overdueExitMs, member.getExitMs());
            }
        }
        long lastRestartMs = live.stream()
                .filter(member -> restartedDirectories.contains(member.getId().directoryId()))
                .mapToLong(Member::getStartMs)
                .max()
                .orElse(Long.MIN_VALUE);
        // The start is the sender's time, and the exit is read with a delay, so a quick restart can seem to precede it.
        return overdueExitMs > Math.max(lastRestartMs + settings.joinGapMs(), nowMs - settings.maxScaleDownGapMs());
    }

    /**
     * Returns the time in which the live workers would replace the copies of {@code member}. Waiting that long for its disk
     * at most doubles the time without a standby, and saves the transfer if it returns.
     */
    private long computeReplacementMs(Member member, int liveCount) {
        LongSummaryStatistics bytes = member.getCopies().values().stream()
                .mapToLong(CopyReport::diskBytes)
                .summaryStatistics();
        long builderCount = Math.max(1, Math.min(liveCount, bytes.getCount()));
        return Math.max(settings.minAbsenceMs(), bytes.getSum() / builderCount / settings.restoreBytesPerMs());
    }

    /** Decides whether placing a task now would move or rebuild it needlessly. Control records name {@code named}. */
    private Startup detectStartup(Set<Member> named, List<Member> live, long nowMs) {
        // A long step of this worker is no gap between joins.
        long gapMs = membership.getEchoSentMs() - membership.getLastJoinMs();
        if (membership.getObservedMs() >= settings.maxStartupMs() || gapMs >= settings.maxJoinGapMs()) {
            return Startup.COMPLETE;
        }
        if (named.isEmpty()) {
            int threadCount = Math.max(1, live.size()) * context.settings().threadCount();
            int tasksPerThread = Math.max(1, context.taskCount() / threadCount);
            // With few tasks per thread, further workers would take few of them.
            int gapCount = Math.min(
                    tasksPerThread,
                    1 + live.size() / settings.workersPerGap() + tasksPerThread / settings.tasksPerGap());
            return gapMs < gapCount * settings.joinGapMs() ? Startup.AWAITING_DISKS : Startup.COMPLETE;
        }
        if (named.stream().allMatch(Member::hasHeartbeat)) {
            return Startup.COMPLETE;
        }
        Set<UUID> directories = new HashSet<>();
        named.forEach(member -> directories.add(member.getId().directoryId()));
        // One worker that restarts in a running cluster must not delay the failover of another.
        if (gapMs < settings.joinGapMs()
                && live.stream().allMatch(member -> nowMs - member.getStartMs() < settings.maxStartupMs() / 4)) {
            return Startup.AWAITING_OWNERS;
        }
        return directories.size() > live.size() ? Startup.AWAITING_DISKS : Startup.COMPLETE;
    }
}
