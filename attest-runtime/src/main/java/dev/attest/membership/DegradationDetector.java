package dev.attest.membership;

import dev.attest.control.WorkerId;
import dev.attest.task.PhaseName;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the degraded members: those whose speed has made input wait, while most of the others that have
 * measured theirs are much faster. A hot partition or a common overload degrades nobody (journal/slow-workers.md). Without a
 * measured cause, one member at a time is degraded on trial if it falls behind at a lower rate than the others sustain.
 */
final class DegradationDetector {
    private static final Logger LOGGER = LoggerFactory.getLogger(DegradationDetector.class);

    /** A move has added lag if its workers lag and process less than this fraction of their earlier records. */
    private static final double MIN_THROUGHPUT_FRACTION = 0.9;

    /** For this many progress timeouts, a loss of throughput is attributed to the preceding move. */
    private static final int TRIAL_FACTOR = 3;

    /** Nothing shows the recovery of such a member, so it gets tasks again after this time. */
    private static final long UNEXPLAINED_DEGRADATION_MS = 120_000;

    /** The moves away from one degraded member. */
    private final class Evacuation {
        final Member donor;
        final long startMs;
        final boolean isUnexplained;
        final Set<Integer> partitions = new HashSet<>();
        final Set<WorkerId> receivers = new HashSet<>();

        /** The rate of each member before it first lost or received one of {@link #partitions}. */
        final Map<WorkerId, Long> earlierRates = new HashMap<>();

        long trialEndMs;
        long harmfulSinceMs = Long.MAX_VALUE;

        /** When the donor was last much slower than the others. */
        long confirmedMs;

        Evacuation(Member donor, long nowMs) {
            this.donor = donor;
            startMs = nowMs;
            isUnexplained = !getReport(donor).isBottleneck();
            confirmedMs = nowMs;
            restartTrial(nowMs);
        }

        private void restartTrial(long nowMs) {
            trialEndMs = nowMs + TRIAL_FACTOR * context.settings().progressTimeoutMs();
        }

        void trackMoves(List<Member> members, long nowMs) {
            for (int partition : donor.getCopies().keySet()) {
                var placement = context.control().getTask(partition).placement();
                WorkerId owner = placement == null ? null : placement.value().owner();
                if (donor.getId().equals(owner)) {
                    partitions.add(partition);
                } else if (owner != null && partitions.remove(partition)) {
                    receivers.add(owner);
                    restartTrial(nowMs);
                }
            }
            members.stream()
                    .filter(member -> !isInvolved(member))
                    .forEach(member ->
                            earlierRates.put(member.getId(), getReport(member).recordsPerSecond()));
        }

        private boolean isInvolved(Member member) {
            return receivers.contains(member.getId()) || (member.equals(donor) && !receivers.isEmpty());
        }

        /** Returns whether the moves have lowered the throughput for a whole progress timeout. */
        boolean detectAddedLag(List<Member> members, long nowMs) {
            long earlierRate = 0;
            long rate = 0;
            boolean isReceiverLagging = false;
            for (Member member : members.stream().filter(this::isInvolved).toList()) {
                earlierRate += earlierRates.getOrDefault(member.getId(), 0L);
                rate += getReport(member).recordsPerSecond();
                isReceiverLagging |= !member.equals(donor) && getReport(member).isLagging();
            }
            boolean isHarmful = nowMs < trialEndMs && isReceiverLagging && rate < MIN_THROUGHPUT_FRACTION * earlierRate;
            harmfulSinceMs = isHarmful ? Math.min(harmfulSinceMs, nowMs) : Long.MAX_VALUE;
            return harmfulSinceMs <= nowMs - context.settings().progressTimeoutMs();
        }
    }

    private final MembershipContext context;
    private final Map<WorkerId, Evacuation> evacuations = new HashMap<>();

    /** Until when each member whose moves were undone keeps its tasks. */
    private final Map<WorkerId, Long> exemptionEndsMs = new HashMap<>();

    private final RateDeficits deficits = new RateDeficits();

    /** Until then, only a measured cause degrades a member. */
    private long nextTrialMs = Long.MIN_VALUE;

    DegradationDetector(MembershipContext context) {
        this.context = context;
    }

    boolean isDegraded(Member member) {
        return evacuations.containsKey(member.getId());
    }

    boolean isEvacuating(long nowMs) {
        return evacuations.values().stream().anyMatch(evacuation -> nowMs < evacuation.trialEndMs);
    }

