package dev.attest.log.kafka.fetch;

import dev.attest.log.ReusedArrays;
import dev.attest.store.InputPosition;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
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
import org.apache.kafka.common.record.internal.AbstractLegacyRecordBatch;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/**
 * The {@code read_committed} rule. A broker returns all batches below the last stable offset, and names each aborted
 * transaction that overlaps them by its producer and first offset. Such a transaction lasts until that producer's next
 * abort marker. Not thread-safe.
 */
final class BatchFilter {
    /** The size of the pieces in which a cursor's queue releases memory. */
    private static final int TARGET_BYTES = 128 << 10;

    private static final int MAX_LEGACY_CONTENT_BYTES = 16 << 20;

    private final PriorityQueue<AbortedTransaction> laterAborts =
            new PriorityQueue<>(Comparator.comparingLong(AbortedTransaction::firstOffset));
    private final Set<Long> abortingProducers = new HashSet<>();

    /**
     * Passes the committed batches of one partition's response to {@code target}. An incomplete last batch is ignored.
     *
     * @throws RuntimeException if a batch is corrupt, after passing on those before it
     */
    @SuppressWarnings("ByteBufferBackingArray") // Responses are on the heap.
    void filterBatches(
            MemoryRecords records,
            List<AbortedTransaction> aborts,
            long fetchOffset,
            Consumer<CommittedBatches> target) {
        laterAborts.clear();
        laterAborts.addAll(aborts);
        abortingProducers.clear();
        ByteBuffer buffer = records.buffer();
        BatchView batch = new BatchView(
                buffer.array(), buffer.arrayOffset() + buffer.position(), buffer.arrayOffset() + buffer.limit());
        if (!batch.advance()) {
            if (buffer.hasRemaining()) {
                throw new CorruptRecordException("the response for offset " + fetchOffset + " has no complete batch");
            }
            return;
        }
        Splitter splitter = new Splitter(batch, fetchOffset, target);
        try {
            do {
                splitter.addBatch();
            } while (batch.advance());
        } finally {
            splitter.emitPiece();
        }
    }

    /** Copies ranges of a response that have no aborted batch. */
    private final class Splitter {
        private final BatchView batch;
        private final Consumer<CommittedBatches> target;
        private long startOffset;
        private long nextOffset;
        private int leaderEpoch = RecordBatch.NO_PARTITION_LEADER_EPOCH;
        private int pieceStart;
        private int pieceEnd;

        Splitter(BatchView batch, long fetchOffset, Consumer<CommittedBatches> target) {
            this.batch = batch;
            this.target = target;
            startOffset = fetchOffset;
            nextOffset = fetchOffset;
        }

        void addBatch() {
            if (!batch.hasCurrentFormat()) {
                addLegacyBatch(batch.toRecordBatch());
                return;
            }
            batch.verifyChecksum();
            boolean isAborted =
                    !(laterAborts.isEmpty() && abortingProducers.isEmpty()) && isAborted(batch.toRecordBatch());
            long offsetAfterBatch = batch.getNextOffset();
            boolean isDropped = isAborted || offsetAfterBatch <= nextOffset;
            boolean isVisible = !isDropped && !batch.isControlBatch();
            if (pieceEnd > pieceStart && (isDropped || (isVisible && batch.getEnd() - pieceStart > TARGET_BYTES))) {
                emitPiece();
            }
            if (isVisible) {
                pieceStart = pieceEnd > pieceStart ? pieceStart : batch.getStart();
                pieceEnd = batch.getEnd();
            }
            if (offsetAfterBatch > nextOffset) {
                nextOffset = offsetAfterBatch;
                leaderEpoch = batch.getLeaderEpoch();
            }
        }

        /** Formats 0 and 1 can no longer be written, but an old topic can still hold them. They have no transactions. */
        private void addLegacyBatch(RecordBatch legacy) {
            legacy.ensureValid();
            emitPiece();
            if (legacy.nextOffset() > nextOffset) {
                byte[] converted = convertLegacyBatch(legacy);
                nextOffset = legacy.nextOffset();
                leaderEpoch = legacy.partitionLeaderEpoch();
                emitBytes(converted, converted.length);
            }
        }

        void emitPiece() {
            if (nextOffset > startOffset) {
                emitBytes(ReusedArrays.copyRange(batch.getArray(), pieceStart, pieceEnd), pieceEnd - pieceStart);
            }
        }

        private void emitBytes(byte[] bytes, int length) {
            target.accept(new CommittedBatches(bytes, length, startOffset, new InputPosition(nextOffset, leaderEpoch)));
            startOffset = nextOffset;
            pieceStart = pieceEnd;
        }
    }

    /** Must see every batch, in order, while an aborted transaction is open or still to come. */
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

    /** Kafka's classes decompress a whole legacy batch at once. */
    private static boolean isTooLarge(RecordBatch legacy) {
        ByteBuffer payload = ((AbstractLegacyRecordBatch) legacy).value();
        try (InputStream content = Compression.of(legacy.compressionType())
                .build()
                .wrapForInput(payload, legacy.magic(), BufferSupplier.NO_CACHING)) {
            return content.readNBytes(MAX_LEGACY_CONTENT_BYTES + 1).length > MAX_LEGACY_CONTENT_BYTES;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static byte[] convertLegacyBatch(RecordBatch batch) {
        if (batch.isCompressed() && isTooLarge(batch)) {
            // A header that counts a record and has none becomes a placeholder.
            ByteBuffer header = ByteBuffer.allocate(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
            DefaultRecordBatch.writeEmptyHeader(
                    header,
                    RecordBatch.MAGIC_VALUE_V2,
                    RecordBatch.NO_PRODUCER_ID,
                    RecordBatch.NO_PRODUCER_EPOCH,
                    RecordBatch.NO_SEQUENCE,
                    batch.lastOffset(),
                    batch.lastOffset(),
                    RecordBatch.NO_PARTITION_LEADER_EPOCH,
                    TimestampType.CREATE_TIME,
                    RecordBatch.NO_TIMESTAMP,
                    /* isTransactional= */ false,
                    /* isControlRecord= */ false);
            return Utils.toArray(
                    header.putInt(DefaultRecordBatch.RECORDS_COUNT_OFFSET, 1).clear());
        }

        try (MemoryRecordsBuilder builder = MemoryRecords.builder(
                ByteBuffer.allocate(batch.sizeInBytes()),
                batch.isCompressed() ? Compression.lz4().build() : Compression.NONE,
                TimestampType.CREATE_TIME,
                batch.baseOffset())) {
            for (Record record : batch) {
                record.ensureValid();
                builder.appendWithOffset(record.offset(), new SimpleRecord(record));
            }
            return Utils.toArray(builder.build().buffer());
        }
    }
}
