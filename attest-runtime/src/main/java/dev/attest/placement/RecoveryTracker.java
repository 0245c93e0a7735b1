package dev.attest.placement;

import dev.attest.placement.plan.ClusterState.Scope;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import java.util.List;
import java.util.function.Predicate;

/**
 * Limits optional moves after an outage of workers. Until the tasks have caught up their weights may be unknown, and a
 * new copy would compete with the catch-up and is usually redundant once the workers are back (journal/churn.md).
 */
final class RecoveryTracker {
    /** The time after the catch-up within which every task, even an idle one, has been measured. */
    private static final long MEASUREMENT_MS = 2 * LoadTracker.WARM_UP_MS;

    /** The time after the catch-up within which tasks start to return to their former owners. */
    private static final long RETURN_MS = 4_000;

    /** The time after the catch-up before an optional move may build a copy. */
    private static final long COPY_DELAY_MS = 30_000;

    /** Copies up to this size are built too quickly to be worth delaying. */
    private static final long MAX_SMALL_COPY_BYTES = 8L << 20;

    private boolean hasLargeCopy;
    private long lastOutageMs = Long.MIN_VALUE / 2;
    private long lastCatchUpMs = Long.MIN_VALUE / 2;

    /** Notes a time at which a placed worker was dead or cut off, or a task returned to its former owner. */
    void recordOutage(long timeMs) {
        lastOutageMs = Math.max(lastOutageMs, timeMs);
        lastCatchUpMs = Math.max(lastCatchUpMs, timeMs);
    }

    void update(List<Peer> livePeers, long nowMs) {
        if (nowMs - lastCatchUpMs >= COPY_DELAY_MS) {
            return;
        }
        hasLargeCopy = hasCopy(livePeers, copy -> copy.diskBytes() > MAX_SMALL_COPY_BYTES);
        if (nowMs - lastCatchUpMs < MEASUREMENT_MS
                && nowMs - lastOutageMs < LoadTracker.MAX_CATCH_UP_MS
                && hasCopy(livePeers, RecoveryTracker::isCatchingUp)) {
            lastCatchUpMs = nowMs;
        }
    }

    private static boolean hasCopy(List<Peer> peers, Predicate<CopyReport> condition) {
        return peers.stream().anyMatch(peer -> peer.copies.values().stream().anyMatch(condition));
    }

    private static boolean isCatchingUp(CopyReport copy) {
        return copy.phase() == PhaseName.RUNNING && copy.inputLag() > LoadTracker.MAX_CAUGHT_UP_LAG;
    }

    Scope getMaxScope(boolean areWeightsKnown, long nowMs) {
        long elapsedMs = nowMs - lastCatchUpMs;
        if (elapsedMs < (areWeightsKnown ? RETURN_MS : MEASUREMENT_MS)) {
            return Scope.FILL_NEW_WORKERS;
        }
        return hasLargeCopy && elapsedMs < COPY_DELAY_MS ? Scope.SWAP_ROLES : Scope.GROUP_BY_LEADER;
    }
}
