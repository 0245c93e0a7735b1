package dev.attest.log.kafka.fetch;

import dev.attest.store.io.Bytes;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.LegacyRecord;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;

/**
 * Steps through the record batches in an array. Kafka's own classes cost more than a small batch's content, and much
 * more until they are compiled (journal/rebuild.md). The header fields are those of format 2.
 */
final class BatchView {
    private static final int LEADER_EPOCH_OFFSET = 12;
    private static final int ATTRIBUTES_OFFSET = 21;
    private static final int BASE_TIMESTAMP_OFFSET = 27;
    private static final int MAX_TIMESTAMP_OFFSET = 35;
    private static final int CODEC_MASK = 0x07;
    private static final int APPEND_TIME_FLAG = 0x08;
    private static final int CONTROL_FLAG = 0x20;

    private final byte[] array;
    private final int limit;
    private int start;
    private int end;

    /** Starts before the batch at index {@code from}. */
    BatchView(byte[] array, int from, int limit) {
        this.array = array;
        this.limit = limit;
        end = from;
    }

    /** Moves to the next batch, and returns false unless it is complete. */
    boolean advance() {
        if (limit - end < Records.LOG_OVERHEAD) {
            return false;
        }
        start = end;
        int sizeBytes = readInt(Records.SIZE_OFFSET);
        if (sizeBytes < LegacyRecord.RECORD_OVERHEAD_V0) {
            throw describeCorruption("a size of " + sizeBytes + " bytes");
        }
        if (sizeBytes > limit - start - Records.LOG_OVERHEAD) {
            return false;
        }
        end += Records.LOG_OVERHEAD + sizeBytes;
        return true;
    }

    boolean hasCurrentFormat() {
        return array[start + Records.MAGIC_OFFSET] == RecordBatch.MAGIC_VALUE_V2;
    }

    /** Returns Kafka's view of the batch, which can have any format. */
    RecordBatch toRecordBatch() {
        return MemoryRecords.readableRecords(
                        ByteBuffer.wrap(array, start, end - start).slice())
                .firstBatch();
    }

    void verifyChecksum() {
        if (getPayloadStart() > end) {
            throw describeCorruption("an incomplete header");
        }
        CRC32C checksum = new CRC32C();
        checksum.update(array, start + ATTRIBUTES_OFFSET, end - start - ATTRIBUTES_OFFSET);
        if ((int) checksum.getValue() != readInt(DefaultRecordBatch.CRC_OFFSET)) {
            throw describeCorruption("a wrong checksum");
        }
    }

    byte[] getArray() {
        return array;
    }

    int getStart() {
        return start;
    }

    int getPayloadStart() {
        return start + DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
    }

    int getEnd() {
        return end;
    }

    long getBaseOffset() {
        return readLong(Records.OFFSET_OFFSET);
    }

    /** A compacted batch keeps its last offset, so this is also past the removed records. */
    long getNextOffset() {
        return getBaseOffset() + readInt(DefaultRecordBatch.LAST_OFFSET_DELTA_OFFSET) + 1;
    }

    int getLeaderEpoch() {
        return readInt(LEADER_EPOCH_OFFSET);
    }

    int getRecordCount() {
        return readInt(DefaultRecordBatch.RECORDS_COUNT_OFFSET);
    }

    boolean isControlBatch() {
        return (getFlags() & CONTROL_FLAG) != 0;
    }

    boolean usesAppendTime() {
        return (getFlags() & APPEND_TIME_FLAG) != 0;
    }

    /** Returns the append time if the batch uses it, and else the base of the records' timestamp deltas. */
    long getBaseTimestampMs() {
        return readLong(usesAppendTime() ? MAX_TIMESTAMP_OFFSET : BASE_TIMESTAMP_OFFSET);
    }

    CompressionType getCodec() {
        return CompressionType.forId(getFlags() & CODEC_MASK);
    }

    private int getFlags() {
        return array[start + ATTRIBUTES_OFFSET + 1];
    }

    private int readInt(int offset) {
        return Integer.reverseBytes(Bytes.getInt(array, start + offset));
    }

    private long readLong(int offset) {
        return Long.reverseBytes(Bytes.getLong(array, start + offset));
    }

    private CorruptRecordException describeCorruption(String defect) {
        return new CorruptRecordException("the batch at offset " + getBaseOffset() + " has " + defect);
    }
}
