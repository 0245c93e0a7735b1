package dev.attest.placement;

import dev.attest.control.WorkerId;
import dev.attest.runtime.WorkerSettings;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which workers are alive.
 *
 * <p>Silence is measured against this worker's own heartbeats. One that was sent at time T and has been read back
 * proves that everything appended before T has been read. A worker is dead only when such a heartbeat is a whole
 * timeout younger than the worker's last one. Time in which this worker's own heartbeats did not return, because of
 * a broker outage or its own pause, does not count as silence.
 */
final class FailureDetector {
    private static final Logger LOGGER = LoggerFactory.getLogger(FailureDetector.class);

    /** The age up to which a process is taken for the restart of another one with its directory. */
    private static final long RESTART_AGE_MS = 10_000;

    private static final long DEAD_RETENTION_MS = 120_000;
    private static final long REVIVAL_RETENTION_MS = 3_600_000;

    /** The most that a worker's timeout is extended after an outage, in timeouts. */
    private static final int MAX_RECONNECT_ALLOWANCE = 3;

    private final WorkerId self;
    private final long selfStartMs;
    private final long intervalMs;
    private final long timeoutMs;
    private final Map<WorkerId, Peer> peers = new LinkedHashMap<>();
    private boolean hasEcho;
    private long firstEchoMs;
    private long echoSentMs;
    private long echoReadMs;
    private long nextDeadlineMs = Long.MAX_VALUE;
    private long lastJoinMs = Long.MIN_VALUE / 2;
    private long lastOutageMs = Long.MIN_VALUE / 2;
    private long changeCount;
    private long timeoutExtensionMs;

    /** No timeout that starts after an outage ends before this time. */
    private long reconnectDeadlineMs = Long.MIN_VALUE;

    FailureDetector(WorkerId self, long selfStartMs, WorkerSettings settings, long nowMs) {
        echoReadMs = nowMs;
        this.self = self;
        this.selfStartMs = selfStartMs;
        intervalMs = settings.heartbeatIntervalMs();
        timeoutMs = settings.failureTimeoutMs();
    }

    /** Adds {@code extensionMs} to the timeout of each worker that has sent a heartbeat, until the next call. */
    void setTimeoutExtensionMs(long extensionMs) {
        timeoutExtensionMs = extensionMs;
    }

    Collection<Peer> getPeers() {
        return peers.values();
    }

    /** Returns whether {@code id} is known, is not leaving, and has not been dead within the last timeout. */
    boolean isActive(WorkerId id, long nowMs) {
        Peer peer = peers.get(id);
        return peer != null && !peer.isDead && !peer.isLeaving() && nowMs - peer.revivalMs >= timeoutMs;
    }

    /** Returns whether the last report of {@code id} shows that it runs the task. */
    boolean isRunning(WorkerId id, int partition) {
        Peer peer = peers.get(id);
        CopyReport copy = peer == null ? null : peer.copies.get(partition);
        return copy != null && copy.phase() == PhaseName.RUNNING;
    }

    /** Returns the workers that have sent a heartbeat and are not dead. */
    List<Peer> listLivePeers() {
        return peers.values().stream()
                .filter(peer -> !peer.isDead && peer.heartbeat != null)
                .toList();
    }

    /** Returns the entry of a worker that a control record names, and starts its timeout if it is unknown. */
    Peer expectPeer(WorkerId id, long nowMs) {
        Peer peer = peers.get(id);
        if (peer == null) {
            peer = new Peer(id);
            restartTimeout(peer, nowMs);
            peers.put(id, peer);
            changeCount++;
            for (Peer other : peers.values()) {
                detectRestart(peer, other, nowMs);
            }
        }
        return peer;
    }

    void onHeartbeat(Heartbeat heartbeat, long nowMs) {
        Peer peer = peers.computeIfAbsent(heartbeat.worker(), Peer::new);
        Heartbeat previous = peer.heartbeat;
        if (previous != null
                && (previous.state() == Heartbeat.State.EXITED || heartbeat.uptimeMs() < previous.uptimeMs())) {
            return;
        }
        if (!peer.isLeaving() && heartbeat.state() == Heartbeat.State.LEAVING) {
            peer.leavingSinceMs = nowMs;
        }
        peer.heartbeat = heartbeat;
        peer.heartbeatsSinceRevival++;
        restartTimeout(peer, nowMs);
        Heartbeat.Details details = heartbeat.details();
        if (details != null) {
            if (previous == null
                    || previous.state() != heartbeat.state()
                    || peer.details == null
                    || Heartbeat.hasStateChanged(peer.details.copies(), details.copies())) {
                changeCount++;
            }
            peer.setDetails(details, nowMs);
        }
        if (heartbeat.state() == Heartbeat.State.EXITED) {
            markDead(peer, nowMs, "it has exited");
        } else if (previous == null || peer.isDead) {
            peer.isDead = false;
            peer.isReplaced = false;
            lastJoinMs = Math.max(lastJoinMs, previous == null ? nowMs - heartbeat.uptimeMs() : nowMs);
            changeCount++;
            if (previous == null) {
                peer.startMs = nowMs - heartbeat.uptimeMs();
                onNewPeer(peer, nowMs);
            } else {
                countRevival(peer, nowMs);
            }
        }
        if (peer.id.equals(self)) {
            onEcho(selfStartMs + heartbeat.uptimeMs(), nowMs);
        }
    }

