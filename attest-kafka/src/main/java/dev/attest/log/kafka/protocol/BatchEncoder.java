package dev.attest.log.kafka.protocol;

import dev.attest.log.RecordSpan;
import dev.attest.log.TransactionId;
import dev.attest.log.transaction.EncodedBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * Encodes one partition's records of a transaction at a time. With LZ4 it compresses each block as it fills, so the
 * buffer stays in the CPU cache.
 */
@SuppressWarnings("ByteBufferBackingArray") // Both buffers are whole arrays.
final class BatchEncoder {
    private static final int HEADER_BYTES = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
    private static final int INITIAL_CAPACITY_BYTES = 4 << 10;

    record Batch(int baseSequence, int recordCount, MemoryRecords records) implements EncodedBatch {
        @Override
        public int sizeBytes() {
            return records.sizeInBytes();
        }
    }

    private final Compression compression;
    private final Map<String, TopicCompressor> compressorsByTopic = new HashMap<>();
    private ByteBuffer compressionBuffer = ByteBuffer.allocate(INITIAL_CAPACITY_BYTES);
    private ByteBuffer buffer = ByteBuffer.allocate(INITIAL_CAPACITY_BYTES).position(HEADER_BYTES);

    BatchEncoder(Compression compression) {
        this.compression = NativeCodecs.isAvailable(compression.type())
                ? compression
                : Compression.lz4().build();
    }

    /**
     * Returns the batches of {@code spans}, which is not empty. Their sequence numbers start at 0. Only a batch of one
     * record can exceed {@code maxBatchBytes}, compressed or not. A negative timestamp becomes -1.
     */
    List<Batch> encodeBatches(List<RecordSpan> spans, TransactionId producer, int maxBatchBytes) {
        return encodeBatches(spans, producer, maxBatchBytes, 0);
    }

    /** Encodes records that follow {@code firstSequence} others of the same transaction and partition. */
    List<Batch> encodeBatches(List<RecordSpan> spans, TransactionId producer, int maxBatchBytes, int firstSequence) {
        PartitionEncoder encoder =
                new PartitionEncoder(spans.get(0).getPartition().topic(), producer, maxBatchBytes);
        encoder.baseSequence = firstSequence;
        spans.forEach(span -> span.visitRecords(encoder));
        encoder.sealBatch();
        return encoder.batches;
    }

    private final class PartitionEncoder implements RecordSpan.Visitor {
        private final TopicCompressor compressor;
        private final TransactionId producer;
        private final int maxBatchBytes;

        private final List<Batch> batches = new ArrayList<>();
        private int baseSequence;
        private int recordCount;
        private long baseTimestampMs;
        private long maxTimestampMs;

        /** The batch's first records, which have moved from {@link #buffer} to {@link #compressionBuffer}. */
        private int compressedCount;

        private int compressedInputBytes;

        /** The position in {@link #buffer} beyond which a record needs {@link #makeRoom}. */
        private int bufferLimit;

        PartitionEncoder(String topic, TransactionId producer, int maxBatchBytes) {
            compressor = compressorsByTopic.computeIfAbsent(topic, absent -> new TopicCompressor(compression));
            this.producer = producer;
            this.maxBatchBytes = maxBatchBytes;
        }

        @Override
        public void visitRecord(long recordTimestampMs, byte[] array, int contentStart, int contentLength) {
            int maxRecordBytes = DefaultRecord.MAX_RECORD_OVERHEAD + contentLength;
            if (buffer.position() + maxRecordBytes > bufferLimit) {
                makeRoom(maxRecordBytes);
            }
            if (buffer.remaining() < maxRecordBytes) {
                buffer = reserveBytes(buffer, maxRecordBytes);
            }
            long timestampMs = Math.max(-1, recordTimestampMs);
            if (recordCount == 0) {
                baseTimestampMs = timestampMs;
                maxTimestampMs = timestampMs;
            }
            maxTimestampMs = Math.max(maxTimestampMs, timestampMs);
            long timestampDelta = timestampMs - baseTimestampMs;
            ByteUtils.writeVarint(
                    1 + ByteUtils.sizeOfVarlong(timestampDelta) + ByteUtils.sizeOfVarint(recordCount) + contentLength,
                    buffer);
            // The record's attributes, which are unused.
            buffer.put((byte) 0);
            ByteUtils.writeVarlong(timestampDelta, buffer);
            ByteUtils.writeVarint(recordCount++, buffer);
            buffer.put(array, contentStart, contentLength);
        }

