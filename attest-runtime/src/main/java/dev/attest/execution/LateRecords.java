package dev.attest.execution;

import dev.attest.api.InputRecord;
import dev.attest.api.LateRecord;
import dev.attest.api.LateRecordHandler;
import dev.attest.api.Window;
import dev.attest.api.WindowSpec;
import dev.attest.program.RecordCounts;
import dev.attest.store.InputProgress;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** Counts the updates that closed windows refuse, and passes them to their handlers. */
final class LateRecords extends RecordTransaction.Participant implements TypedWindowStore.LateListener {
    private final RecordTransaction transaction;
    private final Supplier<Optional<InputRecord<byte[], byte[]>>> currentRecord;
    private final Map<String, Supplier<LateRecordHandler<?>>> factories = new LinkedHashMap<>();
    private final Map<String, LateRecordHandler<?>> handlers = new HashMap<>();
    private boolean lacksHandler;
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

    <K> void addFactory(WindowSpec<K, ?> windows, Supplier<LateRecordHandler<K>> factory) {
        factories.put(windows.name(), factory::get);
        lacksHandler = true;
    }

    /** Calls the factories of the handlers that do not exist. It must precede each call that can update a window. */
    void createHandlers() {
        if (lacksHandler) {
            factories.forEach((name, factory) -> handlers.computeIfAbsent(name, absent -> factory.get()));
            lacksHandler = false;
        }
    }

    void countRecord() {
        transaction.getAccess().checkAccess();
        if (pendingCount == 0) {
            transaction.enlist(this);
        }
        pendingCount++;
    }

    @Override
    @SuppressWarnings("unchecked") // addFactory() has received the factory with the same windows.
    public <K> void onLateUpdate(WindowSpec<K, ?> windows, K key, long timestampMs, List<Window> closedWindows) {
        countRecord();
        var handler = (LateRecordHandler<K>) handlers.get(windows.name());
        if (handler == null) {
            return;
        }
        try {
            handler.onLateRecord(new LateRecord<>(
                    key, timestampMs, closedWindows, currentRecord.get().orElse(null)));
        } catch (RuntimeException e) {
            // A processor that caught it would commit a part of the handler's writes, and lose the record.
            throw transaction.interruptCall(e);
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
        // A handler's fields can reflect the writes that are discarded.
        handlers.clear();
        lacksHandler = true;
    }

    void saveAttribute(Map<String, String> attributes) {
        RecordCounts.saveLateCount(count, attributes);
    }
}
