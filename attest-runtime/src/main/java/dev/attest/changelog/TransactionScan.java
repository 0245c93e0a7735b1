package dev.attest.changelog;

import dev.attest.log.BatchHeader;
import dev.attest.log.BatchPage;
import dev.attest.log.OutputIndex;
import dev.attest.log.PackedRecords;
import dev.attest.log.TransactionId;
import dev.attest.runtime.Request;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Finds how a fenced transaction has ended in one partition, and collects one task's records of it. */
final class TransactionScan {
    private final TransactionId transaction;
    private final OutputIndex.Range range;
    private final Consumer<ConsumerRecord<byte[], byte[]>> recordListener;
    private final BatchScan batches;
    private final Request<Long> endOffset;
    private final PackedRecords records = new PackedRecords();

    /** Whether the scan has passed a batch of the transaction, and no deleted offsets since. */
    private boolean isAfterBatch;

    private boolean isFinished;
    private boolean hasGap;
    private long recordEndOffset;
    private BatchHeader.@Nullable Kind marker;

    TransactionScan(ChangelogAccess changelog, TransactionId transaction, OutputIndex.Range range) {
        this(changelog, transaction, range, record -> {});
    }

    /** {@code recordListener} receives each record of the transaction, also those outside {@code range}. */
    TransactionScan(
            ChangelogAccess changelog,
            TransactionId transaction,
            OutputIndex.Range range,
            Consumer<ConsumerRecord<byte[], byte[]>> recordListener) {
        this.recordListener = recordListener;
        this.transaction = transaction;
        this.range = range;
        batches = new BatchScan(changelog.log(), range.partition(), range.searchOffset(), changelog.scheduling());
        // A commit request follows the acknowledgement of every batch, so a later batch cannot be committed anywhere.
        endOffset = new Request<>(
                "find the end of " + range.partition(),
                changelog.scheduling(),
                () -> changelog.log().getHighWatermark(range.partition()));
    }

    /** Advances the scan, and returns whether it has ended. It waits for the marker of a batch that it has found. */
    boolean poll() {
        while (!isFinished && endOffset.poll()) {
            isFinished = !isAfterBatch && batches.getPosition() >= endOffset.getResult();
            BatchPage page = isFinished ? null : batches.pollPage();
            if (page == null) {
                break;
            }
            isAfterBatch &= !page.batches().isEmpty();
            for (BatchHeader batch : page.batches()) {
                if (!isFinished && batch.producerId() == transaction.producerId()) {
                    readBatch(batch, page);
                }
            }
        }
        return isFinished;
    }

    private void readBatch(BatchHeader batch, BatchPage page) {
        int epochDistance = batch.producerEpoch() - transaction.producerEpoch();
        // The previous transaction's marker has this one's epoch, and a leader accepts it only before this one's
        // batches.
        if (batch.isMarker() && (isAfterBatch || epochDistance == 1)) {
            marker = batch.kind();
            isFinished = true;
        } else if (epochDistance > 0) {
            isFinished = true;
        } else if (epochDistance == 0 && batch.kind() == BatchHeader.Kind.TRANSACTIONAL) {
            isAfterBatch = true;
            for (ConsumerRecord<byte[], byte[]> record : page.decodeRecords(batch)) {
                recordListener.accept(record);
                recordEndOffset = record.offset() + 1;
                long index = batch.baseSequence() + record.offset() - batch.baseOffset() - range.firstSequence();
                if (index >= 0 && index < range.recordCount()) {
                    hasGap |= index != records.size();
                    records.addRecord(
                            record.topic(),
                            record.partition(),
                            record.timestamp(),
                            record.key(),
                            record.value(),
                            record.headers().toArray());
                }
            }
        }
    }

    boolean hasMarker(BatchHeader.Kind kind) {
        return marker == kind;
    }

    /** Returns whether the marker is certain to be the first one, which decides the records. */
    boolean isCertain() {
        return isAfterBatch && (hasMarker(BatchHeader.Kind.COMMIT) || hasMarker(BatchHeader.Kind.ABORT));
    }

    /** Returns whether a record is missing before the last one found. */
    boolean hasGap() {
        return hasGap;
    }

    /** Returns the offset after the transaction's last record that the partition holds, or 0. */
    long getRecordEndOffset() {
        return recordEndOffset;
    }

    PackedRecords getRecords() {
        return records;
    }

    String describePosition() {
        return batches.describePosition();
    }
}
