package dev.attest.payments;

import dev.attest.api.ByteSlice;
import dev.attest.api.TaskContext;
import dev.attest.api.WindowedSet;
import dev.attest.api.WindowedSetSpec;

/**
 * The accepted payment IDs of one task. An import that a restore has repeated can originally have preceded a payment, and
 * given it a later time, so a new ID gets at least the time of the {@linkplain ImportBatch#addDeferredId deferred IDs}.
 */
final class SeenIds {
    private final TaskContext task;
    private final WindowedSet<ByteSlice, ByteSlice> ids;

    /** Read at the first addition, which follows every deferred ID. */
    private long deferredTimeMs = -1;

    SeenIds(TaskContext task, WindowedSetSpec<byte[], byte[]> spec) {
        this.task = task;
        ids = task.getWindowedSet(WindowedSetSpec.of(spec.name(), ByteSlice.SERDE, ByteSlice.SERDE, spec.window()));
    }

    void prefetch(ByteSlice merchant, ByteSlice paymentId) {
        ids.prefetch(merchant, paymentId);
    }

    boolean contains(ByteSlice merchant, ByteSlice paymentId) {
        return ids.contains(merchant, paymentId);
    }

    boolean contains(byte[] merchant, byte[] paymentId) {
        return contains(ByteSlice.wrap(merchant), ByteSlice.wrap(paymentId));
    }

    boolean add(byte[] merchant, byte[] paymentId) {
        return add(ByteSlice.wrap(merchant), ByteSlice.wrap(paymentId));
    }

    /** Adds an ID that another cluster has accepted. It is present if that cluster had a shorter window. */
    void renewId(byte[] merchant, byte[] paymentId) {
        if (!add(merchant, paymentId)) {
            var unused = ids.restorePair(ByteSlice.wrap(merchant), ByteSlice.wrap(paymentId), task.getWriteTimeMs());
        }
    }

    /** Returns false if the ID is present. */
    boolean add(ByteSlice merchant, ByteSlice paymentId) {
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
