package dev.attest.payments;

import dev.attest.api.KeyValueStore;
import dev.attest.api.TaskContext;
import java.util.ArrayList;
import java.util.List;

/** The imports that are open in one task. They are part of its state, so a new owner needs no request to know them. */
final class OpenImports {
    /** In {@link Payments#IMPORTED_TOTALS}; shorter than the key of any total. */
    private static final byte[] STORE_KEY = {0};

    private final TaskContext task;
    private final KeyValueStore<byte[], byte[]> store;
    private final List<ImportMarker> markers;

    OpenImports(TaskContext task) {
        this.task = task;
        store = task.getKeyValueStore(Payments.IMPORTED_TOTALS);
        byte[] stored = store.get(STORE_KEY);
        markers = stored == null ? new ArrayList<>() : ImportMarker.decodeMarkers(stored);
    }

    void applyMarker(ImportMarker update) {
        markers.removeIf(marker -> marker.importId() == update.importId());
        markers.add(update.extendFrom(task.getStreamTimeMs()));
        markers.removeIf(marker -> !marker.isOpen(task.getStreamTimeMs()));
        store.put(STORE_KEY, markers.isEmpty() ? null : ImportMarker.encodeMarkers(markers));
    }

    boolean isAnyOpen() {
        for (ImportMarker marker : markers) {
            if (marker.isOpen(task.getStreamTimeMs())) {
                return true;
            }
        }
        return false;
    }
}
