package dev.attest.membership;

/**
 * The times of membership and of the election. None depends on the failure timeout.
 *
 * @param detailsIntervalMs the longest interval between two heartbeats with details
 * @param leaderIntervalMs the interval of leader heartbeats
 * @param startupMs the age up to which a process may be the restart of another, and is a poor backup coordinator
 * @param allowanceMs the most that the failure timeout is extended, after an outage of the log or while the cluster starts
 * @param clusterStartMs the longest time after a start, or the first placement, for which that extension applies
 * @param scoreHalfLifeMs the half-life of a {@link FailureScore}; a dead member is remembered for two
 * @param probeTimeoutMs the time without an answer after which a {@link BrokerProbe} calls a broker unreachable
 * @param maxHeartbeatRate the heartbeats per second that all watched workers share
 * @param maxHeartbeatIntervalMs the longest interval that this rate leads to
 */
public record MembershipSettings(
        long detailsIntervalMs,
        long leaderIntervalMs,
        long startupMs,
        long allowanceMs,
        long clusterStartMs,
        long scoreHalfLifeMs,
        long probeTimeoutMs,
        int maxHeartbeatRate,
        long maxHeartbeatIntervalMs) {
    public static final MembershipSettings DEFAULT =
            new MembershipSettings(2_000, 500, 10_000, 3_000, 30_000, 600_000, 600, 1_250, 800);
}
