package dev.attest.membership;

import dev.attest.control.WorkerId;
import dev.attest.runtime.Stall;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.DoubleSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What one observer knows about one worker process, and the owner of its {@link MemberState}. Times are the observer's. */
public final class Member {
    /** The input lag up to which a task or a thread has caught up. */
    public static final long MAX_CAUGHT_UP_INPUT_LAG = 256;

    private static final Logger LOGGER = LoggerFactory.getLogger(Member.class);

    /** The shortest quarantine, in progress timeouts. */
    private static final int QUARANTINE_FACTOR = 3;

    /** How long the highest reported wait counts for {@link #isWaitFalling}. */
    private static final long PEAK_WAIT_RETENTION_MS = 5_000;

    /** It is dead once one of the observer's own heartbeats, sent at this time or later, returns. */
    long deadlineMs;

    /** Extends that deadline: the largest allowance for a start, an outage or an overload since its last heartbeat. */
    long allowanceMs;

    /** When one of its heartbeats last arrived near or after its deadline. */
    long lateHeartbeatMs = Long.MIN_VALUE;

    private final WorkerId id;
    private final MembershipContext context;
    private final FailureScore score;
    private final SortedMap<Integer, FailureScore> copyScores = new TreeMap<>();
    private MemberState state = new MemberState.Expected();
    private @Nullable Heartbeat heartbeat;
    private Heartbeat.@Nullable Details details;
    private Map<Integer, CopyReport> copies = Map.of();
    private long startMs;
    private long heartbeatReadMs;
    private long restoreProgressMs = Long.MIN_VALUE / 2;
    private long lastRunningMs = Long.MIN_VALUE / 2;
    private long rebuildingSinceMs = Long.MAX_VALUE;
    private long laggingSinceMs = Long.MAX_VALUE;
    private long hangingSinceMs = Long.MAX_VALUE;
    private long peakWaitMs;
    private long peakWaitExpiryMs;
    private long unreachableChangeMs = Long.MIN_VALUE / 2;

    /** The heartbeats still needed to end its last pause. A few delayed ones do not divide a silence into two. */
    private long probationCount;

    Member(WorkerId id, MembershipContext context) {
        this.id = id;
        this.context = context;
        score = createScore(context);
    }

    private static FailureScore createScore(MembershipContext context) {
        return new FailureScore(
                context.timing().scoreHalfLifeMs(),
                QUARANTINE_FACTOR * context.settings().progressTimeoutMs());
    }

    /** Returns false for a heartbeat that a later one or the exit has overtaken. */
    boolean accepts(Heartbeat next) {
        return heartbeat == null || (!hasExited() && next.uptimeMs() >= heartbeat.uptimeMs());
    }

    /** Returns whether {@code next} changes the state of the member or of a copy. */
    boolean onHeartbeat(Heartbeat next, DoubleSupplier commonPoints, long nowMs) {
        MemberState previous = state;
        if (heartbeat == null) {
            startMs = nowMs - next.uptimeMs();
        } else if (isDead()) {
            if (probationCount <= 0) {
                score.addFailure(FailureScore.Failure.PAUSE, commonPoints.getAsDouble(), nowMs);
            }
            probationCount = 1
                    + context.settings().getHeartbeatTimeoutMs()
                            / context.settings().heartbeatIntervalMs();
        }
        probationCount--;
        heartbeat = next;
        heartbeatReadMs = nowMs;
        boolean hasChanged = next.details() != null && setDetails(next.details(), nowMs);
        if (next.state() == Heartbeat.State.EXITED) {
            markDead("it has exited", nowMs);
        } else if (state instanceof MemberState.Stalled && isSlow()) {
            score.prolongFailure(nowMs);
        } else if (details == null) {
            state = new MemberState.Expected();
        } else if (next.state() == Heartbeat.State.ACTIVE) {
            state = new MemberState.Alive();
        } else if (!(state instanceof MemberState.Leaving)) {
            state = new MemberState.Leaving(
                    nowMs - (next.stop() == null ? 0 : next.stop().durationMs()));
        }
        return hasChanged || state.getClass() != previous.getClass();
    }

    /** Returns false if it was dead already. */
    boolean markDead(String reason, long nowMs) {
        if (isDead()) {
            return false;
        }
        LOGGER.info("Worker {} is down: {}", id, reason);
        state = new MemberState.Dead(nowMs);
        rebuildingSinceMs = Long.MAX_VALUE;
        return true;
    }

