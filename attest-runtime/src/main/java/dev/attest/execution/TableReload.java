package dev.attest.execution;

import dev.attest.api.Application;
import dev.attest.api.KeyValueSpec;
import dev.attest.log.Cursor;
import dev.attest.log.FetchedRecords;
import dev.attest.log.InputGaps;
import dev.attest.log.LogReader;
import dev.attest.program.ExecutionContext;
import dev.attest.program.ProcessingException;
import dev.attest.program.RecordId;
import dev.attest.runtime.Request;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import dev.attest.store.KeyValueBuffer;
import dev.attest.store.ScanPage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Repairs a materialized table whose gaps an operator has accepted: deletes each row that is the latest record of its key in
 * none of the table's inputs, below their positions. Later records are processed afterwards, in their order.
 * It reads them once per {@link #MAX_KEY_BYTES} of keys, and processes no record again. Meanwhile
 * the task does nothing else. An interrupted reload starts again.
 */
final class TableReload implements AutoCloseable {
    private static final int STEP_SIZE = 256;
    private static final long MAX_KEY_BYTES = 16 << 20;
    private static final int KEY_OVERHEAD_BYTES = 64;

    private final List<InputRunner<?, ?>> inputs = new ArrayList<>();
    private final KeyValueSpec<?, ?> store;
    private final TaskScope scope;
    private final ExecutionContext context;

    /** The keys of this pass that no earlier input has, and whether the current input has them so far. */
    private final TreeMap<byte[], Boolean> keys = new TreeMap<>(Arrays::compareUnsigned);

    private byte @Nullable [] nextKey = Scans.FIRST_KEY;
    private long keyBytes;
    private int inputIndex;
    private @Nullable Request<Long> startTime;
    private @Nullable Cursor cursor;
    private FetchedRecords records = FetchedRecords.EMPTY;
    private int recordIndex;
    private long nextOffset;
    private boolean isNeeded;
    private boolean hasWritten;

    TableReload(KeyValueSpec<?, ?> store, TaskScope scope, ExecutionContext context) {
        this.store = store;
        this.scope = scope;
        this.context = context;
    }

    void addInput(InputRunner<?, ?> input) {
        isNeeded |= isPending(context.progress(), input.getTopic());
        inputs.add(input);
    }

    static boolean isPending(InputProgress progress, String topic) {
        InputPosition position = progress.positions().get(topic);
        return position != null && position.offset() < InputGaps.getFirstRequiredOffset(progress, topic);
    }

    boolean isComplete() {
        return !isNeeded;
    }

    /** Returns whether the latest slice needs a commit. */
    boolean hasWritten() {
        return hasWritten;
    }

    /** Returns {@code progress} without the request for this reload. */
    InputProgress removeRequest(InputProgress progress) {
        InputProgress result = progress;
        for (InputRunner<?, ?> input : inputs) {
            result = InputGaps.limitGaps(result, input.getTopic(), 0);
        }
        return result;
    }

    /** Returns whether it did any work. */
    boolean runSlice() {
        if (startTime == null) {
            // A reader has one cursor per partition.
            inputs.forEach(input -> input.getQueue().suspendFetches());
            startTime = context.queries().requestBrokerTimeMs();
        }
        if (!startTime.poll()) {
            return false;
        }
        hasWritten = inputIndex == inputs.size();
        KeyValueBuffer entries = context.state().getKeyValueStore(StoreLayout.getName(store));
        if (nextKey != null && keyBytes < MAX_KEY_BYTES) {
            ScanPage page = entries.scanPage(nextKey, null, STEP_SIZE, 0);
            page.entries().forEach(entry -> {
                keys.put(entry.getKey(), false);
                keyBytes += entry.getKey().length + KEY_OVERHEAD_BYTES;
            });
            nextKey = page.nextKey();
        } else if (inputIndex < inputs.size()) {
            return readInput(inputs.get(inputIndex));
        } else if (!keys.isEmpty()) {
            for (int count = 0; count < STEP_SIZE && !keys.isEmpty(); count++) {
                entries.delete(keys.pollFirstEntry().getKey());
            }
        } else if (nextKey != null) {
            keyBytes = 0;
            inputIndex = 0;
        } else {
            long startTimeMs = startTime.getResult();
            inputs.forEach(input -> input.getQueue().resumeFetches(startTimeMs));
            isNeeded = false;
        }
        return true;
    }

    private boolean readInput(InputRunner<?, ?> input) {
        long endOffset = input.getQueue().getPosition().offset();
        if (cursor == null) {
            cursor = context.reader()
                    .openCursor(
                            input.getQueue().getPartition(),
                            new InputPosition(LogReader.EARLIEST, -1),
                            context.wakeup());
            nextOffset = 0;
        }
        if (recordIndex < records.size()) {
            for (int endIndex = Math.min(records.size(), recordIndex + STEP_SIZE);
                    recordIndex < endIndex;
                    recordIndex++) {
                byte[] key = records.getOffset(recordIndex) < endOffset ? findStoredKey(input.getBinding()) : null;
                if (key != null) {
                    keys.replace(key, records.getValueLength(recordIndex) != FetchedRecords.NULL_LENGTH);
                }
            }
        } else if (cursor.getEndOffset() >= 0 && nextOffset >= Math.min(endOffset, cursor.getEndOffset())) {
            keys.values().removeIf(Boolean::booleanValue);
            inputIndex++;
            close();
        } else {
            Cursor.Batch batch = cursor.poll();
            if (batch == null) {
                return false;
            }
            records = batch.records();
            recordIndex = 0;
            nextOffset = batch.next().offset();
        }
        return true;
    }

    /** Returns the current record's key as the store encodes it, or null if the record is bad and so has no row. */
    private <K, V> byte @Nullable [] findStoredKey(Application.InputBinding<K, V> binding) {
        String topic = records.getPartition().topic();
        KeyValueSpec<K, V> table = Objects.requireNonNull(binding.findMaterializedStore());
        byte[] bytes = records.copyKey(recordIndex);
        try {
            return bytes == null
                    ? null
                    : scope.callReadOnly(
                            () -> scope.getStores()
                                    .bind(table, table.keySerde())
                                    .encode(binding.topic()
                                            .keySerde()
                                            .deserializer()
                                            .deserialize(topic, records.readHeaders(recordIndex), bytes)),
                            () -> "a key Serde of topic " + topic);
        } catch (ProcessingException e) {
            RecordId record = new RecordId(topic, scope.getPartition(), records.getOffset(recordIndex));
            Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
            if (scope.getFailurePolicy().isPermanent(record, cause)) {
                return null;
            }
            throw new ProcessingException(record, cause);
        }
    }

    @Override
    public void close() {
        if (cursor != null) {
            cursor.close();
            cursor = null;
        }
    }
}
