package dev.attest.changelog;

import dev.attest.log.BatchHeader;
import dev.attest.log.BatchPage;
import dev.attest.log.OutputIndex;
import dev.attest.log.TransactionId;
import dev.attest.runtime.Request;
import java.util.HashSet;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Locates a fenced transaction without an {@link OutputIndex}, as releases before 0.3.0 write them, in an output partition
 * to which only one task writes. It reads backwards until the task's previous committed transaction.
 */
final class UnindexedRangeSearch {
    private static final int SPAN_FACTOR = 8;
    /** Bounds the cost of other producers' records. */
    private static final long MAX_SPAN = 1 << 18;

    private final ChangelogAccess changelog;
    private final TopicPartition output;
    private final TransactionId transaction;
    private final Request<Long> highWatermark;
    private final Set<TransactionId> otherTransactions = new HashSet<>();

    private @Nullable BatchScan scan;
    private long span = SPAN_FACTOR;
    private long firstOffset = Long.MAX_VALUE;
    private int recordCount;
    private boolean hasFirstBatch;
    private boolean hasOtherCommit;

    UnindexedRangeSearch(ChangelogAccess changelog, String topic, TransactionId transaction) {
        this.changelog = changelog;
        this.transaction = transaction;
        output = new TopicPartition(topic, changelog.partition().partition());
        highWatermark = new Request<>(
                "find the end of " + output,
                changelog.scheduling(),
                () -> changelog.log().getHighWatermark(output));
    }

    /** Advances the search, and returns whether it has ended. */
    boolean poll() {
        while (highWatermark.poll()) {
            long endOffset = highWatermark.getResult();
            if (scan == null) {
                scan = new BatchScan(changelog.log(), output, Math.max(0, endOffset - span), changelog.scheduling());
            }
            if (scan.getPosition() < endOffset) {
                BatchPage page = scan.pollPage();
                if (page == null) {
                    return false;
                }
                page.batches().forEach(this::readBatch);
            } else if (hasFirstBatch
                    || span >= Math.min(endOffset, MAX_SPAN + 2L * recordCount)
                    || (recordCount == 0 && hasOtherCommit)) {
                return true;
            } else {
                span *= SPAN_FACTOR;
                scan = null;
            }
        }
        return false;
    }

    private void readBatch(BatchHeader batch) {
        if (batch.kind() == BatchHeader.Kind.TRANSACTIONAL
                && batch.getTransactionId().equals(transaction)) {
            firstOffset = Math.min(firstOffset, batch.baseOffset());
            recordCount =
                    Math.max(recordCount, batch.baseSequence() + (int) (batch.lastOffset() - batch.baseOffset()) + 1);
            hasFirstBatch |= batch.baseSequence() == 0;
        } else if (batch.kind() == BatchHeader.Kind.TRANSACTIONAL) {
            otherTransactions.add(batch.getTransactionId());
        } else if (batch.kind() == BatchHeader.Kind.COMMIT) {
            // A marker alone can be that of an empty transaction.
            hasOtherCommit |=
                    otherTransactions.contains(new TransactionId(batch.producerId(), batch.producerEpoch() - 1));
        }
    }

    /** Returns null if the partition has no record of the transaction, after {@link #poll} has returned true. */
    OutputIndex.@Nullable Range getRange() {
        return recordCount == 0 ? null : new OutputIndex.Range(output, firstOffset, 0, recordCount);
    }

    String describePosition() {
        return scan == null ? "the end of " + output : scan.describePosition();
    }
}
