package dev.attest.log.kafka.protocol;

import dev.attest.log.RecordSpan;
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
import org.jspecify.annotations.Nullable;

/** Encodes one partition's records of a transaction at a time, in one buffer that therefore stays in the CPU cache. */
@SuppressWarnings("ByteBufferBackingArray") // Both buffers are whole arrays.
final class BatchEncoder {
    private static final int HEADER_BYTES = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
    private static final int INITIAL_CAPACITY_BYTES = 4 << 10;

    record Batch(int baseSequence, int recordCount, MemoryRecords records) {}

    private final Compression compression;
    private final Map<String, TopicCompressor> compressorsByTopic = new HashMap<>();
    private ByteBuffer compressionBuffer = ByteBuffer.allocate(0);
    private ByteBuffer buffer = ByteBuffer.allocate(INITIAL_CAPACITY_BYTES).position(HEADER_BYTES);

    BatchEncoder(Compression compression) {
        this.compression = compression;
    }

    /**
     * Returns the batches of {@code spans}, which is not empty. Their sequence numbers start at 0. Only a batch of one
     * record can exceed {@code maxBatchBytes}. {@code nowMs} replaces negative timestamps.
     */
    List<Batch> encodeBatches(List<RecordSpan> spans, ProducerEpoch producer, int maxBatchBytes, long nowMs) {
        PartitionEncoder encoder =
                new PartitionEncoder(spans.get(0).getPartition().topic(), producer, maxBatchBytes, nowMs);
        spans.forEach(span -> span.visitRecords(encoder));
        encoder.sealBatch();
        return encoder.batches;
    }

    /** Returns room for the header and the compressed records, up to its position, or null. */
    private @Nullable ByteBuffer compressRecords(String topic, int recordCount) {
        if (compressionBuffer.capacity() < Lz4FrameEncoder.computeMaxBytes(buffer.capacity())) {
            compressionBuffer = ByteBuffer.allocate(Lz4FrameEncoder.computeMaxBytes(buffer.capacity()));
        }
        return compressorsByTopic
                .computeIfAbsent(topic, absent -> new TopicCompressor(compression))
                .compressRecords(
                        buffer.array(),
                        HEADER_BYTES,
                        buffer.position(),
                        recordCount,
                        compressionBuffer.clear().position(HEADER_BYTES));
    }

    private final class PartitionEncoder implements RecordSpan.Visitor {
        private final String topic;
        private final ProducerEpoch producer;
        private final int maxBatchBytes;
        private final long nowMs;
        private final List<Batch> batches = new ArrayList<>();
        private int baseSequence;
        private int recordCount;
        private long baseTimestampMs;
        private long maxTimestampMs;

        PartitionEncoder(String topic, ProducerEpoch producer, int maxBatchBytes, long nowMs) {
            this.topic = topic;
            this.producer = producer;
            this.maxBatchBytes = maxBatchBytes;
            this.nowMs = nowMs;
        }

        @Override
        public void visitRecord(long recordTimestampMs, byte[] array, int contentStart, int contentLength) {
            int maxRecordBytes = DefaultRecord.MAX_RECORD_OVERHEAD + contentLength;
            if (recordCount > 0 && buffer.position() + maxRecordBytes > maxBatchBytes) {
                sealBatch();
            }
            if (buffer.remaining() < maxRecordBytes) {
                int capacity =
                        Math.max(buffer.position() + maxRecordBytes, Math.min(4 * buffer.capacity(), maxBatchBytes));
                buffer = ByteBuffer.allocate(capacity).put(buffer.flip());
            }
            long timestampMs = recordTimestampMs < 0 ? nowMs : recordTimestampMs;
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

        private void sealBatch() {
            ByteBuffer compressed = compressRecords(topic, recordCount);
            ByteBuffer content = compressed != null ? compressed : buffer;
            ByteBuffer batch = ByteBuffer.wrap(Arrays.copyOf(content.array(), content.position()));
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
            batches.add(new Batch(baseSequence, recordCount, MemoryRecords.readableRecords(batch.rewind())));
            baseSequence += recordCount;
            recordCount = 0;
            buffer.position(HEADER_BYTES);
        }
    }
}
