package dev.attest.query;

import dev.attest.api.QueryException;
import dev.attest.runtime.Clock;
import dev.attest.runtime.Scheduling;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Bounds the number and the duration of pending results. The control thread polls it; the rest is thread-safe. */
final class QueryTimer {
    private record Timeout(CompletableFuture<?> result, long deadlineMs, Supplier<String> cause) {}

    private final Clock clock;
    private final long timeoutMs;
    private final int maxCount;
    private final Set<Timeout> timeouts = new LinkedHashSet<>();
    private boolean isClosed;

    QueryTimer(Clock clock, long timeoutMs, int maxCount) {
        this.clock = clock;
        this.timeoutMs = timeoutMs;
        this.maxCount = maxCount;
    }

    /** Fails {@code result} with {@code cause} after the timeout. At the limit, fails it now and returns false. */
    synchronized boolean admitResult(CompletableFuture<?> result, Supplier<String> cause) {
        if (isClosed || timeouts.size() >= maxCount) {
            result.completeExceptionally(
                    new QueryException(isClosed ? "the worker has stopped" : maxCount + " queries are pending"));
            return false;
        }
        Timeout timeout = new Timeout(result, clock.getMonotonicMs() + timeoutMs, cause);
        timeouts.add(timeout);
        var unused = result.whenComplete((value, failure) -> removeTimeout(timeout));
        return true;
    }

    private synchronized void removeTimeout(Timeout timeout) {
        timeouts.remove(timeout);
    }

    void poll(Scheduling scheduling) {
        failResults(scheduling.getNowMs(), "no answer within " + timeoutMs + " ms: ");
    }

    void close() {
        synchronized (this) {
            isClosed = true;
        }
        failResults(Long.MAX_VALUE, "the worker has stopped: ");
    }

    private void failResults(long deadlineMs, String prefix) {
        for (Timeout timeout : listExpired(deadlineMs)) {
            timeout.result()
                    .completeExceptionally(
                            new QueryException(prefix + timeout.cause().get()));
        }
    }

    private synchronized List<Timeout> listExpired(long deadlineMs) {
        return timeouts.isEmpty()
                ? List.of()
                : timeouts.stream()
                        .takeWhile(timeout -> timeout.deadlineMs() <= deadlineMs)
                        .toList();
    }
}
