package dev.attest.log.kafka.fetch;

import dev.attest.store.InputPosition;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.MutableRecordBatch;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * The {@code read_committed} rule. A broker returns all batches below the last stable offset, and names each aborted
 * transaction that overlaps them by its producer and first offset. Such a transaction lasts until that producer's next
 * abort marker. Not thread-safe.
 */
final class BatchFilter {
    /** The size of the pieces in which a cursor's queue releases memory. */
    private static final int TARGET_BYTES = 128 << 10;

    private final PriorityQueue<AbortedTransaction> laterAborts =
            new PriorityQueue<>(Comparator.comparingLong(AbortedTransaction::firstOffset));
    private final Set<Long> abortingProducers = new HashSet<>();
    private ByteBuffer output = ByteBuffer.allocate(0);

    /**
     * Passes the committed batches of one partition's response to {@code target}. An incomplete last batch is ignored.
     *
     * @throws RuntimeException if a batch is corrupt, after passing on those before it
     */
    void filterBatches(
            MemoryRecords records,
            List<AbortedTransaction> aborts,
            long fetchOffset,
            Consumer<CommittedBatches> target) {
        laterAborts.clear();
        laterAborts.addAll(aborts);
        abortingProducers.clear();
        output.clear();
        long startOffset = fetchOffset;
        long nextOffset = fetchOffset;
        int leaderEpoch = RecordBatch.NO_PARTITION_LEADER_EPOCH;
        try {
            Iterator<MutableRecordBatch> batches = records.batchIterator();
            if (!batches.hasNext() && records.sizeInBytes() > 0) {
                throw new CorruptRecordException("the response for offset " + fetchOffset + " has no complete batch");
            }
            while (batches.hasNext()) {
                MutableRecordBatch batch = batches.next();
                batch.ensureValid();
                boolean isVisible = !isAborted(batch) && !batch.isControlBatch();
                if (batch.nextOffset() <= nextOffset) {
                    continue;
                }
                if (isVisible) {
                    if (output.position() > 0 && output.position() + batch.sizeInBytes() > TARGET_BYTES) {
                        target.accept(takeOutput(startOffset, new InputPosition(nextOffset, leaderEpoch)));
                        startOffset = nextOffset;
                    }
                    appendBatch(batch.magic() < RecordBatch.MAGIC_VALUE_V2 ? convertLegacyBatch(batch) : batch);
                }
                // A compacted batch keeps its last offset, so this also passes the removed records.
                nextOffset = batch.nextOffset();
                leaderEpoch = batch.partitionLeaderEpoch();
            }
        } finally {
            if (nextOffset > startOffset) {
                target.accept(takeOutput(startOffset, new InputPosition(nextOffset, leaderEpoch)));
            }
            if (output.capacity() > 2 * TARGET_BYTES) {
                output = ByteBuffer.allocate(0);
            }
        }
    }

    /** Must see every batch, in order. */
    private boolean isAborted(RecordBatch batch) {
        while (!laterAborts.isEmpty() && laterAborts.peek().firstOffset() <= batch.lastOffset()) {
            abortingProducers.add(laterAborts.remove().producerId());
        }
        if (abortingProducers.isEmpty() || !abortingProducers.contains(batch.producerId())) {
            return false;
        }
        if (isAbortMarker(batch)) {
            abortingProducers.remove(batch.producerId());
        }
        return batch.isTransactional();
    }

    /** Compaction can leave a control batch empty. */
    private static boolean isAbortMarker(RecordBatch batch) {
        if (!batch.isControlBatch()) {
            return false;
        }
        Iterator<Record> records = batch.iterator();
        return records.hasNext() && ControlRecordType.parse(records.next().key()) == ControlRecordType.ABORT;
    }

    /** Formats 0 and 1 can no longer be written, but an old topic can still hold them. */
    private static RecordBatch convertLegacyBatch(RecordBatch batch) {
        try (MemoryRecordsBuilder builder = MemoryRecords.builder(
                ByteBuffer.allocate(batch.sizeInBytes()),
                Compression.NONE,
                TimestampType.CREATE_TIME,
                batch.baseOffset())) {
            for (Record record : batch) {
                record.ensureValid();
                builder.appendWithOffset(record.offset(), new SimpleRecord(record));
            }
            return builder.build().firstBatch();
        }
    }

    private void appendBatch(RecordBatch batch) {
        if (output.remaining() < batch.sizeInBytes()) {
            int requiredBytes = output.position() + batch.sizeInBytes();
            output = ByteBuffer.allocate(Math.max(requiredBytes, Math.min(2 * requiredBytes, TARGET_BYTES)))
                    .put(output.flip());
        }
        batch.writeTo(output);
    }

    @SuppressWarnings("ByteBufferBackingArray") // This class allocates the buffer.
    private CommittedBatches takeOutput(long startOffset, InputPosition next) {
        byte[] bytes = Arrays.copyOf(output.array(), output.position());
        output.clear();
        return new CommittedBatches(bytes, startOffset, next);
    }
}
