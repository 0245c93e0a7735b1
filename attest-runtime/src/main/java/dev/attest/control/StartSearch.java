package dev.attest.control;

import dev.attest.api.StartPosition;
import dev.attest.log.Log;
import dev.attest.log.OffsetRange;
import java.time.Instant;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Resolves a {@link StartPosition} in one partition ({@code journal/start-positions.md}). */
final class StartSearch {
    /** A record with a timestamp this far ahead of the brokers' clock does not advance stream time. */
    private static final long MAX_LEAD_MS = 3_600_000;

    /** Windowed sets compare whole seconds. */
    private static final long RESOLUTION_MS = 1_000;

    /** March 1973. Beside later timestamps, an earlier one is absent, in seconds, or from a clock that was reset. */
    private static final long MIN_PLAUSIBLE_TIMESTAMP_MS = 100_000_000_000L;

    private static final long SAMPLE_OFFSET_COUNT = 1_000;

    private record FoundRecord(long offset, long timestampMs) {}

    /**
     * @param lookback ends at the start
     * @param firstOffset where the lookback's extension begins
     * @param refusal why the worker must not use the offsets, or null
     */
    record Outcome(
            OffsetRange lookback,
            long firstOffset,
            @Nullable String refusal) {
        Outcome(OffsetRange lookback, @Nullable String refusal) {
            this(lookback, lookback.start(), refusal);
        }
    }

    private final Log log;
    private final CommittedScans scans;
    private final TopicPartition partition;
    private final StartPosition position;
    private final long brokerTimeMs;

    StartSearch(Log log, CommittedScans scans, TopicPartition partition, StartPosition position, long brokerTimeMs) {
        this.log = log;
        this.scans = scans;
        this.partition = partition;
        this.position = position;
        this.brokerTimeMs = brokerTimeMs;
    }

    /** The end is read first, so that it precedes every record that the search for the timestamp does not find. */
    CompletableFuture<Outcome> findOffsets() {
        return position.kind() == StartPosition.Kind.END
                ? log.getStableOffset(partition).thenCompose(end -> addLookbackToEnd(end, brokerTimeMs))
                : log.getHighWatermark(partition).thenCompose(end -> findTimestamp(position.timestamp(), end));
    }

    private CompletableFuture<Outcome> findTimestamp(Instant timestamp, long endOffset) {
        if (timestamp.isAfter(Instant.ofEpochMilli(brokerTimeMs))) {
            return createRefusal("the timestamp " + timestamp + " is ahead of the brokers' clock, "
                    + Instant.ofEpochMilli(brokerTimeMs));
        }
        long timeMs = timestamp.toEpochMilli();
        return findFirstRecord(timeMs, endOffset).thenCompose(first -> {
            if (first.offset == endOffset) {
                return addLookbackToEnd(endOffset, timeMs);
            }
            return first.timestampMs >= brokerTimeMs + MAX_LEAD_MS
                    ? createRefusal(
                            "the first record of " + partition + " from " + timestamp + " on, at offset "
                                    + first.offset
                                    + ", has a timestamp in the future, so older records can follow it. Start at the end, or at the offsets of a consumer group")
                    : addLookback(first.offset, timeMs);
        });
    }

    /**
     * Returns the first committed record with at least {@code timeMs}, or else the offset {@code endOffset}. Kafka's
     * lookup is only a lower bound, because it also matches aborted records, and markers, which have the broker's time.
     */
    private CompletableFuture<FoundRecord> findFirstRecord(long timeMs, long endOffset) {
        AtomicLong lastTimestampMs = new AtomicLong();
        return findLowerBound(timeMs, endOffset)
                .thenCompose(bound -> scans.findFirst(
                        partition, new OffsetRange(Math.min(bound, endOffset), endOffset), timestampMs -> {
                            lastTimestampMs.set(timestampMs);
                            return timestampMs >= timeMs;
                        }))
                .thenApply(offset -> new FoundRecord(offset.orElse(endOffset), lastTimestampMs.get()));
    }

    /**
     * An empty lookup proves nothing, but any answer for a lower timestamp is a lower bound too. That of the last records keeps
     * the scan short ({@code journal/empty-timestamp-lookup.md}).
     */
    private CompletableFuture<Long> findLowerBound(long timeMs, long endOffset) {
        return log.findOffsetForTime(partition, timeMs)
                .thenCompose(bound -> bound.isPresent()
                        ? CompletableFuture.completedFuture(bound)
                        : sampleTimestamps(endOffset)
                                .thenCompose(sample -> log.findOffsetForTime(
                                        partition, Math.max(0, Math.min(timeMs, sample.getMax())))))
                .thenCompose(bound -> bound.isPresent()
                        ? CompletableFuture.completedFuture(bound.getAsLong())
                        : log.getOffsets(partition).thenApply(OffsetRange::start));
    }

