package dev.attest.worker;

import dev.attest.control.ControlRecord;
import dev.attest.task.WorkerContext;
import java.net.URI;

/** Publishes the worker's snapshot store, of which {@code attest recover} finds no other trace once the changelog is lost. */
final class SnapshotStoreNotice {
    private static final long RETRY_INTERVAL_MS = 10_000;

    private final WorkerContext context;
    private long nextAppendMs = Long.MIN_VALUE;

    SnapshotStoreNotice(WorkerContext context) {
        this.context = context;
    }

    /** Appends the record if the control topic lacks it. */
    void publishStore(long nowMs) {
        URI store = context.snapshots().getSettings().store();
        if (store != null
                && nowMs >= nextAppendMs
                && !context.ownership().control().getSnapshotStores().contains(store.toString())) {
            nextAppendMs = nowMs + RETRY_INTERVAL_MS;
            var unused = context.ownership().writer().append(new ControlRecord.SnapshotStore(store.toString()));
        }
    }
}
