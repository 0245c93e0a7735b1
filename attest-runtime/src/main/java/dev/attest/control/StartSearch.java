package dev.attest.control;

import dev.attest.api.StartPosition;
import dev.attest.log.Log;
import dev.attest.log.OffsetRange;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Resolves a {@link StartPosition} in one partition ({@code journal/start-positions.md}). */
final class StartSearch {
    /** A record with a timestamp this far ahead of the brokers' clock does not advance stream time. */
    private static final long MAX_LEAD_MS = 3_600_000;

    /** Windowed sets compare whole seconds. */
    private static final long RESOLUTION_MS = 1_000;

    /**
     * @param lookback ends at the start
     * @param refusal why the worker must not use the offsets, or null
     */
    record Outcome(OffsetRange lookback, @Nullable String refusal) {}

    private final Log log;
    private final TopicPartition partition;
    private final StartPosition position;
    private final long brokerTimeMs;

    StartSearch(Log log, TopicPartition partition, StartPosition position, long brokerTimeMs) {
        this.log = log;
        this.partition = partition;
        this.position = position;
        this.brokerTimeMs = brokerTimeMs;
    }

    /** The end is read first, so that it precedes every record that the search for the timestamp does not find. */
    CompletableFuture<Outcome> findOffsets() {
        return log.getStableOffset(partition)
                .thenCompose(end -> position.kind() == StartPosition.Kind.END
                        ? addLookback(end, brokerTimeMs)
                        : findTimestamp(position.timestamp(), end));
    }

    private CompletableFuture<Outcome> findTimestamp(Instant timestamp, long endOffset) {
        if (timestamp.isAfter(Instant.ofEpochMilli(brokerTimeMs))) {
            return createRefusal("the timestamp " + timestamp + " is ahead of the brokers' clock, "
                    + Instant.ofEpochMilli(brokerTimeMs));
        }
        return log.findOffsetForTime(partition, timestamp.toEpochMilli())
                .thenCompose(first -> log.findOffsetForTime(partition, brokerTimeMs + MAX_LEAD_MS)
                        .thenCompose(invalid -> first.isPresent() && first.equals(invalid)
                                ? createRefusal(
                                        "the first record of " + partition + " from " + timestamp + " on, at offset "
                                                + first.getAsLong()
                                                + ", has a timestamp in the future, so older records can follow it. Start at the end, or at the offsets of a consumer group")
                                : addLookback(first.orElse(endOffset), timestamp.toEpochMilli())));
    }

    /** The lookback is event time, so it counts from the partition's latest timestamp if that is below {@code maxTimeMs}. */
    private CompletableFuture<Outcome> addLookback(long startOffset, long maxTimeMs) {
        if (position.lookback().isZero()) {
            return CompletableFuture.completedFuture(new Outcome(new OffsetRange(startOffset, startOffset), null));
        }
        return findLatestTimeMs(0, maxTimeMs + RESOLUTION_MS, RESOLUTION_MS).thenCompose(timeMs -> {
            long firstTimeMs = Math.max(0, timeMs - position.lookback().toMillis() - RESOLUTION_MS);
            return log.findOffsetForTime(partition, firstTimeMs)
                    .thenCompose(first -> log.getOffsets(partition)
                            .thenApply(retained -> checkLookback(
                                    new OffsetRange(
                                            firstTimeMs == 0
                                                    ? Math.min(retained.start(), startOffset)
                                                    : Math.min(first.orElse(startOffset), startOffset),
                                            startOffset),
                                    retained)));
        });
    }

    /** Only a retained record before {@code lookback} shows that no deleted one belongs to it. */
    private Outcome checkLookback(OffsetRange lookback, OffsetRange retained) {
        boolean isComplete = retained.start() == 0 || retained.start() < lookback.start();
        return new Outcome(
                lookback,
                isComplete || position.allowsDeletedRecords()
                        ? null
                        : partition + " begins at offset " + retained.start()
                                + ", so Kafka can have deleted records of the lookback of "
                                + position.lookback().toSeconds()
                                + " s. To accept that they do not count, pass --earlier-ids retained to the payments job,"
                                + " or use StartPosition.withRetainedLookback()");
    }

    /** Returns the latest timestamp below {@code highMs}, less up to a second. The probes step back by {@code stepMs}, which doubles, and then bisect. */
    private CompletableFuture<Long> findLatestTimeMs(long lowMs, long highMs, long stepMs) {
        if (highMs - lowMs <= RESOLUTION_MS) {
            return CompletableFuture.completedFuture(lowMs);
        }
        long probeMs = Math.max((lowMs + highMs) / 2, highMs - stepMs);
        long nextStepMs = Math.min(2 * stepMs, highMs);
        return log.findOffsetForTime(partition, probeMs)
                .thenCompose(offset -> offset.isPresent()
                        ? findLatestTimeMs(probeMs, highMs, nextStepMs)
                        : findLatestTimeMs(lowMs, probeMs, nextStepMs));
    }

    private static CompletableFuture<Outcome> createRefusal(String reason) {
        return CompletableFuture.completedFuture(new Outcome(new OffsetRange(0, 0), reason));
    }
}