    /** Returns false if it had failed already. */
    boolean markStalled(long nowMs) {
        if (state instanceof MemberState.Failed) {
            return false;
        }
        LOGGER.warn("Worker {} has made no progress for {} ms; moving its tasks", id, getStalledMs());
        state = new MemberState.Stalled(nowMs);
        score.addFailure(FailureScore.Failure.STALL, 0, nowMs);
        return true;
    }

    private boolean setDetails(Heartbeat.Details next, long nowMs) {
        boolean hasChanged = details == null || details.hasStateChanged(next);
        if (!getReachability().unreachable().equals(next.reachability().unreachable())) {
            unreachableChangeMs = nowMs;
        }
        Map<Integer, CopyReport> previousCopies = copies;
        details = next;
        if (getWaitMs() >= peakWaitMs || nowMs >= peakWaitExpiryMs) {
            peakWaitMs = getWaitMs();
            peakWaitExpiryMs = nowMs + PEAK_WAIT_RETENTION_MS;
        }
        copies = new LinkedHashMap<>();
        boolean isRebuilding = false;
        long inputLag = 0;
        for (CopyReport copy : next.copies()) {
            CopyReport previous = previousCopies.get(copy.partition());
            copies.put(copy.partition(), copy);
            scoreCopy(copy, nowMs);
            inputLag += copy.phase() == PhaseName.RUNNING ? copy.inputLag() : 0;
            lastRunningMs = copy.phase() == PhaseName.RUNNING ? nowMs : lastRunningMs;
            isRebuilding |= copy.phase() == PhaseName.RESTORING && copy.isRebuilding() && copy.changelogLag() != 0;
            if (previous != null && previous.isRestoringOrWarmingUp() && copy.hasAdvancedSince(previous)) {
                restoreProgressMs = nowMs;
            }
        }
        laggingSinceMs = inputLag > MAX_CAUGHT_UP_INPUT_LAG * next.threadCount()
                ? Math.min(laggingSinceMs, nowMs)
                : Long.MAX_VALUE;
        hangingSinceMs = next.copies().stream()
                        .anyMatch(copy -> copy.stall() != null && copy.stall().cause() == Stall.Cause.PROCESSOR_HANGING)
                ? Math.min(hangingSinceMs, nowMs)
                : Long.MAX_VALUE;
        rebuildingSinceMs = isRebuilding ? Math.min(rebuildingSinceMs, nowMs) : Long.MAX_VALUE;
        if (Math.max(rebuildingSinceMs, restoreProgressMs)
                        <= nowMs - context.settings().progressTimeoutMs()
                && !score.isQuarantined(nowMs)) {
            score.addFailure(FailureScore.Failure.STORAGE, 0, nowMs);
        }
        return hasChanged;
    }

    private void scoreCopy(CopyReport copy, long nowMs) {
        if (copy.isBlocked()) {
            FailureScore copyScore = copyScores.computeIfAbsent(copy.partition(), key -> createScore(context));
            if (copyScore.isQuarantined(nowMs)) {
                copyScore.prolongFailure(nowMs);
            } else {
                copyScore.addFailure(FailureScore.Failure.STORAGE, 0, nowMs);
            }
        } else if (copy.phase() == PhaseName.RUNNING || copy.phase() == PhaseName.STANDBY) {
            copyScores.remove(copy.partition());
        }
    }

    public WorkerId getId() {
        return id;
    }

    public MemberState getState() {
        return state;
    }

    public boolean isDead() {
        return state instanceof MemberState.Dead;
    }

    /** Returns false while it is known only from control records. */
    public boolean hasHeartbeat() {
        return heartbeat != null;
    }

    public boolean hasExited() {
        return heartbeat != null && heartbeat.state() == Heartbeat.State.EXITED;
    }

    Reachability getReachability() {
        return details == null ? Reachability.UNKNOWN : details.reachability();
    }

    /** Returns whether it has missed the same brokers since {@code timeMs}. */
    public boolean missesBrokersSince(long timeMs) {
        return !getReachability().unreachable().isEmpty() && unreachableChangeMs <= timeMs;
    }

