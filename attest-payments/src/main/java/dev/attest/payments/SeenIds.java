package dev.attest.payments;

import dev.attest.api.TaskContext;
import dev.attest.api.WindowedSet;
import dev.attest.api.WindowedSetSpec;

/**
 * The accepted payment IDs of one task. An import that a restore has repeated can originally have preceded a payment, and
 * given it a later time, so a new ID gets at least the time of the {@linkplain ImportBatch#addDeferredId deferred IDs}.
 */
final class SeenIds {
    private final TaskContext task;
    private final WindowedSet<byte[], byte[]> ids;

    /** Read at the first addition, which follows every deferred ID. */
    private long deferredTimeMs = -1;

    SeenIds(TaskContext task, WindowedSetSpec<byte[], byte[]> spec) {
        this.task = task;
        ids = task.getWindowedSet(spec);
    }

    void prefetch(byte[] merchant, byte[] paymentId) {
        ids.prefetch(merchant, paymentId);
    }

    boolean contains(byte[] merchant, byte[] paymentId) {
        return ids.contains(merchant, paymentId);
    }

    /** Returns false if the ID is present. */
    boolean add(byte[] merchant, byte[] paymentId) {
        if (deferredTimeMs < 0) {
            deferredTimeMs = ImportLedger.decodeValue(
                            task.getKeyValueStore(Payments.IMPORTED_TOTALS).get(ImportLedger.getStoreKey()))
                    .getDeferredTimeMs();
        }
        return (deferredTimeMs > 0 && task.getWriteTimeMs() < deferredTimeMs)
                ? !ids.contains(merchant, paymentId) && ids.restorePair(merchant, paymentId, deferredTimeMs)
                : ids.add(merchant, paymentId);
    }
}
