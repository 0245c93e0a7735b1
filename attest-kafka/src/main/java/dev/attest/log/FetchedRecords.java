package dev.attest.log;

import java.lang.ref.SoftReference;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.RandomAccess;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive committed records of one partition, as an index into one array. Immutable until {@link Cursor#recycleBatch}.
 * {@link #get} allocates a record and copies its content, so hot paths use the other methods.
 */
public final class FetchedRecords extends AbstractList<ConsumerRecord<byte[], byte[]>> implements RandomAccess {
    /** The length of a null key or value. */
    public static final int NULL_LENGTH = -1;

    /** A header of 2 bytes takes about 100 on the heap. */
    public static final int MAX_HEADER_COUNT = 10_000;

    public static final FetchedRecords EMPTY = new Builder().build(new TopicPartition("", 0), new byte[0]);

    private static final int OFFSET = 0;
    private static final int TIMESTAMP = 1;
    private static final int LONGS_PER_RECORD = 2;

    private static final int KEY_START = 0;
    private static final int KEY_LENGTH = 1;
    private static final int VALUE_START = 2;
    private static final int VALUE_LENGTH = 3;
    private static final int LEADER_EPOCH = 4;
    private static final int INTS_PER_RECORD = 5;

    private final TopicPartition partition;
    /** Null if {@link #loader} provides the array. */
    private final byte @Nullable [] array;

    private final @Nullable Supplier<byte[]> loader;
    private final long[] longs;
    private final int[] ints;
    private final @Nullable String defect;

    private FetchedRecords(
            TopicPartition partition,
            byte @Nullable [] array,
            @Nullable Supplier<byte[]> loader,
            long[] longs,
            int[] ints,
            @Nullable String defect) {
        this.defect = defect;
        this.partition = partition;
        this.array = array;
        this.loader = loader;
        this.longs = longs;
        this.ints = ints;
    }

    /** Returns the placeholder of an input record that cannot be decoded. See {@link #getDefect}. */
    public static FetchedRecords createUnreadable(
            TopicPartition partition, long offset, long timestampMs, int leaderEpoch, String defect) {
        return new FetchedRecords(
                partition,
                new byte[1],
                null,
                new long[] {offset, timestampMs},
                new int[] {0, NULL_LENGTH, 0, NULL_LENGTH, leaderEpoch},
                defect);
    }

    /** Copies {@code records}, which are from one partition. */
    public static FetchedRecords copyOf(List<ConsumerRecord<byte[], byte[]>> records) {
        if (records.isEmpty()) {
            return EMPTY;
        }
        long maxBytes = 0;
        for (ConsumerRecord<byte[], byte[]> record : records) {
            maxBytes += RecordSpan.MAX_OVERHEAD_BYTES
                    + PackedRecords.computeContentBytes(
                            record.key(), record.value(), record.headers().toArray());
        }
        ByteBuffer output = ByteBuffer.allocate(Math.toIntExact(maxBytes));
        ByteBuffer input = output.duplicate();
        Builder builder = new Builder();
        for (ConsumerRecord<byte[], byte[]> record : records) {
            RecordSpan.writeContent(
                    output, record.key(), record.value(), record.headers().toArray());
            if (!builder.addRecord(
                    record.offset(), record.timestamp(), record.leaderEpoch().orElse(-1), input)) {
                throw new IllegalArgumentException(
                        "the record at offset " + record.offset() + " has more than " + MAX_HEADER_COUNT + " headers");
            }
        }
        return builder.build(
                new TopicPartition(records.get(0).topic(), records.get(0).partition()), output.array());
    }

    /** Copies consecutive {@code parts} into one array. Each must have a valid {@link #getCopyBytes}. */
    static FetchedRecords concatenate(List<FetchedRecords> parts) {
        List<FetchedRecords> filled =
                parts.stream().filter(part -> !part.isEmpty()).toList();
        if (filled.size() <= 1) {
            return filled.isEmpty() ? EMPTY : filled.get(0);
        }
        byte[] content =
                new byte[filled.stream().mapToInt(FetchedRecords::getCopyBytes).sum()];
        int recordCount = filled.stream().mapToInt(FetchedRecords::size).sum();
        long[] longs = new long[recordCount * LONGS_PER_RECORD];
        int[] ints = new int[recordCount * INTS_PER_RECORD];
        int position = 0;
        int index = 0;
        for (FetchedRecords part : filled) {
            System.arraycopy(part.getArray(), part.getKeyStart(0), content, position, part.getCopyBytes());
            System.arraycopy(part.longs, 0, longs, index * LONGS_PER_RECORD, part.longs.length);
            System.arraycopy(part.ints, 0, ints, index * INTS_PER_RECORD, part.ints.length);
            for (int endIndex = index + part.size(); index < endIndex; index++) {
                ints[index * INTS_PER_RECORD + KEY_START] += position - part.getKeyStart(0);
                ints[index * INTS_PER_RECORD + VALUE_START] += position - part.getKeyStart(0);
            }
            position += part.getCopyBytes();
        }
        return new FetchedRecords(filled.get(0).partition, content, null, longs, ints, null);
    }

    /** Returns the bytes from the first key to the last header, or {@link Integer#MAX_VALUE} if they must not be copied. */
    int getCopyBytes() {
        if (array == null || defect != null) {
            return Integer.MAX_VALUE;
        }
        if (isEmpty()) {
            return 0;
        }
        ByteBuffer headers = ByteBuffer.wrap(array).position(getHeadersStart(size() - 1));
        Builder.skipHeaders(ByteUtils.readVarint(headers), headers);
        return headers.position() - getKeyStart(0);
    }

    @Override
    public int size() {
        return longs.length / LONGS_PER_RECORD;
    }

    public TopicPartition getPartition() {
        return partition;
    }

    /**
     * Returns null for ordinary records. Otherwise this list has one placeholder without key, value and headers, and
     * the result says why the record at its offset cannot be decoded. The caller must treat it as a failed record. Only
     * a reader of {@link LogReader.Purpose#INPUT} returns placeholders; any other fails its cursor.
     */
    public @Nullable String getDefect() {
        return defect;
    }

    public long getOffset(int index) {
        return longs[index * LONGS_PER_RECORD + OFFSET];
    }

    public long getTimestamp(int index) {
        return longs[index * LONGS_PER_RECORD + TIMESTAMP];
    }

    /** Returns -1 if the record has none. */
    public int getLeaderEpoch(int index) {
        return ints[index * INTS_PER_RECORD + LEADER_EPOCH];
    }

    /** Returns the array that holds all keys and values. The caller must not change it. */
    public byte[] getArray() {
        return array != null ? array : Objects.requireNonNull(loader).get();
    }

    public int getKeyStart(int index) {
        return ints[index * INTS_PER_RECORD + KEY_START];
    }

    public int getKeyLength(int index) {
        return ints[index * INTS_PER_RECORD + KEY_LENGTH];
    }

    public int getValueStart(int index) {
        return ints[index * INTS_PER_RECORD + VALUE_START];
    }

    public int getValueLength(int index) {
        return ints[index * INTS_PER_RECORD + VALUE_LENGTH];
    }

    public byte @Nullable [] copyKey(int index) {
        return copyField(getKeyStart(index), getKeyLength(index));
    }

    public byte @Nullable [] copyValue(int index) {
        return copyField(getValueStart(index), getValueLength(index));
    }

    public boolean hasHeaders(int index) {
        return getArray()[getHeadersStart(index)] != 0;
    }

    /** Returns whether the record has one header, with {@code key}. It creates no object. */
    public boolean hasOnlyHeader(int index, byte[] key) {
        byte[] content = getArray();
        ByteBuffer headers = ByteBuffer.wrap(content).position(getHeadersStart(index));
        return ByteUtils.readVarint(headers) == 1
                && ByteUtils.readVarint(headers) == key.length
                && Arrays.equals(content, headers.position(), headers.position() + key.length, key, 0, key.length);
    }

    /** Returns the value of the last header with {@code key} as a range of {@link #getArray}, or null if it has none. */
    public @Nullable ByteBuffer findLastHeader(int index, byte[] key) {
        byte[] content = getArray();
        ByteBuffer headers = ByteBuffer.wrap(content).position(getHeadersStart(index));
        int valueLength = NULL_LENGTH;
        int valueEnd = 0;
        for (int count = ByteUtils.readVarint(headers); count > 0; count--) {
            int keyLength = Builder.skipField(headers);
            boolean isMatch =
                    Arrays.equals(content, headers.position() - keyLength, headers.position(), key, 0, key.length);
            int length = Builder.skipField(headers);
            if (isMatch) {
                valueLength = length;
                valueEnd = headers.position();
            }
        }
        return valueLength == NULL_LENGTH ? null : headers.limit(valueEnd).position(valueEnd - valueLength);
    }

    /** Returns a new, mutable copy. */
    public Headers readHeaders(int index) {
        return hasHeaders(index)
                ? new RecordHeaders(
                        RecordSpan.readHeaders(ByteBuffer.wrap(getArray()).position(getHeadersStart(index))))
                : new RecordHeaders();
    }

    @Override
    public ConsumerRecord<byte[], byte[]> get(int index) {
        int leaderEpoch = getLeaderEpoch(index);
        return new ConsumerRecord<>(
                partition.topic(),
                partition.partition(),
                getOffset(index),
                getTimestamp(index),
                TimestampType.NO_TIMESTAMP_TYPE,
                getKeyLength(index),
                getValueLength(index),
                copyKey(index),
                copyValue(index),
                readHeaders(index),
                leaderEpoch < 0 ? Optional.empty() : Optional.of(leaderEpoch));
    }

    private int getHeadersStart(int index) {
        return getValueStart(index) + Math.max(0, getValueLength(index));
    }

    private byte @Nullable [] copyField(int start, int length) {
        return length == NULL_LENGTH ? null : Arrays.copyOfRange(getArray(), start, start + length);
    }

    /** Collects the index. It can be used again after {@link #build}. */
    public static final class Builder {
        private long[] longs = new long[LONGS_PER_RECORD];
        private int[] ints = new int[INTS_PER_RECORD];
        private int recordCount;

        /**
         * Adds the record whose key, value and headers, encoded as in a Kafka record batch, start at the position of
         * {@code content}, and moves that position past them. Malformed content causes a {@link RuntimeException}.
         *
         * @return false, without adding the record, if it has more than {@link #MAX_HEADER_COUNT} headers
         */
        public boolean addRecord(long offset, long timestampMs, int leaderEpoch, ByteBuffer content) {
            if (recordCount * LONGS_PER_RECORD == longs.length) {
                longs = Arrays.copyOf(longs, 2 * longs.length);
                ints = Arrays.copyOf(ints, 2 * ints.length);
            }
            longs[recordCount * LONGS_PER_RECORD + OFFSET] = offset;
            longs[recordCount * LONGS_PER_RECORD + TIMESTAMP] = timestampMs;
            int base = recordCount * INTS_PER_RECORD;
            int keyLength = skipField(content);
            ints[base + KEY_START] = content.position() - Math.max(0, keyLength);
            ints[base + KEY_LENGTH] = keyLength;
            int valueLength = skipField(content);
            ints[base + VALUE_START] = content.position() - Math.max(0, valueLength);
            ints[base + VALUE_LENGTH] = valueLength;
            ints[base + LEADER_EPOCH] = leaderEpoch;
            int headerCount = ByteUtils.readVarint(content);
            if (headerCount != 0) {
                if (headerCount > MAX_HEADER_COUNT) {
                    return false;
                }
                skipHeaders(headerCount, content);
            }
            recordCount++;
            return true;
        }

        public void removeLastRecord() {
            recordCount--;
        }

        public int getRecordCount() {
            return recordCount;
        }

        public void clear() {
            recordCount = 0;
        }

        /** {@code array} holds each record at the position that it had in {@code content}. */
        public FetchedRecords build(TopicPartition partition, byte[] array) {
            return build(partition, array, null);
        }

        /**
         * Like {@link #build}, but the collector may take {@code array}, and {@code reload} then returns an equal one.
         * Large records that wait in many tasks thus cannot exhaust the heap.
         */
        public FetchedRecords buildReloadable(TopicPartition partition, byte[] array, Supplier<byte[]> reload) {
            AtomicReference<SoftReference<byte[]>> cache = new AtomicReference<>(new SoftReference<>(array));
            return build(partition, null, () -> {
                byte[] cached = Objects.requireNonNull(cache.get()).get();
                if (cached == null) {
                    cached = reload.get();
                    cache.set(new SoftReference<>(cached));
                }
                return cached;
            });
        }

        private FetchedRecords build(
                TopicPartition partition, byte @Nullable [] array, @Nullable Supplier<byte[]> loader) {
            FetchedRecords records = new FetchedRecords(
                    partition,
                    array,
                    loader,
                    Arrays.copyOf(longs, recordCount * LONGS_PER_RECORD),
                    Arrays.copyOf(ints, recordCount * INTS_PER_RECORD),
                    null);
            clear();
            return records;
        }

        private static void skipHeaders(int headerCount, ByteBuffer content) {
            if (headerCount < 0) {
                throw new IllegalArgumentException("the header count is " + headerCount);
            }
            for (int index = 0; index < headerCount; index++) {
                if (skipField(content) == NULL_LENGTH) {
                    throw new IllegalArgumentException("the key of header " + index + " is null");
                }
                skipField(content);
            }
        }

        private static int skipField(ByteBuffer content) {
            int length = Math.max(NULL_LENGTH, ByteUtils.readVarint(content));
            content.position(content.position() + Math.max(0, length));
            return length;
        }
    }
}
