package dev.attest.commit;

import dev.attest.log.Cursor;
import dev.attest.log.LogReader;
import dev.attest.runtime.Scheduling;
import dev.attest.store.InputPosition;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;

/** A manual clock that records the earliest scheduled step and the last deferred fetch. */
class FakeHost implements LogReader, Scheduling {
    CompletableFuture<?> fetch = CompletableFuture.completedFuture(null);
    long nowMs;
    long fetchAtMs;
    long nextStepMs = Long.MAX_VALUE;

    @Override
    public CompletableFuture<?> deferFetches(long delayMs) {
        fetch.complete(null);
        fetch = new CompletableFuture<>();
        fetchAtMs = nowMs + delayMs;
        return fetch;
    }

    @Override
    public Cursor openCursor(TopicPartition partition, InputPosition start, Runnable wakeup) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}

    @Override
    public long getNowMs() {
        return nowMs;
    }

    @Override
    public void scheduleStep(long delayMs) {
        nextStepMs = Math.min(nextStepMs, nowMs + delayMs);
    }

    @Override
    public void wake() {
        scheduleStep(0);
    }
}
