package dev.attest.membership;

import dev.attest.control.ControlRecord.Endpoint;
import dev.attest.control.Endpoints;
import dev.attest.control.Reconciler;
import dev.attest.control.WorkerId;
import dev.attest.peer.PeerWatch;
import dev.attest.runtime.Scheduling;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Watches one worker over the peer network, and reports its failure on the control topic.
 *
 * <p>Half a timeout without a ping raises a suspicion, which a worker that reaches Kafka refutes. The verdict follows
 * only after this watcher has read its suspicion back, and counts only if no refutation precedes it in the log. So
 * neither lost pings nor a slow broker cause one. The time for which a worker is cut off from Kafka counts as silence.
 */
final class Neighbor implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Neighbor.class);
    private static final long UNREACHABLE_TIMEOUT_MS = 5_000;

    private final WorkerId id;
    private final long pingIntervalMs;
    private final MembershipContext context;
    private final Scheduling scheduling;
    private final Reconciler reconciler;
    private final DeadClaimRemover remover;
    private final PeerWatch watch;
    private long connectedMs;

    /** Whether the current silence has been explained, so that it raises no further suspicion. */
    private boolean isSilenceExplained;

    private @Nullable Endpoint suspicion;
    private long suspectedMs;
    private long readBackMs;

    Neighbor(WorkerId id, long pingIntervalMs, DeadClaimRemover remover, MembershipContext context) {
        this.remover = remover;
        this.pingIntervalMs = pingIntervalMs;
        this.id = id;
        this.context = context;
        scheduling = context.scheduling();
        reconciler = new Reconciler(context.ownership().writer(), context.control(), scheduling);
        connectedMs = scheduling.getNowMs();
        watch = context.peers().watchWorker(id, pingIntervalMs, scheduling::wake);
    }

    WorkerId getId() {
        return id;
    }

    long getPingIntervalMs() {
        return pingIntervalMs;
    }

    boolean isConnected() {
        return watch.getState() == PeerWatch.State.CONNECTED;
    }

    boolean isUnreachable() {
        return scheduling.getNowMs() - connectedMs >= UNREACHABLE_TIMEOUT_MS;
    }

    long getSilenceMs() {
        return watch.getSilenceMs();
    }

    /** Appends the report that is due. */
    void poll(WatcherHealth health) {
        PeerWatch.State state = watch.getState();
        connectedMs = state == PeerWatch.State.CONNECTED ? scheduling.getNowMs() : connectedMs;
        Endpoints endpoints = context.control().getEndpoints();
        Endpoint record = endpoints.findRecord(id);
        if (record != null && record.status() == Endpoint.Status.SUSPECTED) {
            context.control().expediteReads();
        }
        if (suspicion != null && record != null && record.status() == Endpoint.Status.SILENT) {
            suspicion = null;
            remover.startRemovals(id);
        }
        if (pingIntervalMs == context.settings().getPingIntervalMs()) {
            remover.prepareRemovals(id, scheduling.getNowMs());
        }
        if (!reconciler.pollReady() || record == null || endpoints.isReportedDead(id)) {
            return;
        }
        if (state == PeerWatch.State.ENDED && endpoints.isEndObservable(id)) {
            reconciler.append(record.withStatus(Endpoint.Status.ENDED));
            remover.startRemovals(id);
        } else if (state == PeerWatch.State.CONNECTED && record.timeoutMs() > 0) {
            long silenceMs = watch.getSilenceMs() + (health.isLogReachable() ? watch.getIsolationMs() : 0);
            reportSilence(record, silenceMs, health);
        }
    }

    private void reportSilence(Endpoint record, long silenceMs, WatcherHealth health) {
        long isolatedMs = health.isolatedMs();
        long nowMs = scheduling.getNowMs();
        long extensionMs = 3 * (pingIntervalMs - context.settings().getPingIntervalMs());
        long minTimeoutMs = context.settings().failureTimeoutMs() + extensionMs;
        long timeoutMs = Math.max(record.timeoutMs() + extensionMs, minTimeoutMs);
        long silentSinceMs = nowMs - Math.min(silenceMs, health.observedMs());
        if (silenceMs < minTimeoutMs / 2) {
            isSilenceExplained = false;
            suspicion = null;
        }
        if (isSilenceExplained || !scheduling.hasReached(silentSinceMs + timeoutMs / 2)) {
            return;
        }
        if (suspicion == null ? health.overload() >= 2 : suspicion.incarnation() != record.incarnation()) {
            isSilenceExplained = true;
        } else if (suspicion == null) {
            if (extensionMs > 0 && isolatedMs >= context.settings().failureTimeoutMs() / 2) {
                // A failure of the whole network should raise one suspicion per worker, not three.
                isSilenceExplained = isolatedMs >= context.settings().getHeartbeatTimeoutMs();
                return;
            }
            suspicion = record.withStatus(Endpoint.Status.SUSPECTED);
            suspectedMs = nowMs;
            readBackMs = Long.MAX_VALUE;
            reconciler.append(suspicion);
        } else if (record.status() != Endpoint.Status.SUSPECTED) {
            // The append has failed.
            suspicion = null;
        } else {
            // The refutation needs about as long as the suspicion did, unless that has waited for the end of an outage.
            readBackMs = Math.min(readBackMs, nowMs);
            long appendMs = readBackMs - suspectedMs;
            long refutationMs = Math.min(appendMs, context.settings().getHeartbeatTimeoutMs() / 2);
            long verdictMs = readBackMs + Math.max(timeoutMs / 3, refutationMs);
            // Neighbors that fall silent together point to this worker's own network.
            boolean hasHeardAnother = isolatedMs < silenceMs - pingIntervalMs * 3 / 2;
            if (scheduling.hasReached(Math.max(verdictMs, silentSinceMs + timeoutMs))
                    && hasHeardAnother
                    && health.overload() < 1) {
                reconciler.append(suspicion.withStatus(Endpoint.Status.SILENT));
                // A refutation can still overtake the verdict, and this fence would then cost a session.
                if (nowMs - readBackMs >= 2 * appendMs) {
                    remover.startRemovals(id);
                }
                LOGGER.info("Worker {} has been silent for {} ms, and has not refuted the suspicion", id, silenceMs);
            }
        }
    }

    @Override
    public void close() {
        watch.close();
    }
}