    /** A few delayed heartbeats do not divide a silence into two. */
    private void countRevival(Peer peer, long nowMs) {
        if (peer.revivalCount == 0 || peer.heartbeatsSinceRevival > timeoutMs / intervalMs) {
            peer.revivalCount = nowMs - peer.revivalMs < REVIVAL_RETENTION_MS ? peer.revivalCount + 1 : 1;
        }
        peer.revivalMs = nowMs;
        peer.heartbeatsSinceRevival = 0;
    }

    private void restartTimeout(Peer peer, long nowMs) {
        peer.deadlineMs = Math.max(nowMs + timeoutMs, reconnectDeadlineMs);
        peer.hasReconnectAllowance = false;
    }

    private void onNewPeer(Peer peer, long nowMs) {
        for (Peer other : peers.values()) {
            detectRestart(other, peer, nowMs);
        }
        if (peer.details != null && peer.copies.isEmpty()) {
            peers.values().stream()
                    .filter(other -> other.isDead && !other.isReplaced)
                    .reduce((older, newer) -> newer.deathMs > older.deathMs ? newer : older)
                    .ifPresent(other -> other.isReplaced = true);
        }
    }

    /** If the two run on clones of one directory, the next heartbeat of {@code older} revives it for good. */
    private void detectRestart(Peer older, Peer newer, long nowMs) {
        if (older.id.directoryId().equals(newer.id.directoryId())
                && !older.id.equals(self)
                && newer.heartbeat != null
                && nowMs - newer.startMs < RESTART_AGE_MS
                && (older.heartbeat == null || older.startMs < newer.startMs)) {
            markDead(older, nowMs, "process " + newer.id + " has its directory");
            older.isReplaced = true;
        }
    }

    private void onEcho(long sentMs, long nowMs) {
        long outageMs = nowMs - echoReadMs - 2 * intervalMs;
        if (outageMs > 0) {
            long allowanceMs = Math.min(outageMs, MAX_RECONNECT_ALLOWANCE * timeoutMs);
            reconnectDeadlineMs = Math.max(reconnectDeadlineMs, nowMs + timeoutMs + allowanceMs);
            peers.values().forEach(peer -> extendDeadline(peer, outageMs, allowanceMs, nowMs));
            lastOutageMs = hasEcho && outageMs > timeoutMs / 2 ? nowMs : lastOutageMs;
        }
        if (!hasEcho) {
            firstEchoMs = nowMs;
            peers.values().forEach(peer -> restartTimeout(peer, nowMs));
        }
        hasEcho = true;
        echoSentMs = sentMs;
        echoReadMs = nowMs;
        nextDeadlineMs = Long.MAX_VALUE;
        for (Peer peer : peers.values()) {
            long extensionMs = peer.heartbeat == null ? 0 : timeoutExtensionMs;
            long deadlineMs = peer.deadlineMs + extensionMs;
            if (deadlineMs <= sentMs) {
                markDead(peer, nowMs, "no heartbeat for " + (timeoutMs + extensionMs) + " ms");
            } else if (!peer.isDead) {
                nextDeadlineMs = Math.min(nextDeadlineMs, deadlineMs);
            }
        }
        peers.values().removeIf(peer -> peer.isDead && nowMs - peer.deathMs > DEAD_RETENTION_MS);
    }

    /** The allowance is given once per silence, so that a log which is always slow still detects failures. */
    private void extendDeadline(Peer peer, long outageMs, long allowanceMs, long nowMs) {
        long deadlineMs = Math.min(peer.deadlineMs + outageMs, Math.max(peer.deadlineMs, nowMs + timeoutMs));
        peer.deadlineMs = deadlineMs + (peer.hasReconnectAllowance ? 0 : allowanceMs);
        peer.hasReconnectAllowance = true;
    }

    private void markDead(Peer peer, long nowMs, String reason) {
        if (!peer.isDead) {
            LOGGER.info("Worker {} is down: {}", peer.id, reason);
            peer.isDead = true;
            peer.deathMs = nowMs;
            changeCount++;
        }
    }

    /** Returns whether this worker has read the heartbeat topic up to a recent time. */
    boolean isCurrent(long nowMs) {
        return hasEcho && (nowMs - echoSentMs < timeoutMs || nowMs - echoReadMs < intervalMs);
    }

    /** Returns for how long the heartbeat topic has been read. */
    long getObservedMs() {
        return hasEcho ? echoReadMs - firstEchoMs : 0;
    }

    /** Returns the earliest time at which an own heartbeat can prove a worker dead. */
    long getNextDeadlineMs() {
        return nextDeadlineMs;
    }

    long getLastJoinMs() {
        return lastJoinMs;
    }

    /** Returns when this worker's heartbeats last returned after a long interruption. */
    long getLastOutageMs() {
        return lastOutageMs;
    }

    /** Returns a number that grows whenever a worker or one of its copies changes state. */
    long getChangeCount() {
        return changeCount;
    }
}
