package dev.attest.membership;

import dev.attest.control.WorkerId;
import dev.attest.runtime.WorkerSettings;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The {@link Member}s that one observer knows, and the verdicts that need a comparison with the observer or between
 * members.
 *
 * <p>Silence is measured against the observer's own heartbeats. One that was sent at time T and has been read back (an
 * echo) proves that everything appended before T has been read. A member is dead only when an echo is a whole timeout
 * younger than its last heartbeat. Time without echoes, because of a broker outage or the observer's own pause, does not
 * count.
 */
public final class Membership {
    /** A stall that several members share is no broker failure once it has lasted this many progress timeouts. */
    private static final int SHARED_STALL_FACTOR = 3;

    private static final int WAIT_ALLOWANCE_FACTOR = 2;

    private final MembershipContext context;
    private final long selfStartMs;
    private final long intervalMs;
    private final long timeoutMs;
    private final Map<WorkerId, Member> members = new LinkedHashMap<>();
    private final DegradationDetector degradation;
    private boolean hasEcho;
    private long firstEchoMs;
    private long echoSentMs;
    private long echoReadMs;
    private long nextDeadlineMs = Long.MAX_VALUE;
    private long lastJoinMs = Long.MIN_VALUE / 2;
    private long lastOutageMs = Long.MIN_VALUE / 2;
    private long commonStallMs = Long.MIN_VALUE / 2;
    private long clusterStartEndMs;
    private long changeCount;
    private long endpointOffset = -1;

    /** No timeout that starts after an outage ends before this time. */
    private long reconnectDeadlineMs = Long.MIN_VALUE;

    public Membership(MembershipContext context, long selfStartMs) {
        this.context = context;
        this.selfStartMs = selfStartMs;
        degradation = new DegradationDetector(context);
        clusterStartEndMs = selfStartMs + context.timing().clusterStartMs();
        echoReadMs = context.clock().getMonotonicMs();
        intervalMs = context.settings().heartbeatIntervalMs();
        timeoutMs = context.settings().getHeartbeatTimeoutMs();
    }

    public Collection<Member> getMembers() {
        return members.values();
    }

    /** Returns the members that have sent a heartbeat and are not dead. */
    public List<Member> listLiveMembers() {
        return members.values().stream()
                .filter(member -> !member.isDead() && member.hasHeartbeat())
                .toList();
    }

    /** Returns the member that a control record names, and starts its timeout if it is unknown. */
    public Member expectMember(WorkerId id, long nowMs) {
        Member member = members.get(id);
        if (member == null) {
            member = new Member(id, context);
            restartTimeout(member, nowMs);
            members.put(id, member);
            applyEndReport(member, nowMs);
            changeCount++;
            for (Member other : members.values()) {
                detectRestart(member, other, nowMs);
            }
        }
        return member;
    }

    /** Declares {@code member} dead on any evidence. Its next heartbeat revives it. */
    public void markDead(Member member, String reason, long nowMs) {
        changeCount += member.markDead(reason, nowMs) ? 1 : 0;
    }

    /** Declares the members dead that a watcher has reported. No heartbeat revives one until it refutes that. */
    public void applyEndReports(long nowMs) {
        long offset = context.control().getEndpoints().getChangeOffset();
        if (endpointOffset != offset) {
            endpointOffset = offset;
            members.values().forEach(member -> applyEndReport(member, nowMs));
        }
    }

    private void applyEndReport(Member member, long nowMs) {
        if (isReportedDead(member.getId())) {
            markDead(member, "its peer port has closed or is silent", nowMs);
        }
    }

    private boolean isReportedDead(WorkerId id) {
        return context.control().getEndpoints().isReportedDead(id) && !id.equals(context.worker());
    }

