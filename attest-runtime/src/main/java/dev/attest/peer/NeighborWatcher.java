package dev.attest.peer;

import dev.attest.control.ControlRecord.Endpoint;
import dev.attest.control.ControlView;
import dev.attest.control.ControlWriter;
import dev.attest.control.Endpoints;
import dev.attest.control.Reconciler;
import dev.attest.control.WorkerId;
import dev.attest.runtime.Scheduling;
import java.util.ArrayList;
import java.util.List;

/**
 * Watches the next workers on a ring, and reports the end of their processes on the control topic. So every worker learns
 * of a crash after one append, and the connections per worker do not depend on the cluster's size.
 */
final class NeighborWatcher {
    private static final int NEIGHBOR_COUNT = 2;

    /** Keeps the handshakes with new neighbors out of the failover that a change of the ring often starts. */
    private static final long SELECTION_DELAY_MS = 500;

    private static final long UNREACHABLE_TIMEOUT_MS = 5_000;

    private final class Neighbor {
        final WorkerId id;
        final PeerWatch watch;
        long deadlineMs = scheduling.getNowMs() + UNREACHABLE_TIMEOUT_MS;

        Neighbor(WorkerId id) {
            this.id = id;
            watch = network.watchWorker(id, 0, scheduling::wake);
        }
    }

    private final PeerNetwork network;
    private final WorkerId worker;
    private final ControlView control;
    private final Scheduling scheduling;
    private final Reconciler reconciler;
    private final List<Neighbor> neighbors = new ArrayList<>();
    private long selectedOffset = -1;
    private long selectionMs = Long.MAX_VALUE;

    NeighborWatcher(
            PeerNetwork network, WorkerId worker, ControlView control, ControlWriter writer, Scheduling scheduling) {
        this.network = network;
        this.worker = worker;
        this.control = control;
        this.scheduling = scheduling;
        reconciler = new Reconciler(writer, control, scheduling);
    }

    void poll() {
        Endpoints endpoints = control.getEndpoints();
        boolean mayAppend = reconciler.pollReady();
        for (Neighbor neighbor : neighbors) {
            PeerWatch.State state = neighbor.watch.getState();
            Endpoint record = endpoints.findRecord(neighbor.id);
            if (state == PeerWatch.State.CONNECTED) {
                neighbor.deadlineMs = scheduling.getNowMs() + UNREACHABLE_TIMEOUT_MS;
            } else if (state == PeerWatch.State.ENDED
                    && mayAppend
                    && record != null
                    && endpoints.isEndObservable(neighbor.id)) {
                reconciler.append(new Endpoint(neighbor.id, record.address(), Endpoint.Status.ENDED, List.of()));
            }
        }
        if (selectedOffset != endpoints.getChangeOffset()) {
            selectedOffset = endpoints.getChangeOffset();
            selectionMs = Math.min(selectionMs, scheduling.getNowMs() + SELECTION_DELAY_MS);
        }
        if (scheduling.getNowMs() >= selectionMs) {
            selectionMs = Long.MAX_VALUE;
            selectNeighbors(endpoints.listNeighbors(worker, NEIGHBOR_COUNT));
        }
    }

    private void selectNeighbors(List<WorkerId> selected) {
        List<WorkerId> missing = new ArrayList<>(selected);
        for (Neighbor neighbor : List.copyOf(neighbors)) {
            if (!missing.remove(neighbor.id)) {
                neighbor.watch.close();
                neighbors.remove(neighbor);
            }
        }
        missing.forEach(id -> neighbors.add(new Neighbor(id)));
    }

    /** Returns the neighbors to which there has been no connection for several seconds. */
    List<WorkerId> listUnreachable() {
        return neighbors.stream()
                .filter(neighbor -> scheduling.getNowMs() >= neighbor.deadlineMs)
                .map(neighbor -> neighbor.id)
                .toList();
    }
}
