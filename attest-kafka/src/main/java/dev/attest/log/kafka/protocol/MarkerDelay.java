package dev.attest.log.kafka.protocol;

import dev.attest.log.transaction.WrittenRange;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;

/** Measures when a committed transaction becomes visible to {@code read_committed} readers. */
final class MarkerDelay {
    private static final long MAX_DELAY_MS = 5_000;
    private static final long MIN_POLL_INTERVAL_MS = 4;

    private MarkerDelay() {}

    /** Gives the time from {@code commitNanos} until the last stable offsets have passed {@code ranges}, up to 5 s. */
    static CompletableFuture<Long> measureDelayMs(
            RequestLoop loop, Map<TopicPartition, WrittenRange> ranges, long commitNanos) {
        Map<TopicPartition, WrittenRange> pending = new ConcurrentHashMap<>(ranges);
        CompletableFuture<?>[] lookups = ranges.entrySet().stream()
                .map(entry -> OffsetLookup.LAST_STABLE
                        .getOffset(loop, entry.getKey())
                        .thenAccept(offset -> {
                            if (offset > entry.getValue().lastOffset()) {
                                pending.remove(entry.getKey());
                            }
                        }))
                .toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.allOf(lookups).thenCompose(unused -> {
            long elapsedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - commitNanos);
            if (pending.isEmpty() || elapsedMs >= MAX_DELAY_MS) {
                return CompletableFuture.completedFuture(elapsedMs);
            }
            return new CompletableFuture<Boolean>()
                    .completeOnTimeout(true, MIN_POLL_INTERVAL_MS + elapsedMs / 8, TimeUnit.MILLISECONDS)
                    .thenCompose(isDue -> measureDelayMs(loop, pending, commitNanos));
        });
    }
}