    public void onHeartbeat(Heartbeat heartbeat, long nowMs) {
        if (heartbeat.state() != Heartbeat.State.EXITED && isReportedDead(heartbeat.worker())) {
            return;
        }
        Member member = members.computeIfAbsent(heartbeat.worker(), id -> new Member(id, context));
        if (!member.accepts(heartbeat)) {
            return;
        }
        boolean isNew = !member.hasHeartbeat();
        boolean wasDead = member.isDead();
        if (!isNew && hasEcho && member.deadlineMs - echoSentMs < timeoutMs / 2) {
            member.lateHeartbeatMs = nowMs;
        }
        changeCount += member.onHeartbeat(heartbeat, () -> computeMedianPoints(nowMs), nowMs) || isNew ? 1 : 0;
        restartTimeout(member, nowMs);
        if (isNew && !member.isDead()) {
            lastJoinMs = Math.max(lastJoinMs, member.getStartMs());
            members.values().forEach(other -> detectRestart(other, member, nowMs));
        } else if (wasDead && !member.isDead()) {
            lastJoinMs = nowMs;
        }
        if (member.getId().equals(context.worker())) {
            onEcho(selfStartMs + heartbeat.uptimeMs(), nowMs);
        }
    }

    /** Without this baseline, an unreliable network would leave all tasks on the few workers that it has spared. */
    private double computeMedianPoints(long nowMs) {
        double[] points = listLiveMembers().stream()
                .mapToDouble(member -> member.getPoints(nowMs))
                .sorted()
                .toArray();
        return points.length == 0 ? 0 : points[(points.length - 1) / 2];
    }

    private void restartTimeout(Member member, long nowMs) {
        Heartbeat.Details details = member.getDetails();
        long memberIntervalMs =
                Math.max(context.getHeartbeatIntervalMs(member.getId()), details == null ? 0 : details.intervalMs());
        long extensionMs = WorkerSettings.HEARTBEATS_PER_TIMEOUT * (memberIntervalMs - intervalMs);
        member.deadlineMs = Math.max(nowMs + timeoutMs + extensionMs, reconnectDeadlineMs);
        member.allowanceMs = 0;
    }

    /** If the two run on clones of one directory, the next heartbeat of {@code older} revives it for good. */
    private void detectRestart(Member older, Member newer, long nowMs) {
        if (older.getId().directoryId().equals(newer.getId().directoryId())
                && !older.getId().equals(context.worker())
                && newer.hasHeartbeat()
                && nowMs - newer.getStartMs() < context.timing().startupMs()
                && (!older.hasHeartbeat() || older.getStartMs() < newer.getStartMs())) {
            markDead(older, "process " + newer.getId() + " has its directory", nowMs);
        }
    }

    private void onEcho(long sentMs, long nowMs) {
        long outageMs = nowMs - echoReadMs - 2 * intervalMs;
        if (outageMs > 0) {
            discountOutage(outageMs, nowMs);
        }
        if (!hasEcho) {
            firstEchoMs = nowMs;
            members.values().forEach(member -> restartTimeout(member, nowMs));
        }
        hasEcho = true;
        echoSentMs = sentMs;
        echoReadMs = nowMs;
        nextDeadlineMs = Long.MAX_VALUE;
        detectClusterStart(nowMs);
        long overloadMs = computeOverloadAllowanceMs(nowMs);
        for (Member member : members.values()) {
            member.allowanceMs = Math.max(member.allowanceMs, Math.max(overloadMs, getStartAllowanceMs(member, nowMs)));
            long deadlineMs = member.deadlineMs + member.allowanceMs;
            if (deadlineMs <= sentMs) {
                markDead(member, "no heartbeat for " + (timeoutMs + member.allowanceMs) + " ms", nowMs);
            } else if (!member.isDead()) {
                nextDeadlineMs = Math.min(nextDeadlineMs, deadlineMs);
            }
        }
        members.values()
                .removeIf(member -> member.getState() instanceof MemberState.Dead dead
                        && nowMs - dead.sinceMs() > 2 * context.timing().scoreHalfLifeMs());
    }

