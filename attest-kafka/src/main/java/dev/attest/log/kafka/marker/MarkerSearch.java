package dev.attest.log.kafka.marker;

import dev.attest.log.kafka.protocol.BatchLookup;
import dev.attest.log.kafka.protocol.RequestLoop;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;

/** Looks for a producer's next marker. A marker that it finds is replicated. */
final class MarkerSearch {
    record Query(TopicPartition partition, long producerId, long offset) {}

    static final long FOUND = Long.MAX_VALUE;

    private MarkerSearch() {}

    /** Gives {@link #FOUND}, or the offset at which the search continues. */
    static CompletableFuture<Long> findMarker(RequestLoop loop, Query query) {
        return BatchLookup.readBatches(loop, new BatchLookup.Query(query.partition(), query.offset()))
                .thenApply(page -> page.batches().stream()
                                .anyMatch(batch -> batch.isMarker() && batch.producerId() == query.producerId())
                        ? FOUND
                        : page.nextOffset());
    }
}
