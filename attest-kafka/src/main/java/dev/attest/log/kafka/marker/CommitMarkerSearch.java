package dev.attest.log.kafka.marker;

import dev.attest.log.BatchHeader;
import dev.attest.log.OffsetRange;
import dev.attest.log.fence.TransactionCoordinator.Description;
import dev.attest.log.kafka.fetch.BatchLookup;
import dev.attest.log.kafka.protocol.OffsetLookup;
import dev.attest.log.kafka.protocol.OpenTransactionLookup;
import dev.attest.log.kafka.protocol.RequestLoop;
import dev.attest.log.kafka.protocol.Route;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks for a commit marker of a transaction that its coordinator describes as open. Such a marker proves that the session has
 * written all records and requested the commit. It has the next producer epoch; the previous transaction's has the same one.
 */
public final class CommitMarkerSearch {
    private static final Logger LOG = LoggerFactory.getLogger(CommitMarkerSearch.class);

    /** A fence waits this long for a partition without a leader. */
    private static final RequestLoop.Policy POLICY =
            new RequestLoop.Policy(/* connectionIndex= */ 0, /* timeoutMs= */ 300, /* isRepeatable= */ true);

    private static final long SEARCH_TIMEOUT_MS = 2_000;
    private static final long FIRST_WINDOW_OFFSETS = 16;

    private final CompletableFuture<Boolean> result = new CompletableFuture<>();
    private final RequestLoop loop;
    private final Description session;

    private CommitMarkerSearch(RequestLoop loop, Description session) {
        this.loop = loop;
        this.session = session;
    }

    /** Gives whether a marker was found. It never fails, because the next owner repairs a transaction that is torn. */
    public static CompletableFuture<Boolean> findMarker(RequestLoop loop, Description session) {
        CommitMarkerSearch search = new CommitMarkerSearch(loop, session);
        var unused = CompletableFuture.allOf(session.partitions().stream()
                        .map(search::searchPartition)
                        .toArray(CompletableFuture<?>[]::new))
                .handle((done, failure) -> search.result.complete(false));
        return search.result.completeOnTimeout(false, SEARCH_TIMEOUT_MS, TimeUnit.MILLISECONDS);
    }

    private CompletableFuture<Void> searchPartition(TopicPartition partition) {
        return loop.call(new Route.Leader(partition), POLICY, OpenTransactionLookup.ALL_PRODUCERS, partition)
                .thenCompose(producers ->
                        producers.stream().anyMatch(state -> hasNextEpoch(state.producerId(), state.producerEpoch()))
                                ? searchLog(partition)
                                : CompletableFuture.completedFuture(null));
    }

    private CompletableFuture<Void> searchLog(TopicPartition partition) {
        return OffsetLookup.LOG_START
                .getOffset(loop, partition)
                .thenCombine(OffsetLookup.HIGH_WATERMARK.getOffset(loop, partition), OffsetRange::new)
                .thenCompose(range -> searchBackwards(partition, range, FIRST_WINDOW_OFFSETS));
    }

    private CompletableFuture<Void> searchBackwards(TopicPartition partition, OffsetRange range, long windowOffsets) {
        long start = Math.max(range.start(), range.end() - windowOffsets);
        return searchWindow(partition, start, range.end())
                .thenCompose(hasEnded -> hasEnded || start == range.start()
                        ? CompletableFuture.completedFuture(null)
                        : searchBackwards(partition, new OffsetRange(range.start(), start), 2 * windowOffsets));
    }

    /** Gives whether the search of {@code partition} has ended. */
    private CompletableFuture<Boolean> searchWindow(TopicPartition partition, long offset, long endOffset) {
        if (result.isDone() || offset >= endOffset) {
            return CompletableFuture.completedFuture(result.isDone());
        }
        return BatchLookup.readBatches(loop, new BatchLookup.Query(partition, offset))
                .thenCompose(page -> {
                    for (BatchHeader batch : page.batches()) {
                        if (batch.isMarker() && hasNextEpoch(batch.producerId(), batch.producerEpoch())) {
                            if (batch.kind() == BatchHeader.Kind.COMMIT && result.complete(true)) {
                                LOG.info(
                                        "Completing the commit of producer ID {} at epoch {}, which has a marker in {}",
                                        session.producerId(),
                                        session.epoch(),
                                        partition);
                            }
                            return CompletableFuture.completedFuture(true);
                        }
                    }
                    return searchWindow(partition, page.nextOffset(), endOffset);
                });
    }

    private boolean hasNextEpoch(long producerId, int producerEpoch) {
        return producerId == session.producerId() && producerEpoch == session.epoch() + 1;
    }
}