    /** Allowances do not add up, so that a log which is always slow still detects failures. */
    private void discountOutage(long outageMs, long nowMs) {
        long allowanceMs = Math.min(outageMs, context.timing().allowanceMs());
        reconnectDeadlineMs = Math.max(reconnectDeadlineMs, nowMs + timeoutMs + allowanceMs);
        lastOutageMs = hasEcho && outageMs > context.timing().leaderIntervalMs() ? nowMs : lastOutageMs;
        for (Member member : members.values()) {
            member.deadlineMs = Math.min(member.deadlineMs + outageMs, Math.max(member.deadlineMs, nowMs + timeoutMs));
            member.allowanceMs = Math.max(member.allowanceMs, allowanceMs);
        }
    }

    private void detectClusterStart(long nowMs) {
        if (context.control().getTask(0).placement() == null) {
            clusterStartEndMs = nowMs + context.timing().clusterStartMs();
        } else if (nowMs < clusterStartEndMs && countRunningCopies() >= context.taskCount()) {
            clusterStartEndMs = nowMs;
        }
    }

    /**
     * Extends the timeouts of a member that has started together with this worker, until all tasks run. Such workers all
     * compile their code at once, and a false verdict delays the start more than a late true one.
     */
    long getStartAllowanceMs(Member member, long nowMs) {
        return nowMs < clusterStartEndMs
                        && member.hasHeartbeat()
                        && member.getStartMs() > selfStartMs - context.timing().clusterStartMs()
                ? context.timing().allowanceMs()
                : 0;
    }

    private long countRunningCopies() {
        return members.values().stream()
                .flatMap(member -> member.getCopies().values().stream())
                .filter(copy -> copy.phase() == PhaseName.RUNNING && copy.stall() == null)
                .mapToInt(CopyReport::partition)
                .distinct()
                .count();
    }

    /**
     * Marks the members that make no progress as stalled. Members that stall together point to a broker, and moving
     * their tasks would not help. At most half are marked, which also bounds the damage of a record that makes every
     * processor hang.
     *
     * @param brokerFailureMs when a broker failure was last known
     */
    public void detectStalls(long brokerFailureMs, long nowMs) {
        long progressMs = context.settings().progressTimeoutMs();
        List<Member> liveMembers = listLiveMembers();
        List<Member> slowMembers = liveMembers.stream().filter(Member::isSlow).toList();
        commonStallMs = slowMembers.size() > liveMembers.size() / 2
                        || slowMembers.stream().anyMatch(member -> missesFailedBroker(member, liveMembers))
                ? nowMs
                : commonStallMs;
        detectHangs(liveMembers, nowMs);
        // Members leave a common stall one by one. An outage before the first echo is unknown, but its stalls are
        // reported.
        if (nowMs - commonStallMs <= progressMs / 2
                || nowMs - Math.max(brokerFailureMs, lastOutageMs) < progressMs
                || getObservedMs() < progressMs) {
            return;
        }
        long allowanceMs = computeWaitAllowanceMs();
        for (Member member : slowMembers) {
            boolean isShared = slowMembers.stream()
                    .anyMatch(other -> !other.equals(member)
                            && Math.abs(other.getStalledMs() - member.getStalledMs()) < progressMs / 2);
            if (member.getStalledMs() >= (isShared ? SHARED_STALL_FACTOR : 1) * progressMs + allowanceMs
                    && member.markStalled(nowMs)) {
                changeCount++;
            }
        }
    }

