package dev.attest.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.attest.runtime.Clock;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/**
 * Lets a periodic round wait for late markers until {@code deadlineMs}. Without them, offsets prove nothing and the round
 * reads all its transactions, which adds load to brokers that are overloaded already.
 */
record LateMarkerWait(EvidenceReader reader, long deadlineMs) {
    static final long TIMEOUT_MS = 8_000;

    /** Repeats {@code lookup} while its result {@code lacksMarker}. It gets the earliest time at which its request may have begun. */
    <T> CompletableFuture<T> repeatLookup(
            long minRequestMs, LongFunction<CompletableFuture<T>> lookup, Predicate<T> lacksMarker) {
        return lookup.apply(minRequestMs).thenCompose(result -> {
            long nextTickMs = Clock.computeNextTickMs(reader.getNowMs(), TaskAudit.TICK_MS);
            return nextTickMs > deadlineMs || !lacksMarker.test(result)
                    ? completedFuture(result)
                    : reader.waitUntilMs(nextTickMs).thenCompose(done -> repeatLookup(nextTickMs, lookup, lacksMarker));
        });
    }
}
