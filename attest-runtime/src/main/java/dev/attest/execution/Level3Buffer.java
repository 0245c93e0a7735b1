package dev.attest.execution;

import dev.attest.api.KeyValueSpec;
import dev.attest.program.LogicalTime;
import dev.attest.program.OrderKey;
import dev.attest.program.StageOffsets;
import dev.attest.store.InputProgress;
import dev.attest.store.KeyValueBuffer;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Converts the waiting records and the table versions that feature level 3 has stored ({@code journal/stage-migration.md}).
 * Each step replaces whole entries, so a task can commit between any two, and continues after a crash.
 */
final class Level3Buffer {
    private static final byte RECORD = 0;
    private static final byte VERSION = 4;
    private static final int DEPTH_INDEX = Long.BYTES;
    private static final int KIND_INDEX = DEPTH_INDEX + 1;
    private static final int ENTRIES_PER_STEP = 16;

    /** In the source ID of a handler's record, whose stored time is 1 ms below its due time. */
    private static final long BACKDATED_FLAG = 1L << 62;

    private final TaskParts parts;
    private final KeyValueBuffer store;
    private final @Nullable RowVersions versions;
    private final Map<Long, StageInput> stages = new HashMap<>();
    private final Map<Long, Integer> tableIndexes = new HashMap<>();
    private byte @Nullable [] nextKey;

    /** Without {@code versions}, it deletes those of the tables. */
    Level3Buffer(TaskParts parts, List<StageInput> inputs, @Nullable RowVersions versions) {
        this.parts = parts;
        this.versions = versions;
        store = parts.context().state().getKeyValueStore(BufferKeys.STORE.name());
        InputProgress progress = parts.context().progress();
        nextKey = Level3Times.hasDepths(progress) ? new byte[0] : null;
        for (StageInput input : inputs) {
            String topic = input.getRunner().getTopic();
            // Any other records are those of a topic that was deleted to remove the stage.
            if (StageOffsets.hasUnprocessedRecords(progress, topic)
                    && !progress.attributes().containsKey("stage-removed:" + topic)) {
                stages.put(BufferKeys.computeId(topic), input);
            }
        }
        for (int index = 0; index < Callers.sortInputs(parts.inputs()).size(); index++) {
            KeyValueSpec<?, ?> table =
                    Callers.sortInputs(parts.inputs()).get(index).getBinding().findMaterializedStore();
            if (table != null) {
                tableIndexes.putIfAbsent(BufferKeys.computeId(StoreLayout.getName(table)), index);
            }
        }
    }

    boolean isConverted() {
        return nextKey == null;
    }

    /** Returns the units of work, which are 0 once it {@link #isConverted}. */
    long convertEntries() {
        if (nextKey == null) {
            return 0;
        }
        List<Map.Entry<byte[], byte[]>> entries = store.scan(nextKey, null, ENTRIES_PER_STEP);
        nextKey = entries.isEmpty()
                ? null
                : Scans.getSuccessor(entries.get(entries.size() - 1).getKey());
        long units = 1;
        for (Map.Entry<byte[], byte[]> entry : entries) {
            byte[] key = entry.getKey();
            if (key[KIND_INDEX] == RECORD) {
                convertRecord(key, entry.getValue());
            } else if (key[KIND_INDEX] == VERSION) {
                convertVersion(key, entry.getValue());
            }
            if (key[KIND_INDEX] < BufferKeys.RECORD) {
                store.delete(key);
            }
            units += Slices.computeUnits(entry.getValue().length);
        }
        return units;
    }

    private void convertRecord(byte[] key, byte[] value) {
        StageInput stage = stages.get(ByteBuffer.wrap(key).getLong());
        if (stage == null) {
            return;
        }
        ByteBuffer fields = BufferKeys.wrapFields(key);
        long timeMs = fields.getLong();
        long sourceId = fields.getLong();
        LogicalTime time = (sourceId & BACKDATED_FLAG) == 0
                ? LogicalTime.fromTimestamp(timeMs)
                : new LogicalTime(timeMs + 1, -1, 0);
        long offset = ByteBuffer.wrap(value).getLong();
        stage.getBuffer()
                .addRecord(
                        stage.getMergeTimes().assignKey(time, key[DEPTH_INDEX], sourceId & ~BACKDATED_FLAG, offset),
                        value);
    }

    private void convertVersion(byte[] key, byte[] value) {
        long tableId = ByteBuffer.wrap(key).getLong();
        Integer inputIndex = tableIndexes.get(tableId);
        if (versions == null || inputIndex == null) {
            return;
        }
        OrderKey endKey = new OrderKey(
                LogicalTime.fromTimestamp(ByteBuffer.wrap(key).getLong(key.length - Long.BYTES)), inputIndex);
        RecordTransaction transaction = parts.scope().getTransaction();
        transaction.begin();
        versions.addVersion(
                tableId,
                RowVersions.decodeRowKey(key, Long.BYTES),
                new RowVersions.Version(endKey, RowVersions.decodeValue(value)));
        transaction.commit();
    }
}