    /** No broker makes a thread hang, so this verdict also holds during an outage. */
    private void detectHangs(List<Member> liveMembers, long nowMs) {
        long timeoutMs = context.settings().progressTimeoutMs() + computeWaitAllowanceMs();
        List<Member> hangingMembers = liveMembers.stream()
                .filter(member -> member.isSlow() && member.getHangingMs(nowMs) >= 0)
                .toList();
        if (hangingMembers.size() > liveMembers.size() / 2 || nowMs - lastOutageMs < timeoutMs) {
            return;
        }
        long minHangMs = (hangingMembers.size() > 1 ? SHARED_STALL_FACTOR : 1) * timeoutMs;
        for (Member member : hangingMembers) {
            if (member.getHangingMs(nowMs) >= minHangMs && member.markStalled(nowMs)) {
                changeCount++;
            }
        }
    }

    /** Updates the verdicts of {@link #isDegraded}. */
    public void detectDegradation(long nowMs) {
        degradation.updateVerdicts(listLiveMembers(), nowMs);
    }

    /** Returns whether {@code member} should give its tasks to faster workers, and get none back. */
    public boolean isDegraded(Member member) {
        return degradation.isDegraded(member);
    }

    /** Returns whether the tasks of a degraded member are moving, or their receivers can still be catching up. */
    public boolean isEvacuating(long nowMs) {
        return degradation.isEvacuating(nowMs);
    }

    /** Returns whether {@code member} misses a broker that another member misses too, and that none reaches. */
    private static boolean missesFailedBroker(Member member, List<Member> liveMembers) {
        return member.getReachability().unreachable().stream()
                .anyMatch(broker -> liveMembers.stream()
                                .anyMatch(other -> !other.equals(member)
                                        && other.getReachability().unreachable().contains(broker))
                        && liveMembers.stream()
                                .noneMatch(other ->
                                        other.getReachability().reachable().contains(broker)));
    }

    /**
     * Extends the timeouts of heartbeats and of broker probes in an overload, which each failover would add to. Its sign is
     * that many live members have timed out lately, so each one beyond the first few adds to the result.
     */
    public long computeOverloadAllowanceMs(long nowMs) {
        long progressMs = context.settings().progressTimeoutMs();
        long affectedCount = members.values().stream()
                .filter(member -> !member.isDead()
                        && member.hasTimedOutAfter(nowMs - context.timing().allowanceMs()))
                .count();
        long excessCount = Math.max(0, affectedCount - 2 - members.size() / 200);
        return Math.min(progressMs / 2, excessCount * context.timing().probeTimeoutMs());
    }

    /**
     * Extends the time for which a task must stall before it moves. While input waits on most workers, it would wait on
     * the next one too, and the move would add a fence and acquisitions to the cause (journal/saturation.md).
     */
    public long computeWaitAllowanceMs() {
        long[] waitsMs =
                listLiveMembers().stream().mapToLong(Member::getWaitMs).sorted().toArray();
        long medianMs = waitsMs.length == 0 ? 0 : waitsMs[(waitsMs.length - 1) / 2];
        return Math.min(WAIT_ALLOWANCE_FACTOR * medianMs, context.settings().progressTimeoutMs());
    }

    /** Returns whether this worker has read the heartbeat topic up to a recent time. */
    public boolean isCurrent(long nowMs) {
        return hasEcho && (nowMs - echoSentMs < timeoutMs || nowMs - echoReadMs < intervalMs);
    }

    /** Returns for how long the heartbeat topic has been read. */
    public long getObservedMs() {
        return hasEcho ? echoReadMs - firstEchoMs : 0;
    }

    /** Returns the earliest time at which an own heartbeat can prove a member dead. */
    public long getNextDeadlineMs() {
        return nextDeadlineMs;
    }

    public long getLastJoinMs() {
        return lastJoinMs;
    }

    /** Returns the time up to which the log is known to have worked. */
    public long getEchoSentMs() {
        return echoSentMs;
    }

    /** Returns when this worker's heartbeats last returned after a long interruption. */
    long getLastOutageMs() {
        return lastOutageMs;
    }

    /** Returns a number that grows whenever a member or one of its copies changes state. */
    public long getChangeCount() {
        return changeCount;
    }
}
