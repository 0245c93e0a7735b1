package dev.attest.log.kafka.protocol;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/** Encodes one transaction's records for one partition as batches, whose sequence numbers start at 0. */
final class BatchEncoder {
    private static final int HEADER_BYTES = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
    private static final int INITIAL_CAPACITY_BYTES = 4 << 10;
    private static final int MIN_COMPRESSED_BYTES = 1 << 10;

    record Batch(int baseSequence, MemoryRecords records) {}

    private final ProducerEpoch producer;
    private final Compression compression;
    private final int maxBatchBytes;
    private final List<Batch> batches = new ArrayList<>();
    private ByteBuffer buffer = ByteBuffer.allocate(INITIAL_CAPACITY_BYTES).position(HEADER_BYTES);
    private int baseSequence;
    private int recordCount;
    private long baseTimestampMs;
    private long maxTimestampMs;

    /** Only a batch of one record can exceed {@code maxBatchBytes}. */
    BatchEncoder(ProducerEpoch producer, Compression compression, int maxBatchBytes) {
        this.producer = producer;
        this.compression = compression;
        this.maxBatchBytes = maxBatchBytes;
    }

    /** Returns the record's sequence number. */
    int addRecord(long timestampMs, byte @Nullable [] key, byte @Nullable [] value, Header[] headers) {
        int contentBytes = getFieldBytes(key) + getFieldBytes(value) + ByteUtils.sizeOfVarint(headers.length);
        for (Header header : headers) {
            contentBytes += getFieldBytes(Utils.utf8(header.key())) + getFieldBytes(header.value());
        }
        int maxRecordBytes = DefaultRecord.MAX_RECORD_OVERHEAD + contentBytes;
        if (recordCount > 0 && buffer.position() + maxRecordBytes > maxBatchBytes) {
            sealBatch();
        }
        if (buffer.remaining() < maxRecordBytes) {
            int capacity = Math.max(buffer.position() + maxRecordBytes, Math.min(4 * buffer.capacity(), maxBatchBytes));
            buffer = ByteBuffer.allocate(capacity).put(buffer.flip());
        }
        if (recordCount == 0) {
            baseTimestampMs = timestampMs;
            maxTimestampMs = timestampMs;
        }
        maxTimestampMs = Math.max(maxTimestampMs, timestampMs);
        long timestampDelta = timestampMs - baseTimestampMs;
        ByteUtils.writeVarint(
                1 + ByteUtils.sizeOfVarlong(timestampDelta) + ByteUtils.sizeOfVarint(recordCount) + contentBytes,
                buffer);
        // The record's attributes, which are unused.
        buffer.put((byte) 0);
        ByteUtils.writeVarlong(timestampDelta, buffer);
        ByteUtils.writeVarint(recordCount, buffer);
        writeField(key);
        writeField(value);
        ByteUtils.writeVarint(headers.length, buffer);
        for (Header header : headers) {
            writeField(Utils.utf8(header.key()));
            writeField(header.value());
        }
        return baseSequence + recordCount++;
    }

    /** Returns all batches. At least one record was added. */
    List<Batch> finish() {
        sealBatch();
        return batches;
    }

    private void sealBatch() {
        ByteBuffer compressed = compressRecords();
        ByteBuffer batch =
                compressed != null ? compressed : ByteBuffer.wrap(Arrays.copyOf(buffer.array(), buffer.position()));
        DefaultRecordBatch.writeHeader(
                batch,
                /* baseOffset= */ 0,
                /* lastOffsetDelta= */ recordCount - 1,
                batch.limit(),
                RecordBatch.CURRENT_MAGIC_VALUE,
                compressed != null ? compression.type() : CompressionType.NONE,
                TimestampType.CREATE_TIME,
                baseTimestampMs,
                maxTimestampMs,
                producer.producerId(),
                producer.epoch(),
                baseSequence,
                /* isTransactional= */ true,
                /* isControlBatch= */ false,
                /* isDeleteHorizonSet= */ false,
                RecordBatch.NO_PARTITION_LEADER_EPOCH,
                recordCount);
        batches.add(new Batch(baseSequence, MemoryRecords.readableRecords(batch.rewind())));
        baseSequence += recordCount;
        recordCount = 0;
        buffer.position(HEADER_BYTES);
    }

    /** Returns room for the header and the compressed records, or null if that saves less than a tenth. */
    private @Nullable ByteBuffer compressRecords() {
        int recordBytes = buffer.position() - HEADER_BYTES;
        if (compression.type() == CompressionType.NONE || recordBytes < MIN_COMPRESSED_BYTES) {
            return null;
        }
        ByteBufferOutputStream output = new ByteBufferOutputStream(HEADER_BYTES + recordBytes / 2);
        output.position(HEADER_BYTES);
        try (OutputStream compressor = compression.wrapForOutput(output, RecordBatch.CURRENT_MAGIC_VALUE)) {
            compressor.write(buffer.array(), HEADER_BYTES, recordBytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output.position() - HEADER_BYTES < recordBytes * 0.9
                ? output.buffer().flip()
                : null;
    }

    private void writeField(byte @Nullable [] bytes) {
        ByteUtils.writeVarint(bytes == null ? -1 : bytes.length, buffer);
        if (bytes != null) {
            buffer.put(bytes);
        }
    }

    private static int getFieldBytes(byte @Nullable [] bytes) {
        return bytes == null ? ByteUtils.sizeOfVarint(-1) : ByteUtils.sizeOfVarint(bytes.length) + bytes.length;
    }
}