        private void makeRoom(int maxRecordBytes) {
            int blockBytes = Math.max(Lz4FrameEncoder.BLOCK_BYTES, maxRecordBytes);
            boolean isIncremental = compressor.isIncremental();
            if (recordCount > 0) {
                isIncremental = isIncremental && compressBuffer();
                int requiredBytes = isIncremental
                        ? compressionBuffer.position() + Lz4FrameEncoder.computeMaxBytes(blockBytes)
                        : buffer.position() + maxRecordBytes;
                // A broker checks the size again after it has converted a batch to the topic's compression.type.
                int uncompressedBytes = compressedInputBytes + buffer.position() + blockBytes;
                if (requiredBytes > maxBatchBytes || (isIncremental && uncompressedBytes > maxBatchBytes)) {
                    sealBatch();
                    isIncremental = compressor.isIncremental();
                }
            }
            bufferLimit = isIncremental ? Math.min(maxBatchBytes, HEADER_BYTES + blockBytes) : maxBatchBytes;
        }

        /** Moves the records of {@link #buffer} to {@link #compressionBuffer}, or returns false if that does not pay. */
        private boolean compressBuffer() {
            int addedCount = recordCount - compressedCount;
            if (compressedCount == 0) {
                compressionBuffer.clear().position(HEADER_BYTES);
            }
            compressionBuffer = reserveBytes(compressionBuffer, Lz4FrameEncoder.computeMaxBytes(buffer.position()));
            if (compressedCount > 0) {
                compressor.appendRecords(
                        buffer.array(), HEADER_BYTES, buffer.position(), addedCount, compressionBuffer);
            } else {
                ByteBuffer result = compressor.compressRecords(
                        buffer.array(), HEADER_BYTES, buffer.position(), addedCount, compressionBuffer);
                if (result == null) {
                    return false;
                }
                compressionBuffer = result;
            }
            compressedCount = recordCount;
            compressedInputBytes += buffer.position() - HEADER_BYTES;
            buffer.position(HEADER_BYTES);
            return true;
        }

        /** Returns {@code target} or a larger copy, with {@code byteCount} bytes remaining. */
        private ByteBuffer reserveBytes(ByteBuffer target, int byteCount) {
            if (target.remaining() >= byteCount) {
                return target;
            }
            int capacity = Math.max(target.position() + byteCount, Math.min(4 * target.capacity(), maxBatchBytes));
            return ByteBuffer.allocate(capacity).put(target.flip());
        }

        private void sealBatch() {
            boolean isCompressed = compressedCount == recordCount || compressBuffer();
            ByteBuffer content = isCompressed ? compressionBuffer : buffer;
            ByteBuffer batch = ByteBuffer.wrap(Arrays.copyOf(content.array(), content.position()));
            DefaultRecordBatch.writeHeader(
                    batch,
                    /* baseOffset= */ 0,
                    /* lastOffsetDelta= */ recordCount - 1,
                    batch.limit(),
                    RecordBatch.CURRENT_MAGIC_VALUE,
                    isCompressed ? compression.type() : CompressionType.NONE,
                    TimestampType.CREATE_TIME,
                    baseTimestampMs,
                    maxTimestampMs,
                    producer.producerId(),
                    (short) producer.producerEpoch(),
                    baseSequence,
                    /* isTransactional= */ true,
                    /* isControlBatch= */ false,
                    /* isDeleteHorizonSet= */ false,
                    RecordBatch.NO_PARTITION_LEADER_EPOCH,
                    recordCount);
            batches.add(new Batch(baseSequence, recordCount, MemoryRecords.readableRecords(batch.rewind())));
            baseSequence += recordCount;
            recordCount = 0;
            compressedCount = 0;
            compressedInputBytes = 0;
            buffer.position(HEADER_BYTES);
        }
    }
}
