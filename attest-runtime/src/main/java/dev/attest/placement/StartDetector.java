package dev.attest.placement;

import dev.attest.placement.plan.ClusterState.Start;
import java.util.List;
import java.util.Set;

/** Decides whether the cluster is starting, so that placing a task now would move or rebuild it needlessly. */
final class StartDetector {
    /** The longest wait for a further worker after the last join, in failure timeouts. */
    private static final int MAX_QUIET_FACTOR = 5;

    /** The longest wait of a task whose standby is back for its owner, in failure timeouts. */
    private static final int MAX_OWNER_WAIT_FACTOR = 15;

    /** The longest wait for further workers in all, in failure timeouts. */
    private static final int MAX_WAIT_FACTOR = 60;

    /** At a first start, the wait grows by a timeout for this many workers, whose starts have longer gaps. */
    private static final int WORKERS_PER_TIMEOUT = 8;

    /** It also grows for this many tasks per thread, which suggest that most workers are still missing. */
    private static final int TASKS_PER_TIMEOUT = 64;

    private StartDetector() {}

    /** {@code namedPeers} are the workers that placements and claims name. */
    static Start detectStart(
            PlacementContext context,
            FailureDetector detector,
            Set<Peer> namedPeers,
            List<Peer> livePeers,
            long nowMs) {
        long timeoutMs = context.settings().failureTimeoutMs();
        long quietMs = nowMs - detector.getLastJoinMs();
        if (detector.getObservedMs() >= MAX_WAIT_FACTOR * timeoutMs || quietMs >= MAX_QUIET_FACTOR * timeoutMs) {
            return Start.COMPLETE;
        }
        if (namedPeers.isEmpty()) {
            int threadCount = Math.max(1, livePeers.size()) * context.settings().threadCount();
            int tasksPerThread = Math.max(1, context.taskCount() / threadCount);
            // With few tasks per thread, further workers would take few of them.
            int quietFactor = Math.min(
                    tasksPerThread, 1 + livePeers.size() / WORKERS_PER_TIMEOUT + tasksPerThread / TASKS_PER_TIMEOUT);
            return quietMs < quietFactor * timeoutMs ? Start.AWAITING_DISKS : Start.COMPLETE;
        }
        // One worker that restarts in a running cluster must not delay the failover of another.
        boolean isRestart = quietMs < timeoutMs
                && livePeers.stream().allMatch(peer -> nowMs - peer.startMs < MAX_OWNER_WAIT_FACTOR * timeoutMs)
                && namedPeers.stream().anyMatch(peer -> peer.heartbeat == null);
        if (isDiskMissing(namedPeers, livePeers.size())) {
            return isRestart ? Start.AWAITING_OWNERS : Start.AWAITING_DISKS;
        }
        if (!isRestart) {
            return Start.COMPLETE;
        }
        return livePeers.stream().anyMatch(peer -> peer.details == null) ? Start.AWAITING_OWNERS : Start.DISKS_RETURNED;
    }

    private static boolean isDiskMissing(Set<Peer> namedPeers, int liveCount) {
        long directoryCount = namedPeers.stream()
                .map(peer -> peer.id.directoryId())
                .distinct()
                .count();
        return directoryCount > liveCount
                && namedPeers.stream().anyMatch(peer -> peer.heartbeat == null && !peer.isReplaced);
    }
}