    /** Returns whether it has missed a broker, or sent a late heartbeat, after {@code timeMs}. */
    boolean hasTimedOutAfter(long timeMs) {
        return lateHeartbeatMs > timeMs || !getReachability().unreachable().isEmpty() || unreachableChangeMs > timeMs;
    }

    public Heartbeat.@Nullable Details getDetails() {
        return details;
    }

    public @Nullable SpeedReport getSpeedReport() {
        return details == null ? null : details.speed();
    }

    /** See {@link SpeedReport#isLagging}. */
    public boolean isLagging() {
        SpeedReport report = getSpeedReport();
        return report != null && report.isLagging();
    }

    long getWaitMs() {
        SpeedReport report = getSpeedReport();
        return report == null ? 0 : report.waitMs();
    }

    /** Returns whether its wait has lately fallen by a quarter, so that it catches up without a move. */
    boolean isWaitFalling() {
        return getWaitMs() < peakWaitMs * 3 / 4;
    }

    boolean needsSpeedComparison() {
        SpeedReport report = getSpeedReport();
        return report != null && report.needsComparison();
    }

    void recordDegradation(long nowMs) {
        score.addFailure(FailureScore.Failure.DEGRADATION, 0, nowMs);
    }

    public String getZone() {
        return details == null ? "" : details.zone();
    }

    /** Returns its last reports by partition. The map never changes. */
    public Map<Integer, CopyReport> getCopies() {
        return copies;
    }

    public long getStartMs() {
        return startMs;
    }

    /** Returns when one of its restoring copies last advanced. */
    public long getRestoreProgressMs() {
        return restoreProgressMs;
    }

    /** Returns when it last reported a running task. */
    public long getLastRunningMs() {
        return lastRunningMs;
    }

    /** Returns when it exits with its tasks unless its handover advances. Without a report, that is the earliest time. */
    public long getHandoverDeadlineMs(MemberState.Leaving leaving) {
        return heartbeat == null || heartbeat.stop() == null
                ? leaving.sinceMs() + StopProgress.HANDOVER_TIMEOUT_MS
                : heartbeatReadMs + heartbeat.stop().remainingMs();
    }

    /** Returns when it exited after a graceful stop, or a time in the distant past. */
    public long getExitMs() {
        return hasExited() && state instanceof MemberState.Dead dead ? dead.sinceMs() : Long.MIN_VALUE / 2;
    }

    /** Returns for how long it has been behind with its input; negative if it is not. */
    public long getLaggingMs(long nowMs) {
        return laggingSinceMs == Long.MAX_VALUE ? -1 : nowMs - laggingSinceMs;
    }

    public boolean isQuarantined(long nowMs) {
        return score.isQuarantined(nowMs);
    }

    /** Returns the partitions of its quarantined copies. */
    public Set<Integer> listBlockedPartitions(long nowMs) {
        return copyScores.isEmpty()
                ? Set.of()
                : copyScores.entrySet().stream()
                        .filter(entry -> entry.getValue().isQuarantined(nowMs))
                        .map(Map.Entry::getKey)
                        .collect(Collectors.toSet());
    }

    double getPoints(long nowMs) {
        return score.getPoints(nowMs);
    }

    /** Returns its wall clock at {@code nowMs}, or 0 if unknown. */
    long estimateEpochMs(long nowMs) {
        return heartbeat == null || heartbeat.epochMs() == 0 ? 0 : heartbeat.epochMs() + nowMs - heartbeatReadMs;
    }

    long getStalledMs() {
        return heartbeat == null ? 0 : heartbeat.stalledMs();
    }

    /** Returns for how long its reports have shown a task thread that does not finish its step, which no broker explains. */
    long getHangingMs(long nowMs) {
        return hangingSinceMs == Long.MAX_VALUE ? -1 : nowMs - hangingSinceMs;
    }

    /** Returns whether a running task of it is stalled by anything but a backlog or its disk's writes. */
    boolean hasExternalStall() {
        return copies.values().stream()
                .filter(copy -> copy.phase() == PhaseName.RUNNING)
                .flatMap(copy -> Stream.ofNullable(copy.stall()))
                .anyMatch(stall -> stall.cause() != Stall.Cause.BACKLOG && stall.cause() != Stall.Cause.DISK);
    }

    /** Returns whether it has made no progress for half of the progress timeout. */
    boolean isSlow() {
        return getStalledMs() >= context.settings().progressTimeoutMs() / 2;
    }
}
