package dev.attest.changelog;

import dev.attest.log.BatchHeader;
import dev.attest.log.Log;
import dev.attest.runtime.Request;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;

/**
 * Finds a transaction that is open in the changelog although its coordinator has completed it. No fence ends it, so no reader
 * would ever pass a barrier.
 */
public final class LostMarkerCheck {
    private final TopicPartition partition;
    private final Request<Optional<BatchHeader>> hangingBatch;

    public LostMarkerCheck(ChangelogAccess changelog) {
        partition = changelog.partition();
        Log log = changelog.log();
        hangingBatch = new Request<>(
                "look for a lost marker in " + partition,
                changelog.scheduling(),
                () -> log.getStableOffset(partition).thenCompose(offset -> findHangingBatch(log, partition, offset)));
    }

    /** Gives the batch at {@code stableOffset} if its transaction is still open after its completion. */
    static CompletableFuture<Optional<BatchHeader>> findHangingBatch(
            Log log, TopicPartition partition, long stableOffset) {
        return log.readBatches(partition, stableOffset).thenCompose(page -> {
            if (page.batches().isEmpty() || page.batches().get(0).kind() != BatchHeader.Kind.TRANSACTIONAL) {
                return CompletableFuture.completedFuture(Optional.empty());
            }
            BatchHeader first = page.batches().get(0);
            return isCompleteWithoutMarker(log, partition, first)
                    .thenCompose(isComplete ->
                            isComplete ? log.getStableOffset(partition) : CompletableFuture.completedFuture(-1L))
                    .thenApply(offset -> offset == stableOffset ? Optional.of(first) : Optional.empty());
        });
    }

    /** A transaction that is open below the log start holds the stable offset there, at a batch that can have its marker. */
    private static CompletableFuture<Boolean> isCompleteWithoutMarker(
            Log log, TopicPartition partition, BatchHeader first) {
        return log.hasWrittenAllMarkers(first.producerId())
                .thenCompose(isComplete -> isComplete
                        ? isMarkerMissing(log, partition, first.producerId(), first.baseOffset())
                        : CompletableFuture.completedFuture(false));
    }

    private static CompletableFuture<Boolean> isMarkerMissing(
            Log log, TopicPartition partition, long producerId, long offset) {
        return log.readBatches(partition, offset).thenCompose(page -> {
            if (page.batches().stream().anyMatch(batch -> batch.isMarker() && batch.producerId() == producerId)) {
                return CompletableFuture.completedFuture(false);
            }
            return page.batches().isEmpty()
                    ? CompletableFuture.completedFuture(true)
                    : isMarkerMissing(log, partition, producerId, page.nextOffset());
        });
    }

    /** Returns whether the check has passed, or throws {@link LogDamageException}. */
    public boolean poll() {
        if (!hangingBatch.poll()) {
            return false;
        }
        long offset = hangingBatch.getResult().map(BatchHeader::baseOffset).orElse(-1L);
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
