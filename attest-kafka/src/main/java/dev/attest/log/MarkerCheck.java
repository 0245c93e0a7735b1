package dev.attest.log;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;

/**
 * Reads a transaction's first marker in each of its partitions. After an election of its coordinator, only these markers
 * confirm a commit: an earlier coordinator can have written those of an abort that was then lost.
 */
public final class MarkerCheck {
    private final CompletableFuture<Void> result = new CompletableFuture<>();
    private final BatchSource source;
    private final Supplier<CompletableFuture<?>> retryDelay;
    private final TransactionId transaction;
    private final Set<TopicPartition> pendingPartitions = ConcurrentHashMap.newKeySet();

    /** Starts the check. {@code lastOffsets}, which is not empty, has the offset of the last record in each partition. */
    public MarkerCheck(
            BatchSource source,
            Supplier<CompletableFuture<?>> retryDelay,
            TransactionId transaction,
            Map<TopicPartition, Long> lastOffsets) {
        this.source = source;
        this.retryDelay = retryDelay;
        this.transaction = transaction;
        pendingPartitions.addAll(lastOffsets.keySet());
        lastOffsets.forEach((partition, offset) -> findMarker(partition, offset + 1));
    }

    /** Succeeds if every marker commits, and fails at any other. It has no timeout; completing it ends the fetches. */
    public CompletableFuture<Void> getResult() {
        return result;
    }

    /** Thread-safe. */
    public String describeWait() {
        return "waiting for the transaction's markers in " + pendingPartitions
                + " after an election of its coordinator";
    }

    private void findMarker(TopicPartition partition, long offset) {
        if (result.isDone()) {
            return;
        }
        var unused = source.readBatches(partition, offset).whenComplete((page, failure) -> {
            if (failure != null && !(failure instanceof RetriableException)) {
                fail("has no readable marker in " + partition + ": " + failure);
            } else if (failure != null || page.batches().isEmpty()) {
                var unusedRetry = retryDelay.get().thenRun(() -> findMarker(partition, offset));
            } else {
                page.batches().stream()
                        .filter(batch -> batch.isMarker() && batch.producerId() == transaction.producerId())
                        .findFirst()
                        .ifPresentOrElse(
                                marker -> acceptMarker(partition, marker),
                                () -> findMarker(partition, page.nextOffset()));
            }
        });
    }

    private void acceptMarker(TopicPartition partition, BatchHeader marker) {
        if (marker.kind() != BatchHeader.Kind.COMMIT) {
            fail("is aborted at offset " + marker.baseOffset() + " of " + partition);
        } else if (pendingPartitions.remove(partition) && pendingPartitions.isEmpty()) {
            result.complete(null);
        }
    }

    private void fail(String finding) {
        result.completeExceptionally(new LogException("the transaction of " + transaction + " " + finding, null));
    }
}
