package dev.attest.audit;

import dev.attest.log.BatchHeader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one partition holds of one transaction.
 *
 * @param marker the first one, which decides {@code batches}
 * @param gapEndOffset the end of the last deleted or compacted offsets that the search has passed, or -1
 */
record Trace(List<BatchHeader> batches, @Nullable BatchHeader marker, long gapEndOffset) {
    boolean isCommitted() {
        return marker != null && marker.kind() == BatchHeader.Kind.COMMIT;
    }

    boolean isAborted() {
        return marker != null && marker.kind() == BatchHeader.Kind.ABORT;
    }

    boolean isOpen() {
        return marker == null && !batches.isEmpty();
    }

    /** Returns the offset after the last record, or 0. */
    long getRecordEndOffset() {
        return batches.isEmpty() ? 0 : batches.get(batches.size() - 1).lastOffset() + 1;
    }

    /** Returns the sequence number after the last record of {@code batch}. */
    static long getEndSequence(BatchHeader batch) {
        return batch.baseSequence() + batch.lastOffset() - batch.baseOffset() + 1;
    }

    /** Returns whether the partition has all {@code recordCount} sequence numbers from {@code firstSequence} on. */
    boolean hasRecords(long firstSequence, long recordCount) {
        long presentCount = 0;
        for (BatchHeader batch : batches) {
            presentCount += Math.max(
                    0,
                    Math.min(getEndSequence(batch), firstSequence + recordCount)
                            - Math.max(batch.baseSequence(), firstSequence));
        }
        return presentCount >= recordCount;
    }
}
