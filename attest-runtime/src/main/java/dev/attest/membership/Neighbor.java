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
 * neither lost pings nor a slow broker cause one.
 */
final class Neighbor implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Neighbor.class);
    private static final long UNREACHABLE_TIMEOUT_MS = 5_000;

    private final WorkerId id;
    private final MembershipContext context;
    private final Scheduling scheduling;
    private final Reconciler reconciler;
    private final PeerWatch watch;
    private long connectedMs;

    /** Whether the current silence has been explained, so that it raises no further suspicion. */
    private boolean isSilenceExplained;

    private @Nullable Endpoint suspicion;
    private long suspectedMs;
    private long verdictMs;

    Neighbor(WorkerId id, MembershipContext context) {
        this.id = id;
        this.context = context;
        scheduling = context.scheduling();
        reconciler = new Reconciler(context.ownership().writer(), context.control(), scheduling);
        connectedMs = scheduling.getNowMs();
        watch = context.peers().watchWorker(id, context.settings().getPingIntervalMs(), scheduling::wake);
    }

    WorkerId getId() {
        return id;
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

    /**
     * Appends the report that is due.
     *
     * @param observedMs the time since the last pause of this process
     * @param isIsolated whether all of several neighbors are silent, which points to this worker's own network
     */
    void poll(long observedMs, boolean isIsolated) {
        PeerWatch.State state = watch.getState();
        connectedMs = state == PeerWatch.State.CONNECTED ? scheduling.getNowMs() : connectedMs;
        Endpoints endpoints = context.control().getEndpoints();
        Endpoint record = endpoints.findRecord(id);
        if (!reconciler.pollReady() || record == null || endpoints.isReportedDead(id)) {
            return;
        }
        if (state == PeerWatch.State.ENDED && endpoints.isEndObservable(id)) {
            reconciler.append(record.withStatus(Endpoint.Status.ENDED));
            context.ownership().startFences(id, context.taskCount());
        } else if (state == PeerWatch.State.CONNECTED && record.timeoutMs() > 0) {
            reportSilence(record, observedMs, isIsolated);
        }
    }

    private void reportSilence(Endpoint record, long observedMs, boolean isIsolated) {
        long nowMs = scheduling.getNowMs();
        long timeoutMs = Math.max(record.timeoutMs(), context.settings().failureTimeoutMs());
        long silenceMs = watch.getSilenceMs();
        long silentSinceMs = nowMs - Math.min(silenceMs, observedMs);
        if (silenceMs < context.settings().failureTimeoutMs() / 2) {
            isSilenceExplained = false;
            suspicion = null;
        }
        if (isSilenceExplained || !scheduling.hasReached(silentSinceMs + timeoutMs / 2)) {
            return;
        }
        if (isIsolated || (suspicion != null && suspicion.incarnation() != record.incarnation())) {
            isSilenceExplained = true;
        } else if (suspicion == null) {
            suspicion = record.withStatus(Endpoint.Status.SUSPECTED);
            suspectedMs = nowMs;
            verdictMs = Long.MAX_VALUE;
            reconciler.append(suspicion);
        } else if (record.status() != Endpoint.Status.SUSPECTED) {
            // The append has failed.
            suspicion = null;
        } else {
            // The refutation needs about as long as the suspicion did.
            verdictMs = Math.min(verdictMs, nowMs + Math.max(timeoutMs / 3, nowMs - suspectedMs));
            if (scheduling.hasReached(Math.max(verdictMs, silentSinceMs + timeoutMs))) {
                reconciler.append(suspicion.withStatus(Endpoint.Status.SILENT));
                LOGGER.info("Worker {} has sent no ping for {} ms, and has not refuted the suspicion", id, silenceMs);
            }
        }
    }

    @Override
    public void close() {
        watch.close();
    }
}
