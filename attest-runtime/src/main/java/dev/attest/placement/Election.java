package dev.attest.placement;

import dev.attest.control.ControlRecord;
import dev.attest.control.Logged;
import dev.attest.control.WorkerId;
import dev.attest.store.CorruptionException;
import dev.attest.store.UnsupportedFormatException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the beacon, and writes it when this worker is or should become the coordinator.
 *
 * <p>The coordinator is the author of the latest beacon. A worker that reads another's beacon stops writing its own, so
 * of several that start at once only the last remains. A worker takes over when everyone before it in the succession
 * is dead, or when beacons have stopped for long although heartbeats flow.
 *
 * <p>A takeover increments the term, and a beacon of an earlier term is ignored. So a coordinator that was cut off and
 * replaced does not resume through a late beacon, with no knowledge of its own failure.
 */
final class Election {
    private static final Logger LOGGER = LoggerFactory.getLogger(Election.class);

    /** A younger process is busy with its own start. */
    private static final long MIN_DEPUTY_AGE_MS = 10_000;

    /** Spreads the times at which workers start to read heartbeats after the beacon has stopped. */
    private static final long JITTER_PER_WORKER_MS = 20;

    private static final long MIN_BEACON_INTERVAL_MS = 50;

    private final PlacementContext context;
    private final long beaconIntervalMs;
    private final long beaconTimeoutMs;
    private final double jitterFraction;
    private Leadership leadership = new Leadership(List.of(), 0, 0, 0, 0);
    private long beaconOffset = -1;
    private long beaconReadMs;
    private CompletableFuture<Long> pendingAppend = CompletableFuture.completedFuture(-1L);
    private long selectedMs = Long.MIN_VALUE / 2;
    private long selectedChangeCount = -1;
    private long sentMs = Long.MIN_VALUE / 2;
    private long requestSentMs = Long.MIN_VALUE / 2;

    Election(PlacementContext context) {
        this.context = context;
        beaconIntervalMs = context.settings().failureTimeoutMs() / 2;
        beaconTimeoutMs = 3 * beaconIntervalMs;
        jitterFraction = context.random().nextDouble();
        beaconReadMs = context.clock().getMonotonicMs();
    }

    /** Reads the new beacons, and returns whether they ask for this worker's details. */
    boolean readBeacons(long nowMs) {
        Leadership previous = leadership;
        boolean wasCoordinator = isCoordinator();
        boolean isFirstRead = beaconOffset < 0;
        for (Logged<ControlRecord.Beacon> beacon : context.control().getRecentBeacons()) {
            if (beacon.offset() <= beaconOffset) {
                continue;
            }
            beaconOffset = beacon.offset();
            Leadership next = decodeBeacon(beacon);
            if (next.supersedes(leadership)) {
                leadership = next;
                long ageMs = isFirstRead ? context.clock().getEpochMs() - next.epochMs() : 0;
                beaconReadMs = nowMs - Math.max(0, Math.min(ageMs, beaconTimeoutMs));
            }
        }
        if (wasCoordinator != isCoordinator()) {
            LOGGER.info("Worker {} is {} the coordinator", context.worker(), wasCoordinator ? "no longer" : "now");
        }
        return previous.reportRequestId() != leadership.reportRequestId();
    }

    private Leadership decodeBeacon(Logged<ControlRecord.Beacon> beacon) {
        try {
            return Leadership.decode(beacon.value());
        } catch (CorruptionException | UnsupportedFormatException e) {
            LOGGER.warn("Cannot read the beacon at offset {}: {}", beacon.offset(), e.getMessage());
            return new Leadership(List.of(), 0, context.clock().getEpochMs(), leadership.term(), 0);
        }
    }

    /** Returns whether this worker should read heartbeats. */
    boolean isObserver(long nowMs) {
        long jitterMs = (long) (jitterFraction * JITTER_PER_WORKER_MS * leadership.workerCount());
        // A beacon that is still in flight can make this worker the coordinator after it has read a competitor's.
        return beaconOffset < 0
                || nowMs - sentMs < beaconTimeoutMs
                || nowMs - beaconReadMs >= beaconTimeoutMs + jitterMs
                || leadership.succession().stream()
                        .anyMatch(worker ->
                                worker.directoryId().equals(context.worker().directoryId()));
    }

    /** Returns for how long the next beacon has been overdue. Meanwhile this worker may be missing placements. */
    long getOverdueMs(long nowMs) {
        return Math.max(0, nowMs - beaconReadMs - beaconTimeoutMs);
    }

    private boolean isCoordinator() {
        return leadership.succession().indexOf(context.worker()) == 0;
    }

