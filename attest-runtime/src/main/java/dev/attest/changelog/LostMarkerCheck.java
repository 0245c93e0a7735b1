package dev.attest.changelog;

import dev.attest.log.BatchHeader;
import dev.attest.log.BatchPage;
import dev.attest.log.Log;
import dev.attest.runtime.Request;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;

/**
 * Finds a transaction that is open in the changelog although its coordinator has completed it. No fence ends it, so no reader
 * would ever pass a barrier.
 */
public final class LostMarkerCheck {
    private final TopicPartition partition;
    private final Log log;
    private final Request<Long> startOffset;

    public LostMarkerCheck(ChangelogAccess changelog) {
        partition = changelog.partition();
        log = changelog.log();
        startOffset = new Request<>(
                "look for a lost marker in " + partition,
                changelog.scheduling(),
                () -> log.getStableOffset(partition).thenCompose(this::findHangingTransaction));
    }

    /** Gives {@code stableOffset} if its transaction is still open after its completion, and otherwise -1. */
    private CompletableFuture<Long> findHangingTransaction(long stableOffset) {
        return log.readBatches(partition, stableOffset)
                .thenCompose(page ->
                        page.batches().isEmpty() || page.batches().get(0).kind() != BatchHeader.Kind.TRANSACTIONAL
                                ? CompletableFuture.completedFuture(false)
                                : isCompleteWithoutMarker(page))
                .thenCompose(isComplete ->
                        isComplete ? log.getStableOffset(partition) : CompletableFuture.completedFuture(-1L))
                .thenApply(offset -> offset == stableOffset ? stableOffset : -1L);
    }

    /** A transaction that is open below the log start holds the stable offset there, at a batch that can have its marker. */
    private CompletableFuture<Boolean> isCompleteWithoutMarker(BatchPage page) {
        BatchHeader first = page.batches().get(0);
        return log.hasWrittenAllMarkers(first.producerId())
                .thenCompose(isComplete -> isComplete
                        ? isMarkerMissing(first.producerId(), first.baseOffset())
                        : CompletableFuture.completedFuture(false));
    }

    private CompletableFuture<Boolean> isMarkerMissing(long producerId, long offset) {
        return log.readBatches(partition, offset).thenCompose(page -> {
            if (page.batches().stream().anyMatch(batch -> batch.isMarker() && batch.producerId() == producerId)) {
                return CompletableFuture.completedFuture(false);
            }
            return page.batches().isEmpty()
                    ? CompletableFuture.completedFuture(true)
                    : isMarkerMissing(producerId, page.nextOffset());
        });
    }

    /** Returns whether the check has passed, or throws {@link LogDamageException}. */
    public boolean poll() {
        if (!startOffset.poll()) {
            return false;
        }
        long offset = startOffset.getResult();
        if (offset >= 0) {
            throw new LogDamageException(
                    partition + " has lost the marker of the transaction at offset " + offset
                            + ", which its coordinator has completed. End it with 'kafka-transactions abort --topic "
                            + partition.topic()
                            + " --partition " + partition.partition() + " --start-offset " + offset
                            + "', run 'attest recover complete-transaction', then 'set-aside' on each disk, and then resume the task");
        }
        return true;
    }
}