    void updateVerdicts(List<Member> liveMembers, long nowMs) {
        List<Member> members = liveMembers.stream()
                .filter(member -> member.getSpeedReport() != null)
                .toList();
        exemptionEndsMs.values().removeIf(endMs -> endMs <= nowMs);
        evacuations.values().removeIf(evacuation -> evacuation.donor.isDead());
        deficits.updateRates(liveMembers, nowMs);
        for (Member member : members) {
            if (isDegraded(member)
                    ? !detectRecovery(member, members, nowMs)
                    : shouldEvacuate(member, members) || shouldStartTrial(member, nowMs)) {
                advanceEvacuation(member, members, nowMs);
            } else {
                finishEvacuation(member, nowMs);
            }
        }
    }

    /** A new process is slow until its code is compiled, for which it needs its tasks. */
    private boolean shouldStartTrial(Member member, long nowMs) {
        return deficits.isFallingBehind(member, nowMs)
                && nowMs - member.getStartMs() >= context.timing().clusterStartMs()
                && evacuations.isEmpty()
                && nowMs >= nextTrialMs
                && !exemptionEndsMs.containsKey(member.getId());
    }

    /** A member without tasks has lost them under an earlier coordinator. */
    private boolean shouldEvacuate(Member member, List<Member> members) {
        SpeedReport report = getReport(member);
        return report.isBottleneck()
                && report.isRecent()
                && !exemptionEndsMs.containsKey(member.getId())
                && ((report.isLagging() && !member.isWaitFalling())
                        || member.getCopies().values().stream().noneMatch(copy -> copy.phase() == PhaseName.RUNNING))
                && isMuchSlower(member, members);
    }

    /** One result, of this member or another, returns no task. */
    private boolean detectRecovery(Member member, List<Member> members, long nowMs) {
        Evacuation evacuation = Objects.requireNonNull(evacuations.get(member.getId()));
        if (evacuation.isUnexplained) {
            // If a receiver still lags after the trial, the cause has moved with a task, and would visit every member.
            boolean hasFailed = nowMs >= evacuation.trialEndMs
                    && members.stream()
                            .anyMatch(other -> evacuation.receivers.contains(other.getId()) && other.isLagging());
            nextTrialMs = hasFailed ? nowMs + context.timing().scoreHalfLifeMs() : nextTrialMs;
            return hasFailed || nowMs - evacuation.startMs >= UNEXPLAINED_DEGRADATION_MS;
        }
        if (isMuchSlower(member, members)) {
            evacuation.confirmedMs = nowMs;
        }
        return !getReport(member).isBottleneck() || nowMs - evacuation.confirmedMs > SpeedReport.RECOVERY_MS;
    }

    /** Old results count only if there is no recent one, because a fault of a host or a network affects many workers. */
    private static boolean isMuchSlower(Member member, List<Member> members) {
        List<SpeedReport> others = members.stream()
                .filter(other -> !other.equals(member))
                .map(DegradationDetector::getReport)
                .toList();
        if (others.stream().anyMatch(SpeedReport::isRecent)) {
            others = others.stream().filter(SpeedReport::isRecent).toList();
        }
        long fasterCount = others.stream()
                .filter(other ->
                        other.speed().isMuchFasterThan(getReport(member).speed()))
                .count();
        return 2 * fasterCount > others.size();
    }

    private void advanceEvacuation(Member member, List<Member> members, long nowMs) {
        Evacuation evacuation = evacuations.computeIfAbsent(member.getId(), id -> new Evacuation(member, nowMs));
        boolean hasMoved = !evacuation.receivers.isEmpty();
        evacuation.trackMoves(members, nowMs);
        if (!hasMoved && !evacuation.receivers.isEmpty()) {
            LOGGER.warn(
                    "Worker {} loses its tasks to faster workers: {}",
                    member.getId(),
                    evacuation.isUnexplained
                            ? "it falls behind at a lower rate than they sustain"
                            : getReport(member).speed().describeCause());
        }
        if (evacuation.detectAddedLag(members, nowMs)) {
            LOGGER.warn("Worker {} gets tasks again, because the workers that took them lack capacity", member.getId());
            evacuations.remove(member.getId());
            exemptionEndsMs.put(member.getId(), nowMs + context.timing().scoreHalfLifeMs());
        }
    }

    private void finishEvacuation(Member member, long nowMs) {
        Evacuation evacuation = evacuations.remove(member.getId());
        if (evacuation != null && !evacuation.receivers.isEmpty()) {
            member.recordDegradation(nowMs);
        }
    }

    private static SpeedReport getReport(Member member) {
        return Objects.requireNonNull(member.getSpeedReport());
    }
}
