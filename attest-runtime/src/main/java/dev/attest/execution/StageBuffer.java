package dev.attest.execution;

import dev.attest.log.FetchedRecords;
import dev.attest.program.LogicalTime;
import dev.attest.program.StageKey;
import dev.attest.store.KeyValueBuffer;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The records of one stage that wait in the task's state, sorted by {@link StageKey}, with an index of their offsets. */
final class StageBuffer {
    private static final int NO_EPOCH = -1;
    private static final byte[] NO_VALUE = new byte[0];

    /** Exceeds every valid time. */
    private static final long MAX_SEARCH_STEP_MS = 1L << 48;

    private final TopicPartition partition;
    private final long topicId;
    private final DueQueue records;
    private final DueQueue offsets;

    /** Null until {@link #findMaxKey} is called. */
    private @Nullable StageKey maxKey;

    StageBuffer(KeyValueBuffer store, TopicPartition partition) {
        this.partition = partition;
        topicId = BufferKeys.computeId(partition.topic());
        records = BufferKeys.openQueue(store, topicId, BufferKeys.RECORD);
        offsets = BufferKeys.openQueue(store, topicId, BufferKeys.RECORD_OFFSET);
    }

    /** {@code value} is a result of {@link #encodeRecord}. */
    void addRecord(StageKey key, byte[] value) {
        records.put(encodeKey(key), value);
        offsets.put(encodeOffset(key), NO_VALUE);
        if (maxKey != null && maxKey.isBefore(key)) {
            maxKey = key;
        }
    }

    void removeRecord(StageKey key) {
        records.delete(encodeKey(key));
        offsets.delete(encodeOffset(key));
    }

    @Nullable
    StageKey findFirstKey() {
        byte[] key = records.peekKey();
        return key == null ? null : decodeKey(key);
    }

    /** Returns a key that no record exceeds in anything but its offset. The store has no reverse scan, so this is a binary search. */
    StageKey findMaxKey() {
        if (maxKey == null) {
            StageKey last = StageKey.MIN;
            for (long stepMs = MAX_SEARCH_STEP_MS; stepMs > 0; stepMs /= 2) {
                LogicalTime time = new LogicalTime(last.time().ms() + stepMs, -1, 0);
                last = Objects.requireNonNullElse(findCeilingKey(new StageKey(time, 0, 0, 0)), last);
            }
            for (StageKey next = last; next != null; ) {
                last = next;
                next = findCeilingKey(new StageKey(last.time(), last.task(), last.callerIndex() + 1, 0));
            }
            maxKey = last;
        }
        return maxKey;
    }

    private @Nullable StageKey findCeilingKey(StageKey key) {
        byte[] endKey = Scans.getPrefixEnd(BufferKeys.encodePrefix(topicId, BufferKeys.RECORD));
        List<Map.Entry<byte[], byte[]>> entries = records.scan(encodeKey(key), endKey, 1, 0);
        return entries.isEmpty() ? null : decodeKey(entries.get(0).getKey());
    }

    private static StageKey decodeKey(byte[] key) {
        ByteBuffer fields = BufferKeys.wrapFields(key);
        return new StageKey(BufferKeys.getTime(fields), fields.getInt(), fields.getInt(), fields.getLong());
    }

    /** Returns {@link Long#MAX_VALUE} if the buffer is empty. */
    long getMinOffset() {
        byte[] key = offsets.peekKey();
        return key == null ? Long.MAX_VALUE : BufferKeys.wrapFields(key).getLong();
    }

    boolean containsOffset(long offset) {
        byte[] prefix = BufferKeys.finishKey(BufferKeys.allocateKey(topicId, BufferKeys.RECORD_OFFSET, Long.BYTES)
                .putLong(offset));
        return !offsets.scan(prefix, Scans.getPrefixEnd(prefix), 1).isEmpty();
    }

    FetchedRecords readRecord(StageKey key) {
        byte[] value = Objects.requireNonNull(records.get(encodeKey(key)));
        ByteBuffer content = ByteBuffer.wrap(value);
        long offset = content.getLong();
        long timestampMs = content.getLong();
        if (content.get() != 0) {
            return FetchedRecords.createUnreadable(
                    partition,
                    offset,
                    timestampMs,
                    NO_EPOCH,
                    StandardCharsets.UTF_8.decode(content).toString());
        }
        FetchedRecords.Builder builder = new FetchedRecords.Builder();
        builder.addRecord(offset, timestampMs, NO_EPOCH, content);
        return builder.build(partition, value);
    }

    static byte[] encodeRecord(FetchedRecords batch, int index) {
        String defect = batch.getDefect();
        byte[] content = defect == null
                ? FetchedRecords.copyOf(List.of(batch.get(index))).getArray()
                : defect.getBytes(StandardCharsets.UTF_8);
        return ByteBuffer.allocate(2 * Long.BYTES + 1 + content.length)
                .putLong(batch.getOffset(index))
                .putLong(batch.getTimestamp(index))
                .put((byte) (defect == null ? 0 : 1))
                .put(content)
                .array();
    }

    private byte[] encodeKey(StageKey key) {
        ByteBuffer encoded = BufferKeys.allocateKey(
                topicId, BufferKeys.RECORD, BufferKeys.TIME_BYTES + 2 * Integer.BYTES + Long.BYTES);
        return BufferKeys.finishKey(BufferKeys.putTime(encoded, key.time())
                .putInt(key.task())
                .putInt(key.callerIndex())
                .putLong(key.offset()));
    }

    /** Includes the time, because a topic that is created again repeats its offsets. */
    private byte[] encodeOffset(StageKey key) {
        ByteBuffer encoded =
                BufferKeys.allocateKey(topicId, BufferKeys.RECORD_OFFSET, Long.BYTES + BufferKeys.TIME_BYTES);
        return BufferKeys.finishKey(BufferKeys.putTime(encoded.putLong(key.offset()), key.time()));
    }
}
