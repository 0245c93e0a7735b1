package dev.attest.execution;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.attest.log.FetchedRecords;
import dev.attest.store.KeyValueBuffer;
import dev.attest.store.StoreDefinition;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The unprocessed records of one stage and one depth, in a store. They are sorted by <em>merge time</em>: the largest valid
 * timestamp among a record and the buffered ones before it from the same task, whose order is thus kept.
 *
 * <p>A handler's record with a timestamp below its {@linkplain StageOrigin#dueTimeMs due time} is <em>backdated</em>. Its merge
 * time is the due time, and it precedes the other records and the handlers of that time ({@code journal/window-results-in-a-stage.md}).
 */
final class StageBuffer {
    static final StoreDefinition DEFINITION = new StoreDefinition("#stage-buffer", StoreDefinition.Kind.KEY_VALUE, 0);

    /** The first merge time of an empty buffer. */
    static final long EMPTY = Long.MAX_VALUE;

    private static final byte RECORD_KEY = 0;
    private static final byte SOURCE_KEY = 1;
    private static final byte MAX_TIME_KEY = 2;
    private static final byte LAST_ADDED_KEY = 3;
    private static final int PREFIX_BYTES = Long.BYTES + 2;
    private static final int TIME_FIELD = 0;
    private static final int TASK_FIELD = 1;
    private static final int SEQUENCE_FIELD = 2;
    private static final int SOURCE_FIELD = 3;
    private static final int DUE_TIME_FIELD = 4;

    /** Set in {@link #TASK_FIELD} of a backdated record, whose {@link #TIME_FIELD} is 1 less than its merge time. */
    private static final long BACKDATED_FLAG = 1L << 62;

    private static final long INPUT_ID_MASK = 0xFFFF_FFFFL;
    private static final int NO_EPOCH = -1;

    private final KeyValueBuffer store;
    private final TopicPartition partition;
    private final long topicHash;
    private final int depth;
    private final DueQueue records;
    private long maxTimeMs = -1;
    private long maxDueTimeMs = -1;

    StageBuffer(KeyValueBuffer store, TopicPartition partition, int depth) {
        this.store = store;
        this.partition = partition;
        this.depth = depth;
        topicHash = Hashing.xxh3_64().hashBytesToLong(partition.topic().getBytes(UTF_8));
        records = new DueQueue(store, encodeKey(RECORD_KEY), encodeKey(SOURCE_KEY));
    }

    /** {@code defect} is the result of {@link FetchedRecords#getDefect}; a negative {@code timeMs} is invalid. */
    void addRecord(
            ConsumerRecord<byte[], byte[]> record,
            @Nullable String defect,
            long sourceId,
            long timeMs,
            long dueTimeMs) {
        addValue(
                encodeRecord(record, defect),
                sourceId,
                Math.max(2 * Math.max(timeMs, 0), 2 * dueTimeMs - 1),
                dueTimeMs);
    }

    /** Moves the first record to {@code target}, and returns the size of its value. */
    int moveFirst(StageBuffer target) {
        byte[] key = Objects.requireNonNull(records.peekKey());
        byte[] value = Objects.requireNonNull(store.get(key));
        target.addValue(value, readSourceId(key), readRank(key), readDueTimeMs(key));
        removeFirst();
        return value.length;
    }

    boolean isEmpty() {
        return records.peekKey() == null;
    }

    private void addValue(byte[] value, long sourceId, long minRank, long dueTimeMs) {
        long taskId = sourceId & ~INPUT_ID_MASK;
        long rank = minRank;
        // A stored key can name a single input, and a record of unknown origin can be an earlier one of any task.
        for (long id : new long[] {taskId, sourceId, StageOrigin.UNKNOWN.sourceId()}) {
            rank = Math.max(rank, readRank(store.get(encodeKey(SOURCE_KEY, id))));
        }
        long sequence = readField(store.get(encodeKey(LAST_ADDED_KEY)), SEQUENCE_FIELD) + 1;
        long[] fields = {
            rank / 2, taskId | INPUT_ID_MASK | (rank % 2 == 0 ? 0 : BACKDATED_FLAG), sequence, taskId, dueTimeMs
        };
        byte[] key = encodeKey(RECORD_KEY, dueTimeMs > 0 ? fields : Arrays.copyOf(fields, DUE_TIME_FIELD));
        store.put(encodeKey(LAST_ADDED_KEY), key);
        records.put(key, value);
        maxDueTimeMs = Math.max(getMaxDueTimeMs(), dueTimeMs);
        store.put(encodeKey(SOURCE_KEY, taskId), key);
        if (readMergeTimeMs(key) > getMaxTimeMs()) {
            maxTimeMs = readMergeTimeMs(key);
            store.put(encodeKey(MAX_TIME_KEY), key);
        }
    }

