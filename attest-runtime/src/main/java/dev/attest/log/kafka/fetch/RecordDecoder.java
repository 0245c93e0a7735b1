package dev.attest.log.kafka.fetch;

import dev.attest.log.Cursor;
import dev.attest.log.FetchedRecords;
import dev.attest.store.InputPosition;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Decompresses and indexes {@link CommittedBatches} a bounded number of bytes at a time, however well they compress.
 * All cursors of a reader share one decoder's buffers. Thread-safe.
 */
@SuppressWarnings("ByteBufferBackingArray") // This class allocates the buffer.
final class RecordDecoder {
    static final int MAX_TARGET_BYTES = 128 << 10;

    private static final int MAX_VARINT_BYTES = 5;
    private static final byte[] NO_BYTES = new byte[0];

    private final long maxRecordBytes;
    private final BufferSupplier codecBuffers = BufferSupplier.create();
    private final FetchedRecords.Builder index = new FetchedRecords.Builder();
    /** The records before the position are indexed; the bytes from there to the limit are an incomplete record. */
    private ByteBuffer buffer = ByteBuffer.allocate(0);

    private byte[] recycledArray = NO_BYTES;

    RecordDecoder(long maxRecordBytes) {
        this.maxRecordBytes = maxRecordBytes;
    }

    /** The progress through one {@link CommittedBatches}. */
    final class Source {
        private final TopicPartition partition;
        private final CommittedBatches input;
        private final BatchView batch;
        private @Nullable InputStream stream;
        private byte[] incompleteRecord = NO_BYTES;
        private boolean isFinished;

        // The header of the current batch.
        private long baseOffset;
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

        /** Returns about {@code targetBytes} of records, or one larger record. Corrupt input causes any exception. */
        Cursor.Batch decodeNext(int targetBytes) throws IOException {
            synchronized (RecordDecoder.this) {
                index.clear();
                buffer.clear().limit(0);
                reserveBytes(incompleteRecord.length);
                buffer.limit(incompleteRecord.length).put(0, incompleteRecord);
                while (!isFinished && (index.getRecordCount() == 0 || buffer.limit() < targetBytes)) {
                    if (index.getRecordCount() == 0 && buffer.position() > 0) {
                        // These records precede the start offset.
                        buffer.compact().flip();
                    }
                    if (stream == null) {
                        openBatch(targetBytes);
                    } else {
                        readRecords(stream, targetBytes);
                    }
                }
                incompleteRecord = Arrays.copyOfRange(buffer.array(), buffer.position(), buffer.limit());
                FetchedRecords records = index.build(partition, copyRecords(targetBytes));
                if (buffer.capacity() > 4 * MAX_TARGET_BYTES) {
                    buffer = ByteBuffer.allocate(0);
                }
                int last = records.size() - 1;
                return new Cursor.Batch(
                        records,
                        isFinished
                                ? input.next()
                                : new InputPosition(records.getOffset(last) + 1, records.getLeaderEpoch(last)));
            }
        }

        /** Releases the codec's buffers, some of which are native memory. */
        void closeBatch() {
            synchronized (RecordDecoder.this) {
                Utils.closeQuietly(stream, "record batch");
                stream = null;
            }
        }

        private void openBatch(int targetBytes) {
            do {
                if (!batch.advance()) {
                    isFinished = true;
                    QueueArrays.releaseArray(input.bytes());
                    return;
                }
            } while (batch.isControlBatch());
            baseOffset = batch.getBaseOffset();
            usesAppendTime = batch.usesAppendTime();
            baseTimestampMs = batch.getBaseTimestampMs();
            leaderEpoch = batch.getLeaderEpoch();
            remainingCount = batch.getRecordCount();
            if (remainingCount == 0) {
                return;
            }
            int start = batch.getPayloadStart();
            int payloadBytes = batch.getEnd() - start;
            int readBytes = payloadBytes <= targetBytes / 8 ? readAtOnce(batch.getCodec(), start, payloadBytes) : -1;
            if (readBytes >= 0) {
                indexRecords(readBytes);
                checkBatchEnd();
            } else {
                ByteBuffer payload =
                        ByteBuffer.wrap(input.bytes(), start, payloadBytes).slice();
                stream = Compression.of(batch.getCodec())
                        .build()
                        .wrapForInput(payload, RecordBatch.MAGIC_VALUE_V2, codecBuffers);
            }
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

        private void readRecords(InputStream source, int targetBytes) throws IOException {
            int maxReadBytes = Math.max(targetBytes - buffer.limit(), targetBytes / 2);
            reserveBytes(maxReadBytes);
            int readBytes = source.readNBytes(buffer.array(), buffer.limit(), maxReadBytes);
            indexRecords(readBytes);
            if (readBytes < maxReadBytes) {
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
                if (sizeBytes > records.remaining()) {
                    records.position(start);
                    checkRecordSize(sizeBytes);
                    return;
                }
                int end = records.position() + sizeBytes;
                // The record's attributes, which are unused.
                records.get();
                long timestampDelta = ByteUtils.readVarlong(records);
                long offset = baseOffset + ByteUtils.readVarint(records);
                if (offset >= input.startOffset()) {
                    index.addRecord(
                            offset, baseTimestampMs + (usesAppendTime ? 0 : timestampDelta), leaderEpoch, records);
                } else if (records.position() < end) {
                    records.position(end);
                }
                if (records.position() != end) {
                    throw new InvalidRecordException(
                            "the size of the record at offset " + offset + " does not match its content");
                }
                remainingCount--;
            }
            if (remainingCount <= 0 && records.hasRemaining()) {
                throw new InvalidRecordException(
                        "the batch at offset " + baseOffset + " has more records than its header counts");
            }
        }

        private void checkRecordSize(int sizeBytes) {
            if (sizeBytes > maxRecordBytes) {
                throw new InvalidRecordException("the batch at offset " + baseOffset + " has a record of " + sizeBytes
                        + " bytes, and this heap size allows " + maxRecordBytes);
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
