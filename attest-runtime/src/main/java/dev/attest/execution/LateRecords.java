package dev.attest.execution;

import dev.attest.api.InputRecord;
import dev.attest.api.LateRecord;
import dev.attest.api.LateRecordHandler;
import dev.attest.api.Window;
import dev.attest.api.WindowSpec;
import dev.attest.program.RecordCounts;
import dev.attest.store.InputProgress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** Counts the updates that closed windows refuse, and passes them to their handlers. */
final class LateRecords extends RecordTransaction.Participant implements TypedWindowStore.LateListener {
    private final RecordTransaction transaction;
    private final Supplier<Optional<InputRecord<byte[], byte[]>>> currentRecord;
    private final Map<String, LateRecordHandler<?>> handlers = new HashMap<>();
    private long count;
    private long pendingCount;

    LateRecords(
            InputProgress progress,
            RecordTransaction transaction,
            Supplier<Optional<InputRecord<byte[], byte[]>>> currentRecord) {
        this.transaction = transaction;
        this.currentRecord = currentRecord;
        count = RecordCounts.fromProgress(progress).lateCount();
    }

    <K> void setHandler(WindowSpec<K, ?> windows, LateRecordHandler<K> handler) {
        handlers.put(windows.name(), handler);
    }

    @Override
    @SuppressWarnings("unchecked") // setHandler() has received the handler with the same windows.
    public <K> void onLateUpdate(WindowSpec<K, ?> windows, K key, long timestampMs, List<Window> closedWindows) {
        transaction.getAccess().checkAccess();
        if (pendingCount == 0) {
            transaction.enlist(this);
        }
        pendingCount++;
        var handler = (LateRecordHandler<K>) handlers.get(windows.name());
        if (handler != null) {
            handler.onLateRecord(new LateRecord<>(
                    key, timestampMs, closedWindows, currentRecord.get().orElse(null)));
        }
    }

    @Override
    void applyWrites() {
        count += pendingCount;
        pendingCount = 0;
    }

    @Override
    void discardWrites() {
        pendingCount = 0;
    }

    void saveAttribute(Map<String, String> attributes) {
        RecordCounts.saveLateCount(count, attributes);
    }
}
