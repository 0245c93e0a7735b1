package dev.attest.log.transaction;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The thread and the clock of one producer. Its futures complete on that thread, and never after {@link #stop}. */
public interface EventLoop {
    /** Runs {@code action} on the loop's thread, after all earlier ones and possibly before this call returns. Thread-safe. */
    void execute(Runnable action);

    /** Returns a monotonic time. Thread-safe. */
    long getNowNanos();

    default long getNowMs() {
        return TimeUnit.NANOSECONDS.toMillis(getNowNanos());
    }

    /** Gives true after {@code delayMs}. Completing it earlier cancels the timer. */
    CompletableFuture<Boolean> startTimer(long delayMs);

    /**
     * Does network I/O until anything happens, and for at most {@code timeoutMs}. Responses, connections and metadata advance
     * only meanwhile. Fails with the metadata's authorization errors.
     */
    CompletableFuture<?> pollNetwork(long timeoutMs);

    /** Closes the connections and ends the thread. {@code failure} is what has ended the producer, if anything. */
    void stop(@Nullable Throwable failure);

    /** Completes when {@code future}, which completes on this loop, is done in any way, or after {@code timeoutMs}. */
    default CompletableFuture<?> waitUntilDone(CompletableFuture<?> future, long timeoutMs) {
        CompletableFuture<Boolean> timer = startTimer(timeoutMs);
        var unused = future.whenComplete((value, failure) -> timer.complete(false));
        return timer;
    }
}
