package dev.attest.log.kafka.marker;

import dev.attest.log.kafka.protocol.OffsetLookup;
import dev.attest.log.kafka.protocol.RequestLoop;
import dev.attest.log.kafka.protocol.TransactionalProducer.WrittenRange;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.jspecify.annotations.Nullable;

/**
 * One session's waits for the replication of its markers. The last stable offset shows it cheaply, unless another
 * producer's open transaction holds that offset back. The marker itself is then read.
 */
public final class MarkerWait {
    private static final long MAX_POLL_INTERVAL_MS = 100;

    /** Sessions that share a partition hold its last stable offset briefly all the time, which is not worth a fetch. */
    private static final long SEARCH_DELAY_MS = 50;

    private final RequestLoop loop;
    private Set<TopicPartition> searchedPartitions = Set.of();
    private volatile @Nullable String waitReason;
    private long deadlineNanos;

    MarkerWait(RequestLoop loop) {
        this.loop = loop;
    }

    /** Returns what {@link #waitForMarkers} waits for, or null. Thread-safe. */
    public @Nullable String getWaitReason() {
        return waitReason;
    }

    /** Blocks until each of {@code ranges} is followed by a replicated marker, or throws after {@code timeoutMs}. */
    public void waitForMarkers(long producerId, Map<TopicPartition, WrittenRange> ranges, long timeoutMs)
            throws ExecutionException, InterruptedException {
        long startNanos = System.nanoTime();
        deadlineNanos = startNanos + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
        waitReason = "waiting for the markers of the previous transaction";
        Set<TopicPartition> previouslySearched = searchedPartitions;
        searchedPartitions = new HashSet<>();
        Map<TopicPartition, Long> searchOffsets = new HashMap<>();
        ranges.forEach((partition, range) -> searchOffsets.put(partition, range.lastOffset() + 1));
        for (long delayMs = 0; !searchOffsets.isEmpty(); delayMs = Math.min(2 * delayMs + 1, MAX_POLL_INTERVAL_MS)) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new TimeoutException("delivery.timeout.ms (" + timeoutMs + ") elapsed while " + waitReason);
            }
            Thread.sleep(delayMs);
            boolean isLate = System.nanoTime() - startNanos > TimeUnit.MILLISECONDS.toNanos(SEARCH_DELAY_MS);
            Map<TopicPartition, Future<Long>> stableOffsets = new HashMap<>();
            searchOffsets
                    .keySet()
                    .forEach(partition ->
                            stableOffsets.put(partition, OffsetLookup.LAST_STABLE.getOffset(loop, partition)));
            Map<TopicPartition, Future<Long>> searches = new HashMap<>();
            for (Map.Entry<TopicPartition, Future<Long>> lookup : stableOffsets.entrySet()) {
                TopicPartition partition = lookup.getKey();
                long firstOffset = Objects.requireNonNull(ranges.get(partition)).firstOffset();
                long stableOffset = waitForOffset(partition, lookup.getValue(), firstOffset);
                if (stableOffset > firstOffset) {
                    searchOffsets.remove(partition);
                } else if (stableOffset < firstOffset && (isLate || previouslySearched.contains(partition))) {
                    searches.put(
                            partition,
                            MarkerSearch.findMarker(
                                    loop,
                                    new MarkerSearch.Query(
                                            partition,
                                            producerId,
                                            Objects.requireNonNull(searchOffsets.get(partition)))));
                } else if (isLate) {
                    waitReason = describeWait(partition);
                }
            }
            searchedPartitions.addAll(searches.keySet());
            for (Map.Entry<TopicPartition, Future<Long>> search : searches.entrySet()) {
                searchOffsets.merge(search.getKey(), waitForOffset(search.getKey(), search.getValue(), 0), Math::max);
            }
            searchOffsets.values().removeIf(offset -> offset == MarkerSearch.FOUND);
        }
        waitReason = null;
    }

    /** Returns {@code defaultOffset} after an error with which the last stable offset can still pass the marker. */
    private long waitForOffset(TopicPartition partition, Future<Long> offset, long defaultOffset)
            throws ExecutionException, InterruptedException {
        while (System.nanoTime() - deadlineNanos <= 0) {
            try {
                return offset.get(MAX_POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
            } catch (java.util.concurrent.TimeoutException e) {
                waitReason = describeWait(partition) + ": no answer from its leader";
            } catch (ExecutionException e) {
                if (e.getCause() instanceof TopicAuthorizationException) {
                    waitReason = describeWait(partition)
                            + ": another producer's transaction is open, and reading past it needs the ACL Read";
                } else if (!(e.getCause() instanceof RetriableException
                        || e.getCause() instanceof OffsetOutOfRangeException)) {
                    throw e;
                }
                break;
            }
        }
        return defaultOffset;
    }

    private static String describeWait(TopicPartition partition) {
        return "waiting for the marker of the previous transaction in " + partition;
    }
}
