package dev.attest.log.kafka.fetch;

import dev.attest.log.Cursor;
import dev.attest.log.FetchedRecords;
import dev.attest.log.ReusedArrays;
import dev.attest.store.InputPosition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Decompresses and indexes {@link CommittedBatches} a bounded number of bytes at a time, however well they compress.
 * All cursors of a reader share one decoder's buffers. Thread-safe.
 *
 * <p>A record is <em>irregular</em> if it is larger than {@link #MAX_TARGET_BYTES} or has too many headers. It is
 * returned alone: in an array that the collector may take, or as a placeholder if it is beyond a limit.
 */
@SuppressWarnings("ByteBufferBackingArray") // This class allocates the buffer.
final class RecordDecoder {
    static final int MAX_TARGET_BYTES = 128 << 10;

    /** What one call decompresses without returning it. */
    private static final int MAX_DISCARDED_BYTES = 8 << 20;

    private static final int MAX_VARINT_BYTES = 5;
    private static final byte[] NO_BYTES = new byte[0];

    /**
     * The treatment of large and malformed records.
     *
     * @param usesPlaceholders whether a record that cannot be decoded gives a {@linkplain FetchedRecords#getDefect
     *     placeholder} instead of an exception
     */
    record Policy(long maxRecordBytes, boolean usesPlaceholders) {
        static final Policy INTERNAL_TOPICS =
                new Policy(Math.min(1 << 30, Runtime.getRuntime().maxMemory() / 8), false);

        /** The limit does not depend on the heap size, so that all workers reject the same records. */
        static Policy createForInput(int maxPartitionFetchBytes) {
            return new Policy(Math.max(16 << 20, maxPartitionFetchBytes), true);
        }
    }

    private Policy policy;
    private final BufferSupplier codecBuffers = new CodecBuffers();
    private final FetchedRecords.Builder index = new FetchedRecords.Builder();
    /** The records before the position are indexed; the bytes from there to the limit are an incomplete record. */
    private ByteBuffer buffer = ByteBuffer.allocate(0);

    private byte[] recycledArray = NO_BYTES;

    RecordDecoder(Policy policy) {
        this.policy = policy;
    }

    synchronized void setPolicy(Policy policy) {
        this.policy = policy;
    }

    /** The progress through one {@link CommittedBatches}. */
    final class Source {
        private final TopicPartition partition;
        private final CommittedBatches input;
        private final BatchView batch;
        private @Nullable BatchStream stream;
        private byte[] incompleteRecord = NO_BYTES;
        private boolean isFinished;
        private boolean isAtIrregularRecord;
        /** Whether a result can still read the input's array. */
        private boolean isArrayShared;
        /** Why the rest of the current batch cannot be decoded. */
        private @Nullable String batchDefect;

        private long previousOffset;

        // The header of the current batch.
        private long baseOffset;
        private long lastOffset;
        private long baseTimestampMs;
        private boolean usesAppendTime;
        private int leaderEpoch;
        private int remainingCount;

        Source(TopicPartition partition, CommittedBatches input) {
            this.partition = partition;
            this.input = input;
            batch = new BatchView(input.bytes(), 0, input.length());
        }

        boolean isFinished() {
            return isFinished;
        }

        /** Returns whether a codec's buffers are held until the next call. */
        boolean isInsideBatch() {
            return stream != null;
        }

        int getSizeBytes() {
            return input.bytes().length;
        }

        /**
         * Returns about {@code targetBytes} of records, or one irregular record. Returns null if it has only skipped
         * bytes, so that the caller can do other work before the next call. Corrupt input can cause any exception.
         */
        Cursor.@Nullable Batch decodeNext(int targetBytes) throws IOException {
            synchronized (RecordDecoder.this) {
                index.clear();
                buffer.clear().limit(0);
                reserveBytes(incompleteRecord.length);
                buffer.limit(incompleteRecord.length).put(0, incompleteRecord);
                FetchedRecords records = decodeRecords(targetBytes);
                incompleteRecord = Arrays.copyOfRange(buffer.array(), buffer.position(), buffer.limit());
                if (stream != null) {
                    stream.suspend();
                }
                if (isFinished) {
                    return new Cursor.Batch(records, input.next());
                }
                int last = records.size() - 1;
                return last < 0
                        ? null
                        : new Cursor.Batch(
                                records, new InputPosition(records.getOffset(last) + 1, records.getLeaderEpoch(last)));
            }
        }

        private FetchedRecords decodeRecords(int targetBytes) throws IOException {
            long discardedBytes = 0;
            while (!isFinished && (index.getRecordCount() == 0 || canAddRecords(targetBytes))) {
                if (index.getRecordCount() == 0 && buffer.position() > 0) {
                    // These records precede the start offset.
                    discardedBytes += buffer.position();
                    buffer.compact().flip();
                }
                FetchedRecords single = null;
                if (batchDefect != null) {
                    single = rejectRestOfBatch(batchDefect);
                } else if (stream != null || advanceBatch()) {
                    try {
                        discardedBytes += stream == null ? 0 : stream.discardSkippedBytes(MAX_DISCARDED_BYTES);
                        if (discardedBytes >= MAX_DISCARDED_BYTES) {
                            break;
                        } else if (stream == null) {
                            openBatch(targetBytes);
                        } else if (isAtIrregularRecord) {
                            single = readIrregularRecord(stream);
                        } else {
                            readRecords(stream, targetBytes);
                        }
                    } catch (RuntimeException e) {
                        abandonBatch(e);
                    }
                }
                if (single != null) {
                    return single;
                }
            }
            return index.build(partition, copyRecords(targetBytes));
        }

        private boolean canAddRecords(int targetBytes) {
            return buffer.limit() < targetBytes && !isAtIrregularRecord && batchDefect == null;
        }

        /** Returns null if the record precedes the start offset. */
        private @Nullable FetchedRecords readIrregularRecord(BatchStream source) throws IOException {
            isAtIrregularRecord = false;
            int sizeBytes = ByteUtils.readVarint(source);
            long end = source.getPosition() + sizeBytes;
            // The record's attributes.
            source.skipLazily(1);
            long timestampMs = computeTimestampMs(ByteUtils.readVarlong(source));
            long offset = computeOffset(ByteUtils.readVarint(source));
            int contentBytes = (int) (end - source.getPosition());
            FetchedRecords result = null;
            if (offset < input.startOffset()) {
                source.skipLazily(contentBytes);
            } else if (sizeBytes > policy.maxRecordBytes()) {
                source.skipLazily(contentBytes);
                result = rejectRecord(
                        offset,
                        timestampMs,
                        "the record has " + sizeBytes + " bytes, and the limit is " + policy.maxRecordBytes());
            } else {
                byte[] content = source.readExactly(contentBytes);
                ByteBuffer fields = ByteBuffer.wrap(content);
                if (index.addRecord(offset, timestampMs, leaderEpoch, fields)) {
                    checkRecordEnd(offset, fields, contentBytes);
                    isArrayShared = true;
                    result = index.buildReloadable(
                            partition, content, source.createLoader(end - contentBytes, contentBytes));
                } else {
                    result = rejectRecord(
                            offset,
                            timestampMs,
                            "the record has more than " + FetchedRecords.MAX_HEADER_COUNT + " headers");
                }
            }
            previousOffset = offset;
            remainingCount--;
            return result;
        }

        private void abandonBatch(RuntimeException cause) {
            if (!policy.usesPlaceholders()) {
                throw cause;
            }
            batchDefect = cause instanceof InvalidRecordException ? cause.getMessage() : cause.toString();
            isAtIrregularRecord = false;
            buffer.limit(buffer.position());
            closeBatch();
        }

        /** The placeholder has the batch's last offset, so that skipping it skips the batch. Null if no offset is left. */
        private @Nullable FetchedRecords rejectRestOfBatch(String defect) {
            batchDefect = null;
            long firstOffset = Math.max(previousOffset + 1, input.startOffset());
            return firstOffset > lastOffset
                    ? null
                    : rejectRecord(
                            lastOffset,
                            baseTimestampMs,
                            "offsets " + firstOffset + " to " + lastOffset + " are in a malformed batch: " + defect);
        }

        private FetchedRecords rejectRecord(long offset, long timestampMs, String defect) {
            if (!policy.usesPlaceholders()) {
                throw new InvalidRecordException("at offset " + offset + ", " + defect);
            }
            return FetchedRecords.createUnreadable(partition, offset, timestampMs, leaderEpoch, defect);
        }

        /** Releases the codec's buffers, some of which are native memory. */
        void closeBatch() {
            synchronized (RecordDecoder.this) {
                Utils.closeQuietly(stream, "record batch");
                stream = null;
            }
        }

        /** Moves to the next batch with records and reads its header, or returns false at the end of the input. */
        private boolean advanceBatch() {
            do {
                if (!batch.advance()) {
                    isFinished = true;
                    if (!isArrayShared) {
                        ReusedArrays.releaseArray(input.bytes());
                    }
                    return false;
                }
            } while (batch.isControlBatch()
                    || (batch.getRecordCount() == 0 && batch.getPayloadStart() == batch.getEnd()));
            baseOffset = batch.getBaseOffset();
            lastOffset = batch.getNextOffset() - 1;
            previousOffset = baseOffset - 1;
            usesAppendTime = batch.usesAppendTime();
            baseTimestampMs = batch.getBaseTimestampMs();
            leaderEpoch = batch.getLeaderEpoch();
            remainingCount = batch.getRecordCount();
            return true;
        }

        private void openBatch(int targetBytes) {
            int start = batch.getPayloadStart();
            int payloadBytes = batch.getEnd() - start;
            int readBytes = payloadBytes <= targetBytes / 8 ? readAtOnce(batch.getCodec(), start, payloadBytes) : -1;
            if (readBytes >= 0) {
                indexRecords(readBytes);
                if (!isAtIrregularRecord) {
                    checkBatchEnd();
                    return;
                }
            }
            stream = new BatchStream(batch.getCodec(), input.bytes(), start, payloadBytes, codecBuffers);
            if (isAtIrregularRecord) {
                stream.skipLazily(readBytes);
                unreadRemainder(stream);
            }
        }

        private void unreadRemainder(BatchStream source) {
            source.unread(buffer.slice());
            buffer.limit(buffer.position());
        }

        /** Returns the number of bytes that it put after the buffer's limit, or -1 if the payload needs a stream. */
        private int readAtOnce(CompressionType codec, int start, int payloadBytes) {
            if (codec == CompressionType.NONE) {
                reserveBytes(payloadBytes);
                System.arraycopy(input.bytes(), start, buffer.array(), buffer.limit(), payloadBytes);
                return payloadBytes;
            }
            if (codec == CompressionType.LZ4) {
                reserveBytes(SmallLz4Frame.MAX_CONTENT_BYTES);
                return SmallLz4Frame.tryDecompress(input.bytes(), start, payloadBytes, buffer.array(), buffer.limit());
            }
            return -1;
        }

        private void readRecords(BatchStream source, int targetBytes) throws IOException {
            int maxReadBytes = Math.max(targetBytes - buffer.limit(), targetBytes / 2);
            reserveBytes(maxReadBytes);
            int readBytes = source.readNBytes(buffer.array(), buffer.limit(), maxReadBytes);
            indexRecords(readBytes);
            if (isAtIrregularRecord) {
                unreadRemainder(source);
            } else if (readBytes < maxReadBytes) {
                closeBatch();
                checkBatchEnd();
            }
        }

        private void checkBatchEnd() {
            if (remainingCount != 0 || buffer.hasRemaining()) {
                throw new InvalidRecordException(
                        "the record count of the batch at offset " + baseOffset + " does not match its content");
            }
        }

        /** Extends the buffer's limit by {@code addedBytes}, and indexes the complete records after its position. */
        private void indexRecords(int addedBytes) {
            ByteBuffer records = buffer.limit(buffer.limit() + addedBytes);
            // A complete record is longer than the longest size field.
            while (remainingCount > 0 && records.remaining() > MAX_VARINT_BYTES) {
                int start = records.position();
                int sizeBytes = ByteUtils.readVarint(records);
                if (sizeBytes > Math.min(MAX_TARGET_BYTES, records.remaining())) {
                    records.position(start);
                    isAtIrregularRecord = sizeBytes > MAX_TARGET_BYTES;
                    return;
                }
                int end = records.position() + sizeBytes;
                // The record's attributes, which are unused.
                records.get();
                long timestampMs = computeTimestampMs(ByteUtils.readVarlong(records));
                long offset = computeOffset(ByteUtils.readVarint(records));
                if (offset < input.startOffset()) {
                    records.position(Math.max(end, records.position()));
                } else if (!index.addRecord(offset, timestampMs, leaderEpoch, records)) {
                    records.position(start);
                    isAtIrregularRecord = true;
                    return;
                }
                checkRecordEnd(offset, records, end);
                previousOffset = offset;
                remainingCount--;
            }
            if (remainingCount <= 0 && records.hasRemaining()) {
                throw new InvalidRecordException(
                        "the batch at offset " + baseOffset + " has more records than its header counts");
            }
        }

        private long computeTimestampMs(long timestampDelta) {
            return baseTimestampMs + (usesAppendTime ? 0 : timestampDelta);
        }

        private long computeOffset(int offsetDelta) {
            long offset = baseOffset + offsetDelta;
            if (offset <= previousOffset || offset > lastOffset) {
                throw new InvalidRecordException("a record has offset " + offset + ", which is out of order");
            }
            return offset;
        }

        /** Removes the record at {@code offset} from the index if its fields did not stop at {@code end}. */
        private void checkRecordEnd(long offset, ByteBuffer fields, int end) {
            if (fields.position() != end) {
                if (offset >= input.startOffset()) {
                    index.removeLastRecord();
                }
                throw new InvalidRecordException(
                        "the size of the record at offset " + offset + " does not match its content");
            }
        }
    }

    /** Takes back the array of a result. It is still in the CPU cache, which a new one would not be. */
    synchronized void recycleArray(byte[] array) {
        if (array.length > recycledArray.length && array.length <= 2 * MAX_TARGET_BYTES) {
            recycledArray = array;
        }
    }

    private byte[] copyRecords(int targetBytes) {
        byte[] array = recycledArray;
        if (array.length < buffer.position() || array.length > 2 * targetBytes) {
            return Arrays.copyOf(buffer.array(), buffer.position());
        }
        recycledArray = NO_BYTES;
        System.arraycopy(buffer.array(), 0, array, 0, buffer.position());
        return array;
    }

    /** Makes room for {@code byteCount} bytes after the limit. */
    private void reserveBytes(int byteCount) {
        int requiredBytes = buffer.limit() + byteCount;
        if (requiredBytes > buffer.capacity()) {
            buffer = ByteBuffer.wrap(Arrays.copyOf(buffer.array(), requiredBytes + requiredBytes / 2))
                    .limit(buffer.limit())
                    .position(buffer.position());
        }
    }
}
