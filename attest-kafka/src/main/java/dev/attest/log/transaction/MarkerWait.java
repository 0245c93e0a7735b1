package dev.attest.log.transaction;

import dev.attest.log.Futures;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.jspecify.annotations.Nullable;

/**
 * One producer's waits for the replication of its markers. The last stable offset shows it cheaply, unless another
 * producer's open transaction holds that offset back. The marker itself is then read.
 */
final class MarkerWait {
    private static final long MAX_POLL_INTERVAL_MS = 100;

    /** Sessions that share a partition hold its last stable offset briefly all the time, which is not worth a fetch. */
    private static final long SEARCH_DELAY_MS = 50;

    private final ProducerTransport transport;
    private final EventLoop loop;
    private Set<TopicPartition> searchedPartitions = Set.of();
    private volatile @Nullable String waitReason;

    MarkerWait(ProducerTransport transport) {
        this.transport = transport;
        loop = transport.getLoop();
    }

    /** Returns what {@link #waitForMarkers} waits for, or null. Thread-safe. */
    @Nullable
    String getWaitReason() {
        return waitReason;
    }

    /** Completes once each of {@code ranges} is followed by a replicated marker, or fails after {@code timeoutMs}. */
    CompletableFuture<?> waitForMarkers(long producerId, Map<TopicPartition, WrittenRange> ranges, long timeoutMs) {
        waitReason = "waiting for the markers of the previous transaction";
        Search search = new Search(producerId, ranges, timeoutMs, searchedPartitions);
        searchedPartitions = new HashSet<>();
        return search.runRounds(0).thenRun(() -> waitReason = null);
    }

    private static String describeWait(TopicPartition partition) {
        return "waiting for the marker of the previous transaction in " + partition;
    }

    private final class Search {
        private final long producerId;
        private final Map<TopicPartition, WrittenRange> ranges;
        private final long timeoutMs;
        private final Set<TopicPartition> previouslySearched;
        private final long startMs = loop.getNowMs();

        /** Where to continue in each partition whose marker is not found yet. */
        private final Map<TopicPartition, Long> searchOffsets = new HashMap<>();

        Search(
                long producerId,
                Map<TopicPartition, WrittenRange> ranges,
                long timeoutMs,
                Set<TopicPartition> previouslySearched) {
            this.producerId = producerId;
            this.ranges = ranges;
            this.timeoutMs = timeoutMs;
            this.previouslySearched = previouslySearched;
            ranges.forEach((partition, range) -> searchOffsets.put(partition, range.lastOffset() + 1));
        }

        CompletableFuture<Void> runRounds(long delayMs) {
            if (searchOffsets.isEmpty()) {
                return CompletableFuture.completedFuture(null);
            } else if (getElapsedMs() > timeoutMs) {
                throw new TimeoutException("delivery.timeout.ms (" + timeoutMs + ") elapsed while " + waitReason);
            }
            return loop.startTimer(delayMs)
                    .thenCompose(unused -> CompletableFuture.allOf(List.copyOf(searchOffsets.keySet()).stream()
                            .map(this::checkPartition)
                            .toArray(CompletableFuture<?>[]::new)))
                    .thenCompose(unused -> runRounds(Math.min(2 * delayMs + 1, MAX_POLL_INTERVAL_MS)));
        }

        private CompletableFuture<Void> checkPartition(TopicPartition partition) {
            boolean isLate = getElapsedMs() > SEARCH_DELAY_MS;
            long firstOffset = Objects.requireNonNull(ranges.get(partition)).firstOffset();
            return waitForResponse(partition, transport.fetchStableOffset(partition))
                    .thenCompose(response -> {
                        long stableOffset = response.orElse(firstOffset);
                        if (stableOffset > firstOffset) {
                            searchOffsets.remove(partition);
                        } else if (stableOffset < firstOffset && (isLate || previouslySearched.contains(partition))) {
                            return findMarker(partition);
                        } else if (isLate) {
                            waitReason = describeWait(partition);
                        }
                        return CompletableFuture.completedFuture(null);
                    });
        }

        /** A marker that a fetch returns is replicated. */
        private CompletableFuture<Void> findMarker(TopicPartition partition) {
            searchedPartitions.add(partition);
            return waitForResponse(
                            partition,
                            transport.fetchBatches(partition, Objects.requireNonNull(searchOffsets.get(partition))))
                    .thenAccept(response -> response.ifPresent(page -> {
                        if (page.batches().stream()
                                .anyMatch(batch -> batch.isMarker() && batch.producerId() == producerId)) {
                            searchOffsets.remove(partition);
                        } else {
                            searchOffsets.merge(partition, page.nextOffset(), Math::max);
                        }
                    }));
        }

        /** Is empty after the timeout, and after an error with which the last stable offset can still pass the marker. */
        private <T> CompletableFuture<Optional<T>> waitForResponse(
                TopicPartition partition, CompletableFuture<T> request) {
            return loop.waitUntilDone(request, MAX_POLL_INTERVAL_MS).thenCompose(unused -> {
                if (request.isDone()) {
                    return request.thenApply(Optional::of).exceptionally(failure -> ignoreFailure(partition, failure));
                }
                waitReason = describeWait(partition) + ": no answer from its leader";
                return getElapsedMs() > timeoutMs
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : waitForResponse(partition, request);
            });
        }

        private <T> Optional<T> ignoreFailure(TopicPartition partition, Throwable failure) {
            Throwable cause = Futures.unwrapCause(failure);
            if (cause instanceof TopicAuthorizationException) {
                waitReason = describeWait(partition)
                        + ": another producer's transaction is open, and reading past it needs the ACL Read";
            } else if (!(cause instanceof RetriableException || cause instanceof OffsetOutOfRangeException)) {
                throw new CompletionException(cause);
            }
            return Optional.empty();
        }

        private long getElapsedMs() {
            return loop.getNowMs() - startMs;
        }
    }
}
