package dev.attest.placement;

import dev.attest.control.WorkerId;
import dev.attest.placement.plan.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which live workers lose their tasks for lack of progress. Workers that stall together point to a broker, and
 * moving their tasks would not help. At most half of the workers are evicted, which also bounds the damage of a record
 * that makes every processor hang.
 */
final class StallDetector {
    private static final Logger LOGGER = LoggerFactory.getLogger(StallDetector.class);

    /** The first quarantine in progress timeouts. It doubles with each further eviction of the process. */
    private static final int QUARANTINE_FACTOR = 3;

    private static final int MAX_QUARANTINE_DOUBLING_COUNT = 6;

    private static final class Eviction {
        int count;
        boolean isStalled;
        long stalledMs;
    }

    private final long timeoutMs;
    private final Map<WorkerId, Eviction> evictions = new HashMap<>();
    private long nextEvictionMs = Long.MIN_VALUE;
    private int medianRevivalCount;

    StallDetector(long progressTimeoutMs) {
        timeoutMs = progressTimeoutMs;
    }

    /** Updates the evictions. {@code isLogDisrupted} tells whether a broker failure is known, which suspends new ones. */
    void update(List<Peer> livePeers, boolean isLogDisrupted, long nowMs) {
        List<Peer> slowPeers = new ArrayList<>();
        Set<WorkerId> liveIds = new HashSet<>();
        for (Peer peer : livePeers) {
            liveIds.add(peer.id);
            Eviction eviction = evictions.get(peer.id);
            if (peer.getStalledMs() >= timeoutMs / 2) {
                slowPeers.add(peer);
            } else if (eviction != null) {
                eviction.isStalled = false;
            }
            if (eviction != null && eviction.isStalled) {
                eviction.stalledMs = nowMs;
            }
        }
        evictions.keySet().retainAll(liveIds);
        medianRevivalCount = livePeers.stream()
                .mapToInt(peer -> peer.revivalCount)
                .sorted()
                .skip(Math.max(0, livePeers.size() - 1) / 2)
                .findFirst()
                .orElse(0);
        if (slowPeers.size() > livePeers.size() / 2) {
            // Workers leave a common stall one by one, and the last ones are not at fault.
            nextEvictionMs = nowMs + timeoutMs / 2;
        }
        if (isLogDisrupted || nowMs <= nextEvictionMs) {
            return;
        }
        for (Peer peer : slowPeers) {
            long concurrentCount = slowPeers.stream()
                    .filter(other -> Math.abs(other.getStalledMs() - peer.getStalledMs()) < timeoutMs / 2)
                    .count();
            // A shared stall that outlasts any leader election is not a broker failure.
            boolean isShared = concurrentCount > 1 && peer.getStalledMs() < 3 * timeoutMs;
            if (peer.getStalledMs() >= timeoutMs && !isShared && getStatus(peer, nowMs) != Member.Status.STALLED) {
                LOGGER.warn("Worker {} has made no progress for {} ms; moving its tasks", peer.id, peer.getStalledMs());
                Eviction eviction = evictions.computeIfAbsent(peer.id, id -> new Eviction());
                eviction.count++;
                eviction.isStalled = true;
                eviction.stalledMs = nowMs;
            }
        }
    }

    /**
     * Returns STALLED, QUARANTINED or AVAILABLE. A process that keeps pausing past the failure timeout is quarantined
     * too, because tasks that return to it would stall again at each pause. Only pauses beyond those of the median
     * worker count, or an unreliable network would leave all tasks on the few workers that it has spared.
     */
    Member.Status getStatus(Peer peer, long nowMs) {
        Eviction eviction = evictions.get(peer.id);
        if (eviction != null && eviction.isStalled) {
            return Member.Status.STALLED;
        }
        int excessRevivalCount = peer.revivalCount - medianRevivalCount;
        boolean isQuarantined = (eviction != null && nowMs - eviction.stalledMs < getQuarantineMs(eviction.count))
                || (excessRevivalCount > 1 && nowMs - peer.revivalMs < getQuarantineMs(excessRevivalCount - 1));
        return isQuarantined ? Member.Status.QUARANTINED : Member.Status.AVAILABLE;
    }

    private long getQuarantineMs(int incidentCount) {
        return (QUARANTINE_FACTOR * timeoutMs) << Math.min(incidentCount - 1, MAX_QUARANTINE_DOUBLING_COUNT);
    }
}