    long getFirstTimeMs() {
        byte[] key = records.peekKey();
        return key == null ? EMPTY : readMergeTimeMs(key);
    }

    boolean isFirstBackdated() {
        return readRank(records.peekKey()) % 2 != 0;
    }

    long getFirstDueTimeMs() {
        return readDueTimeMs(Objects.requireNonNull(records.peekKey()));
    }

    /** Returns the last record's merge time, or 0. */
    long getMaxTimeMs() {
        if (maxTimeMs < 0) {
            maxTimeMs = readMergeTimeMs(store.get(encodeKey(MAX_TIME_KEY)));
        }
        return maxTimeMs;
    }

    /** Returns the largest due time among the records that this execution has added and the last one before them, or 0. */
    long getMaxDueTimeMs() {
        if (maxDueTimeMs < 0) {
            byte[] key = store.get(encodeKey(MAX_TIME_KEY));
            maxDueTimeMs = key == null ? 0 : readDueTimeMs(key);
        }
        return maxDueTimeMs;
    }

    FetchedRecords readFirst() {
        byte[] value = Objects.requireNonNull(store.get(Objects.requireNonNull(records.peekKey())));
        ByteBuffer content = ByteBuffer.wrap(value);
        long offset = content.getLong();
        long timestampMs = content.getLong();
        if (content.get() != 0) {
            return FetchedRecords.createUnreadable(
                    partition,
                    offset,
                    timestampMs,
                    NO_EPOCH,
                    UTF_8.decode(content).toString());
        }
        FetchedRecords.Builder builder = new FetchedRecords.Builder();
        builder.addRecord(offset, timestampMs, NO_EPOCH, content);
        return builder.build(partition, value);
    }

    void removeFirst() {
        byte[] key = Objects.requireNonNull(records.peekKey());
        records.delete(key);
        byte[] sourceKey = encodeKey(SOURCE_KEY, readSourceId(key));
        if (Arrays.equals(key, store.get(sourceKey))) {
            store.delete(sourceKey);
        }
        if (records.peekKey() == null) {
            maxTimeMs = 0;
            store.delete(encodeKey(MAX_TIME_KEY));
            store.delete(encodeKey(LAST_ADDED_KEY));
        }
    }

    /** Returns twice the merge time, less 1 for a backdated record, or 0 for a null {@code key}. */
    private static long readRank(byte @Nullable [] key) {
        return 2 * readField(key, TIME_FIELD) + ((readField(key, TASK_FIELD) & BACKDATED_FLAG) == 0 ? 0 : 1);
    }

    private static long readMergeTimeMs(byte @Nullable [] key) {
        return (readRank(key) + 1) / 2;
    }

    private static long readDueTimeMs(byte[] key) {
        return key.length > PREFIX_BYTES + DUE_TIME_FIELD * Long.BYTES ? readField(key, DUE_TIME_FIELD) : 0;
    }

    private static long readSourceId(byte[] key) {
        // A key with only three fields has its source ID in TASK_FIELD.
        boolean hasSourceField = key.length > PREFIX_BYTES + SOURCE_FIELD * Long.BYTES;
        return readField(key, hasSourceField ? SOURCE_FIELD : TASK_FIELD);
    }

    private byte[] encodeKey(byte kind, long... fields) {
        ByteBuffer key = ByteBuffer.allocate(PREFIX_BYTES + fields.length * Long.BYTES);
        key.putLong(topicHash).put((byte) depth).put(kind).asLongBuffer().put(fields);
        return key.array();
    }

    /** Returns 0 for a null {@code recordKey}. */
    private static long readField(byte @Nullable [] recordKey, int index) {
        return recordKey == null ? 0 : ByteBuffer.wrap(recordKey).getLong(PREFIX_BYTES + index * Long.BYTES);
    }

    private static byte[] encodeRecord(ConsumerRecord<byte[], byte[]> record, @Nullable String defect) {
        byte[] content = defect == null ? FetchedRecords.copyOf(List.of(record)).getArray() : defect.getBytes(UTF_8);
        return ByteBuffer.allocate(2 * Long.BYTES + 1 + content.length)
                .putLong(record.offset())
                .putLong(record.timestamp())
                .put((byte) (defect == null ? 0 : 1))
                .put(content)
                .array();
    }
}