    boolean isDeputy() {
        return leadership.succession().indexOf(context.worker()) > 0;
    }

    /** Returns whether this worker may write placements: it has recently read the control topic up to its own beacon. */
    boolean hasLease(long nowMs) {
        return isCoordinator() && nowMs - beaconReadMs < beaconTimeoutMs;
    }

    /** Writes a beacon if one is due. {@code detector} is current. */
    void writeBeaconIfDue(FailureDetector detector, long nowMs) {
        boolean isReadBack = pendingAppend.isDone()
                && (pendingAppend.isCompletedExceptionally() || pendingAppend.join() <= beaconOffset);
        if (!isReadBack
                || nowMs - selectedMs < MIN_BEACON_INTERVAL_MS
                || !(isCoordinator() || shouldTakeOver(detector, nowMs))) {
            return;
        }
        if (isCoordinator() && nowMs - sentMs < beaconIntervalMs && selectedChangeCount == detector.getChangeCount()) {
            return;
        }
        selectedMs = nowMs;
        selectedChangeCount = detector.getChangeCount();
        List<Peer> livePeers = detector.listLivePeers();
        List<WorkerId> succession = selectSuccession(livePeers, nowMs);
        boolean needsReports =
                nowMs - requestSentMs >= beaconIntervalMs && livePeers.stream().anyMatch(peer -> peer.details == null);
        if (needsReports || nowMs - sentMs >= beaconIntervalMs || !succession.equals(leadership.succession())) {
            int term = leadership.term() + (isCoordinator() ? 0 : 1);
            int requestId = leadership.reportRequestId() + (needsReports ? 1 : 0);
            Leadership next =
                    new Leadership(succession, livePeers.size(), context.clock().getEpochMs(), term, requestId);
            pendingAppend = context.ownership().writer().append(next.encode());
            sentMs = nowMs;
            requestSentMs = needsReports ? nowMs : requestSentMs;
        }
    }

    private boolean shouldTakeOver(FailureDetector detector, long nowMs) {
        List<WorkerId> succession = leadership.succession();
        int index = succession.indexOf(context.worker());
        List<WorkerId> predecessors = index < 0 ? succession : succession.subList(0, index);
        // Counting them all starts the timeouts of unknown predecessors together.
        long liveCount = predecessors.stream()
                .filter(worker -> !detector.expectPeer(worker, nowMs).isDead)
                .count();
        if (liveCount == 0 && index < 0 && hasRestartedPredecessor(detector)) {
            liveCount = 1;
        }
        long silenceMs = nowMs - Math.max(beaconReadMs, detector.getLastOutageMs());
        return liveCount == 0 || silenceMs >= (2 + 2 * liveCount) * beaconTimeoutMs;
    }

    /** After a restart of the cluster, only the first directory of the succession that is back takes over at once. */
    private boolean hasRestartedPredecessor(FailureDetector detector) {
        List<Peer> livePeers = detector.listLivePeers();
        for (WorkerId predecessor : leadership.succession()) {
            if (predecessor.directoryId().equals(context.worker().directoryId())) {
                return false;
            }
            for (Peer peer : livePeers) {
                if (peer.id.directoryId().equals(predecessor.directoryId())) {
                    return true;
                }
            }
        }
        return false;
    }

    /**
     * Selects deputies from other zones if possible. The first is a present one, which has the reports. The second is the
     * settled worker with the lowest random ID, because the oldest workers often share a machine and fail together.
     */
    private List<WorkerId> selectSuccession(List<Peer> livePeers, long nowMs) {
        List<WorkerId> present = leadership.succession();
        List<Comparator<Peer>> preferences = List.of(
                Comparator.<Peer>comparingInt(
                                peer -> present.contains(peer.id) ? present.indexOf(peer.id) : present.size())
                        .thenComparingLong(peer -> peer.startMs),
                Comparator.<Peer>comparingInt(peer ->
                                nowMs - peer.startMs >= MIN_DEPUTY_AGE_MS ? 0 : present.contains(peer.id) ? 1 : 2)
                        .thenComparing(peer -> peer.id.processId()));
        List<WorkerId> succession = new ArrayList<>(List.of(context.worker()));
        Set<String> zones = new HashSet<>(List.of(context.settings().zone()));
        for (Comparator<Peer> preference : preferences) {
            livePeers.stream()
                    .filter(peer -> !succession.contains(peer.id))
                    .min(Comparator.comparing(Peer::isLeaving)
                            .thenComparing(peer -> zones.contains(peer.getZone()))
                            .thenComparing(preference))
                    .ifPresent(peer -> {
                        succession.add(peer.id);
                        zones.add(peer.getZone());
                    });
        }
        return succession;
    }
}
