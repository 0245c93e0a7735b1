package dev.attest.membership;

import dev.attest.control.Endpoints;
import dev.attest.control.WorkerId;
import dev.attest.runtime.Loop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Watches the next workers on a ring, each as a {@link Neighbor}. Every worker learns of a failure from the control
 * topic, so the connections per worker do not depend on the cluster's size.
 */
final class NeighborWatcher {
    private static final int NEIGHBOR_COUNT = 3;

    /** Only the first neighbor pings at the full rate. The others are watched in case their first watcher fails too. */
    private static final int BACKUP_INTERVAL_FACTOR = 4;

    /** Keeps the handshakes with new neighbors out of the failover that a change of the ring often starts. */
    private static final long SELECTION_DELAY_MS = 500;

    /** An overload is this many recently refuted suspicions, and one more for every 100 workers. */
    private static final int OVERLOAD_REFUTATION_COUNT = 4;

    private static final double REFUTATION_HALF_LIFE_MS = 10_000;

    private final MembershipContext context;
    private final DeadClaimRemover remover;
    private final IsolationDetector isolation;
    private final List<Neighbor> neighbors = new ArrayList<>();
    private long refutationCount = Long.MAX_VALUE;
    private double recentRefutationCount;
    private long selectedOffset = -1;
    private long selectionMs = Long.MAX_VALUE;
    private long pollMs = Long.MAX_VALUE / 2;
    private long pauseEndMs = Long.MIN_VALUE / 2;

    NeighborWatcher(MembershipContext context) {
        this.context = context;
        remover = new DeadClaimRemover(context);
        isolation = new IsolationDetector(context);
        context.peers().setIsolationSource(isolation::pollIsolationMs);
    }

    /** Appends the reports that are due, and returns for how long this worker has been paused, or has heard no worker or no broker. */
    long poll() {
        long nowMs = context.scheduling().getNowMs();
        long pingIntervalMs = context.settings().getPingIntervalMs();
        long gapMs = nowMs - pollMs;
        pollMs = nowMs;
        pauseEndMs = gapMs > Loop.MAX_DELAY_MS + pingIntervalMs ? nowMs : pauseEndMs;
        int connectedCount = 0;
        long minSilenceMs = 0;
        for (Neighbor neighbor : neighbors) {
            if (neighbor.isConnected()) {
                long silenceMs = neighbor.getSilenceMs();
                minSilenceMs = connectedCount++ == 0 ? silenceMs : Math.min(minSilenceMs, silenceMs);
            }
        }
        long isolationMs = isolation.pollIsolationMs();
        WatcherHealth health = new WatcherHealth(
                nowMs - pauseEndMs,
                connectedCount > 1 ? minSilenceMs : 0,
                !isolation.wasRecentlyIsolated(),
                updateOverload(Math.max(0, gapMs)));
        neighbors.forEach(neighbor -> neighbor.poll(health));
        remover.pollRemovals();
        selectNeighborsIfDue(nowMs);
        return Math.max(gapMs, Math.max(minSilenceMs, isolationMs));
    }

    private double updateOverload(long elapsedMs) {
        Endpoints endpoints = context.control().getEndpoints();
        recentRefutationCount *= StrictMath.pow(0.5, elapsedMs / REFUTATION_HALF_LIFE_MS);
        recentRefutationCount += (double) Math.max(0, endpoints.getRefutationCount() - refutationCount);
        refutationCount = endpoints.getRefutationCount();
        return recentRefutationCount / (OVERLOAD_REFUTATION_COUNT + endpoints.getRecordCount() / 100.0);
    }

    private void selectNeighborsIfDue(long nowMs) {
        Endpoints endpoints = context.control().getEndpoints();
        if (selectedOffset != endpoints.getChangeOffset()) {
            selectedOffset = endpoints.getChangeOffset();
            selectionMs = Math.min(selectionMs, nowMs + SELECTION_DELAY_MS);
        }
        if (nowMs < selectionMs) {
            return;
        }
        selectionMs = Long.MAX_VALUE;
        Map<WorkerId, Long> missing = new LinkedHashMap<>();
        for (WorkerId id : endpoints.listNeighbors(context.worker(), NEIGHBOR_COUNT)) {
            missing.put(id, context.settings().getPingIntervalMs() * (missing.isEmpty() ? 1 : BACKUP_INTERVAL_FACTOR));
        }
        for (Neighbor neighbor : List.copyOf(neighbors)) {
            if (!missing.remove(neighbor.getId(), neighbor.getPingIntervalMs())) {
                neighbor.close();
                neighbors.remove(neighbor);
            }
        }
        missing.forEach((id, intervalMs) -> neighbors.add(new Neighbor(id, intervalMs, remover, context)));
    }

    /** Returns the neighbors to which there has been no connection for several seconds. */
    List<WorkerId> listUnreachable() {
        return neighbors.stream()
                .filter(Neighbor::isUnreachable)
                .map(Neighbor::getId)
                .toList();
    }
}
