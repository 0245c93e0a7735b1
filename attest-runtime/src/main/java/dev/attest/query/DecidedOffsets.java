package dev.attest.query;

import dev.attest.api.QueryException;
import dev.attest.log.Log;
import dev.attest.runtime.Scheduling;
import dev.attest.runtime.SharedCall;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.TopicPartition;

/**
 * Finds a last stable offset of a changelog partition that follows every commit whose results a reader can have seen. The
 * marker of an output can precede the changelog's, but the commit's record precedes both, so this waits for the outcome of
 * the transactions below the high watermark.
 */
final class DecidedOffsets {
    private static final long FIRST_DELAY_MS = 2;
    private static final long MAX_DELAY_MS = 100;

    private record Delay(long endMs, CompletableFuture<Void> completion) {}

    private final Log log;
    private final String topic;
    private final Scheduling scheduling;
    private final Map<Integer, SharedCall<Long>> lookups = new ConcurrentHashMap<>();
    private final Map<Integer, Delay> delays = new ConcurrentHashMap<>();

    DecidedOffsets(Log log, String topic, Scheduling scheduling) {
        this.log = log;
        this.topic = topic;
        this.scheduling = scheduling;
    }

    /** Thread-safe. */
    CompletableFuture<Long> requestOffset(int partition) {
        return lookups.computeIfAbsent(
                        partition, key -> new SharedCall<>(() -> findOffset(new TopicPartition(topic, partition))))
                .requestResult();
    }

    private CompletableFuture<Long> findOffset(TopicPartition partition) {
        long deadlineMs = scheduling.getNowMs() + QueryRouter.TIMEOUT_MS;
        return log.getHighWatermark(partition)
                .thenCompose(endOffset -> waitForStableOffset(partition, endOffset, FIRST_DELAY_MS, deadlineMs));
    }

    /** A deposed leader's offset can only be too low. */
    private CompletableFuture<Long> waitForStableOffset(
            TopicPartition partition, long minOffset, long delayMs, long deadlineMs) {
        return log.getReportedStableOffset(partition).thenCompose(offset -> {
            if (offset >= minOffset) {
                return CompletableFuture.completedFuture(offset);
            }
            if (scheduling.getNowMs() >= deadlineMs) {
                return CompletableFuture.failedFuture(
                        new QueryException("a transaction stays open at offset " + offset + " of " + partition));
            }
            Delay delay = new Delay(scheduling.getNowMs() + delayMs, new CompletableFuture<>());
            delays.put(partition.partition(), delay);
            scheduling.wake();
            return delay.completion.thenCompose(unused ->
                    waitForStableOffset(partition, minOffset, Math.min(MAX_DELAY_MS, 2 * delayMs), deadlineMs));
        });
    }

    /** Repeats the lookups that are due, on the control thread. */
    void poll() {
        delays.forEach((partition, delay) -> {
            if (scheduling.hasReached(delay.endMs)) {
                delays.remove(partition);
                delay.completion.complete(null);
            }
        });
    }
}
