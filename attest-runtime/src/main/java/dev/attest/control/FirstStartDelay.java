package dev.attest.control;

import dev.attest.log.Log;
import dev.attest.runtime.Scheduling;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;

/**
 * Staggers the checks of a first start, each of which looks up every partition, and of which one suffices. A worker's rank is
 * the number of recent records before an empty one that it appends to the heartbeat partition. The number of workers that check
 * doubles in each interval, so a stopped one only delays the start ({@code journal/first-start-lookups.md}).
 */
final class FirstStartDelay {
    /** The checks of fewer tasks cost less than the ranking. */
    static final int MIN_TASK_COUNT = 128;

    private static final long INTERVAL_MS = 4_000;
    private static final int MAX_INTERVAL_COUNT = 10;
    private static final long RANKING_PERIOD_MS = 60_000;

    private final Scheduling scheduling;
    private final long startMs;
    private final CompletableFuture<Long> rank;

    FirstStartDelay(Log log, TopicPartition heartbeats, Scheduling scheduling) {
        this.scheduling = scheduling;
        startMs = scheduling.getNowMs();
        rank = scheduling.watch(log.appendRecord(heartbeats, /* timestampMs= */ -1, null, null)
                .thenCompose(own -> log.findOffsetForTime(
                                heartbeats, Math.max(0, own.appendTimeMs() - RANKING_PERIOD_MS))
                        .thenApply(first -> Math.max(0, own.offset() - first.orElse(own.offset()))))
                .exceptionally(failure -> 0L));
    }

    /** Returns whether this worker may begin its checks. */
    boolean poll() {
        int intervalCount = rank.isDone() ? 63 - Long.numberOfLeadingZeros(rank.join() + 1) : MAX_INTERVAL_COUNT;
        return scheduling.hasReached(startMs + INTERVAL_MS * Math.min(intervalCount, MAX_INTERVAL_COUNT));
    }
}
