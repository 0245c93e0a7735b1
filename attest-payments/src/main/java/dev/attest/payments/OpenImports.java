package dev.attest.payments;

import dev.attest.api.KeyValueStore;
import dev.attest.api.TaskContext;
import java.util.ArrayList;
import java.util.List;

/** The imports that are open in one task. They are part of its state, so a new owner needs no request to know them. */
final class OpenImports {
    private final TaskContext task;
    private final KeyValueStore<byte[], byte[]> store;
    private final List<ImportMarker> markers;

    OpenImports(TaskContext task) {
        this.task = task;
        store = task.getKeyValueStore(Payments.IMPORTED_TOTALS);
        byte[] stored = store.get(ImportMarker.getStoreKey());
        markers = stored == null ? new ArrayList<>() : ImportMarker.decodeMarkers(stored);
    }

    void applyMarker(ImportMarker update) {
        markers.removeIf(marker -> marker.importId() == update.importId());
        markers.add(update.extendFrom(task.getStreamTimeMs()));
        markers.removeIf(marker -> !marker.isOpen(task.getStreamTimeMs()));
        store.put(ImportMarker.getStoreKey(), markers.isEmpty() ? null : ImportMarker.encodeMarkers(markers));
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
