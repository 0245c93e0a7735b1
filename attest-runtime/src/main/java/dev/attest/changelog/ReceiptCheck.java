package dev.attest.changelog;

import dev.attest.log.BatchHeader;
import dev.attest.log.BatchPage;
import dev.attest.log.WriteReceipt;
import dev.attest.runtime.Request;
import org.jspecify.annotations.Nullable;

/** Finds whether a changelog still has one record of a {@link WriteReceipt}. */
final class ReceiptCheck {
    private final WriteReceipt.Append append;
    private final BatchScan batches;
    private final Request<Long> endOffset;
    private boolean hasEnded;
    private boolean isLost;

    ReceiptCheck(ChangelogAccess changelog, WriteReceipt.Append append) {
        this.append = append;
        batches = new BatchScan(changelog.log(), changelog.partition(), append.offset(), changelog.scheduling());
        endOffset = new Request<>(
                "find the end of " + changelog.partition(),
                changelog.scheduling(),
                () -> changelog.log().getHighWatermark(changelog.partition()));
    }

    /** Advances the check, and returns whether it has ended. A record below the log start is not lost. */
    boolean poll() {
        if (!hasEnded && endOffset.poll()) {
            BatchPage page = batches.pollPage();
            isLost = append.offset() >= endOffset.getResult()
                    || (page != null && page.batches().stream().anyMatch(this::replacesRecord));
            hasEnded = isLost || page != null;
        }
        return hasEnded;
    }

    private boolean replacesRecord(BatchHeader batch) {
        return batch.baseOffset() <= append.offset()
                && (batch.isMarker() || !batch.getTransactionId().equals(append.transaction()));
    }

    /** Describes the lost record, or returns null, after {@link #poll} has returned true. */
    @Nullable
    String describeLoss() {
        return isLost ? "the record of " + append.transaction() + " at offset " + append.offset() : null;
    }
}