    /** The lookback is event time, so it counts from the last records' timestamps if these are below {@code maxTimeMs}. */
    private CompletableFuture<Outcome> addLookbackToEnd(long endOffset, long maxTimeMs) {
        return position.lookback().isZero()
                ? addLookback(endOffset, maxTimeMs)
                : sampleTimestamps(endOffset)
                        .thenCompose(sample ->
                                addLookback(endOffset, Math.min(maxTimeMs, Math.max(0, sample.getMax()))));
    }

    /** {@code timeMs} is at most the stream time of the first record from {@code startOffset} on. */
    private CompletableFuture<Outcome> addLookback(long startOffset, long timeMs) {
        if (position.lookback().isZero()) {
            return CompletableFuture.completedFuture(new Outcome(new OffsetRange(startOffset, startOffset), null));
        }
        long firstTimeMs = timeMs - position.lookback().toMillis() - RESOLUTION_MS;
        if (firstTimeMs <= 0) {
            return lookBackToOldest(startOffset, "");
        }
        long minValidMs = timeMs < MIN_PLAUSIBLE_TIMESTAMP_MS ? 0 : MIN_PLAUSIBLE_TIMESTAMP_MS;
        return findFirstRecord(firstTimeMs, startOffset)
                .thenCompose(first -> sampleTimestamps(first.offset).thenCompose(earlier -> {
                    // Only retained records whose timestamps are too old show where the lookback begins.
                    if (earlier.getCount() == 0) {
                        return lookBackToOldest(startOffset, "");
                    }
                    return earlier.getMin() < minValidMs
                            ? lookBackToOldest(
                                    startOffset,
                                    ". The age of the records before offset " + first.offset
                                            + " is unknown, because one has the timestamp " + earlier.getMin())
                            : addExtension(new OffsetRange(first.offset, startOffset), firstTimeMs);
                }));
    }

    /** Once Kafka deletes records of the partition, the older half of the retained offsets is a margin against further deletions. */
    private CompletableFuture<Outcome> addExtension(OffsetRange lookback, long lookbackTimeMs) {
        if (position.extension().isZero()) {
            return CompletableFuture.completedFuture(new Outcome(lookback, null));
        }
        long timeMs = Math.max(0, lookbackTimeMs - position.extension().toMillis());
        return findFirstRecord(timeMs, lookback.start()).thenCombine(log.getOffsets(partition), (first, retained) -> {
            long minOffset = retained.start() == 0 ? 0 : (retained.start() + lookback.start() + 1) / 2;
            return new Outcome(lookback, Math.min(lookback.start(), Math.max(first.offset, minOffset)), null);
        });
    }

    private CompletableFuture<Outcome> lookBackToOldest(long startOffset, String cause) {
        return log.getOffsets(partition)
                .thenApply(retained -> new Outcome(
                        new OffsetRange(Math.min(retained.start(), startOffset), startOffset),
                        retained.start() == 0 || position.allowsDeletedRecords()
                                ? null
                                : partition + " begins at offset " + retained.start()
                                        + ", so Kafka can have deleted records of the lookback of "
                                        + position.lookback().toSeconds() + " s" + cause
                                        + ". To accept that they do not count, pass --earlier-ids retained to the payments job,"
                                        + " or use StartPosition.withRetainedLookback()"));
    }

    /**
     * Summarizes the last committed records before {@code endOffset}, without those from the future. The result is empty
     * only if the partition retains none.
     */
    private CompletableFuture<LongSummaryStatistics> sampleTimestamps(long endOffset) {
        return log.getOffsets(partition)
                .thenCompose(retained -> sampleTimestamps(retained.start(), endOffset, SAMPLE_OFFSET_COUNT));
    }

    private CompletableFuture<LongSummaryStatistics> sampleTimestamps(
            long minOffset, long endOffset, long offsetCount) {
        long startOffset = Math.min(endOffset, Math.max(minOffset, endOffset - offsetCount));
        LongSummaryStatistics sample = new LongSummaryStatistics();
        return scans.findFirst(partition, new OffsetRange(startOffset, endOffset), timestampMs -> {
                    if (timestampMs < brokerTimeMs + MAX_LEAD_MS) {
                        sample.accept(timestampMs);
                    }
                    return false;
                })
                .thenCompose(unused -> sample.getCount() == 0 && startOffset > minOffset
                        ? sampleTimestamps(minOffset, startOffset, 2 * offsetCount)
                        : CompletableFuture.completedFuture(sample));
    }

    private static CompletableFuture<Outcome> createRefusal(String reason) {
        return CompletableFuture.completedFuture(new Outcome(new OffsetRange(0, 0), reason));
    }
}
