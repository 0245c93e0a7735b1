package dev.attest.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.attest.log.Log;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;

/** Finds a record of a managed input that {@linkplain ResultFormat#parseTakeoverOffsets makes its task write results}. */
record TakeoverSearch(Log log, ResultFormat format) {
    /** Gives one of {@code partitions} that has such a record. It reads one partition at a time. */
    CompletableFuture<Optional<TopicPartition>> findTakeover(List<TopicPartition> partitions) {
        CompletableFuture<Optional<TopicPartition>> search = completedFuture(Optional.empty());
        for (TopicPartition partition : partitions) {
            var offsets = log.getOffsets(partition);
            search = search.thenCompose(found -> found.isPresent()
                    ? completedFuture(found)
                    : offsets.thenCompose(range -> searchRange(partition, range.start(), range.end())));
        }
        return search;
    }

    private CompletableFuture<Optional<TopicPartition>> searchRange(TopicPartition partition, long start, long end) {
        if (start >= end) {
            return completedFuture(Optional.empty());
        }
        return log.readBatches(partition, start)
                .thenCompose(page -> page.batches().stream()
                                .filter(batch -> !batch.isMarker())
                                .flatMap(batch -> page.decodeRecords(batch).stream())
                                .anyMatch(record -> record.value() != null
                                        && !format.parseTakeoverOffsets(record.value(), partition.partition())
                                                .isEmpty())
                        ? completedFuture(Optional.of(partition))
                        : searchRange(partition, page.nextOffset(), Math.min(end, page.highWatermark())));
    }
}
