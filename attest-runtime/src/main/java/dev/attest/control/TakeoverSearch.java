package dev.attest.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.attest.log.Log;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Finds a record of a managed input that {@linkplain ResultFormat#parseTakeoverOffsets makes its task write results}. Deleted
 * records count too: they can have had one, and only a task that has processed them deletes them.
 */
record TakeoverSearch(Log log, @Nullable ResultFormat format) {
    /** Describes the finding in one of {@code partitions}. It reads one partition at a time. */
    CompletableFuture<Optional<String>> findTakeover(List<TopicPartition> partitions) {
        CompletableFuture<Optional<String>> search = completedFuture(Optional.empty());
        for (TopicPartition partition : partitions) {
            var offsets = log.getOffsets(partition);
            search = search.thenCompose(found -> found.isPresent()
                    ? completedFuture(found)
                    : offsets.thenCompose(range -> range.start() > 0
                            ? completedFuture(Optional.of(partition + " has deleted records of an earlier run"))
                            : searchRange(partition, 0, range.end())));
        }
        return search;
    }

    private CompletableFuture<Optional<String>> searchRange(TopicPartition partition, long start, long end) {
        ResultFormat resultFormat = format;
        if (resultFormat == null || start >= end) {
            return completedFuture(Optional.empty());
        }
        return log.readBatches(partition, start)
                .thenCompose(page -> page.batches().stream()
                                .filter(batch -> !batch.isMarker())
                                .flatMap(batch -> page.decodeRecords(batch).stream())
                                .anyMatch(record -> record.value() != null
                                        && !resultFormat
                                                .parseTakeoverOffsets(record.value(), partition.partition())
                                                .isEmpty())
                        ? completedFuture(Optional.of(partition + " has the takeover of an earlier run"))
                        : searchRange(partition, page.nextOffset(), Math.min(end, page.highWatermark())));
    }
}
