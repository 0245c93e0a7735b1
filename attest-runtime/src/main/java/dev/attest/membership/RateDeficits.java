package dev.attest.membership;

import dev.attest.control.WorkerId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Finds a member that falls behind without a measured cause, although it processes fewer records than those that keep up. The owner
 * of a hot partition or of a backlog processes more.
 */
final class RateDeficits {
    private static final long MIN_DURATION_MS = 3_000;
    private static final long MIN_WAIT_MS = 4_000;
    private static final long MIN_WAIT_GROWTH_MS = 1_000;
    private static final double MAX_RATE_FRACTION = 0.9;

    /** One member's period of lag. The counts are of the part in which other members have reported their rates. */
    private static final class Deficit {
        final long startMs;
        final long startWaitMs;
        double recordCount;
        double medianRecordCount;

        Deficit(long startMs, long startWaitMs) {
            this.startMs = startMs;
            this.startWaitMs = startWaitMs;
        }
    }

    private Map<WorkerId, Deficit> deficits = Map.of();
    private long updatedMs;

    void updateRates(List<Member> liveMembers, long nowMs) {
        Map<WorkerId, Deficit> previous = deficits;
        double elapsedSeconds = previous.isEmpty() ? 0 : (nowMs - updatedMs) / 1000.0;
        updatedMs = nowMs;
        deficits = new HashMap<>();
        List<Member> lagging = liveMembers.stream().filter(Member::isLagging).toList();
        long[] rates = liveMembers.stream()
                .map(Member::getSpeedReport)
                .filter(report -> report != null && report.isRecent() && !report.isLagging())
                .mapToLong(report -> Objects.requireNonNull(report).recordsPerSecond())
                .sorted()
                .toArray();
        // Many lagging members point to the brokers or to the load.
        if (lagging.size() > 1 + liveMembers.size() / 10) {
            return;
        }
        for (Member member : lagging) {
            SpeedReport report = Objects.requireNonNull(member.getSpeedReport());
            if (!report.isBottleneck() && !member.hasExternalStall()) {
                Deficit deficit = previous.getOrDefault(member.getId(), new Deficit(nowMs, report.waitMs()));
                deficits.put(member.getId(), deficit);
                if (rates.length > 0) {
                    deficit.recordCount += elapsedSeconds * report.recordsPerSecond();
                    deficit.medianRecordCount += elapsedSeconds * rates[(rates.length - 1) / 2];
                }
            }
        }
    }

    boolean isFallingBehind(Member member, long nowMs) {
        Deficit deficit = deficits.get(member.getId());
        return deficit != null
                && nowMs - deficit.startMs >= MIN_DURATION_MS
                && member.getWaitMs() >= Math.max(MIN_WAIT_MS, deficit.startWaitMs + MIN_WAIT_GROWTH_MS)
                && deficit.recordCount < MAX_RATE_FRACTION * deficit.medianRecordCount;
    }
}
