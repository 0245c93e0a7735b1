package dev.attest.execution;

import dev.attest.api.Application;
import dev.attest.api.KeyValueSpec;
import dev.attest.log.Cursor;
import dev.attest.log.FetchedRecords;
import dev.attest.log.InputGaps;
import dev.attest.log.LogReader;
import dev.attest.program.ExecutionContext;
import dev.attest.runtime.Request;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import dev.attest.store.KeyValueBuffer;
import dev.attest.store.ScanPage;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Repairs a materialized table that can have missed a tombstone: deletes each row that is the latest record of its key in
 * none of the table's inputs, below their positions. Later records are processed afterwards, in their order.
 * It reads them once per {@link #MAX_KEY_BYTES} of keys, and processes no record again. Meanwhile
 * the task does nothing else. An interrupted reload starts again.
 */
final class TableReload implements AutoCloseable {
    private static final int STEP_SIZE = 256;
    private static final long MAX_KEY_BYTES = 16 << 20;
    private static final int KEY_OVERHEAD_BYTES = 64;

    private final List<InputRunner<?, ?>> inputs;
    private final long[] endOffsets;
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
    private boolean isComplete;
    private boolean hasWritten;

    TableReload(KeyValueSpec<?, ?> store, List<InputRunner<?, ?>> inputs, TaskScope scope, ExecutionContext context) {
        this.inputs = inputs;
        endOffsets = new long[inputs.size()];
        this.store = store;
        this.scope = scope;
        this.context = context;
    }

    static boolean isPending(InputProgress progress, String topic) {
        InputPosition position = progress.positions().get(topic);
        return position != null && position.offset() < InputGaps.getFirstRequiredOffset(progress, topic);
    }

    boolean isComplete() {
        return isComplete;
    }

    /** Returns whether the latest slice needs a commit. */
    boolean hasWritten() {
        return hasWritten;
    }

    /** Returns whether it did any work. */
    boolean runSlice() {
        if (startTime == null) {
            // A reader has one cursor per partition.
            inputs.forEach(input -> input.getQueue().suspendFetches());
            inputs.forEach(InputRunner::discardPreparedRecords);
            startTime = context.queries().requestBrokerTimeMs();
        }
        if (!startTime.poll()) {
            return false;
        }
        hasWritten = inputIndex == inputs.size();
        KeyValueBuffer entries = scope.getMigrations().getStore(StoreLayout.getName(store));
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
            for (int index = 0; index < inputs.size(); index++) {
                InputQueue queue = inputs.get(index).getQueue();
                queue.getFreshness().recordReload(startTime.getResult(), endOffsets[index]);
                queue.resumeFetches();
            }
            isComplete = true;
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
                TableRecord record = new TableRecord(scope, records, recordIndex);
                byte[] key =
                        records.getOffset(recordIndex) < endOffset ? record.findStoredKey(input.getBinding()) : null;
                if (key != null) {
                    keys.computeIfPresent(key, (stored, previous) -> mayBeRow(stored, record, input.getBinding()));
                }
            }
        } else if (cursor.getEndOffset() >= 0 && nextOffset >= Math.min(endOffset, cursor.getEndOffset())) {
            keys.values().removeIf(Boolean::booleanValue);
            endOffsets[inputIndex++] = cursor.getEndOffset();
            close();
        } else {
            Cursor.Batch batch = input.getQueue().pollCursor(cursor);
            if (batch == null) {
                return false;
            }
            records = batch.records();
            recordIndex = 0;
            nextOffset = batch.next().offset();
        }
        return true;
    }

    /**
     * Returns whether the stored value of {@code key} can be that of {@code record}. Another value is from another
     * input, whose record compaction has removed. A bad record, or a serializer whose output varies, proves nothing.
     */
    private <K, V> boolean mayBeRow(byte[] key, TableRecord record, Application.InputBinding<K, V> binding) {
        byte[] bytes = records.copyValue(recordIndex);
        if (bytes == null || inputs.size() == 1) {
            return bytes != null;
        }
        KeyValueSpec<K, V> table = Objects.requireNonNull(binding.findMaterializedStore());
        byte[] stored = Objects.requireNonNull(
                scope.getMigrations().getStore(StoreLayout.getName(store)).get(key));
        Boolean differs = record.callSerdes(() -> {
            StoreCodec<V> values = scope.getStores().bind(table, table.valueSerde());
            V value = record.deserialize(binding.topic().valueSerde(), bytes);
            if (value == null) {
                return true;
            }
            byte[] expected = values.encode(value);
            // The Serde can have changed its format since the row was written.
            byte[] actual =
                    values.encode(values.decode(table.timeToLive() == null ? stored : TimePrefix.getPayload(stored)));
            return !Arrays.equals(expected, actual)
                    && Arrays.equals(expected, values.encode(values.decode(expected.clone())));
        });
        return differs == null || !differs;
    }

    @Override
    public void close() {
        if (cursor != null) {
            cursor.close();
            cursor = null;
        }
    }
}
