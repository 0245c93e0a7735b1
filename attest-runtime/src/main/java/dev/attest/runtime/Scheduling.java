package dev.attest.runtime;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** How a state machine reads the time and arranges its next step. */
public interface Scheduling {
    /** Returns the monotonic time. */
    long getNowMs();

    /** Schedules the next step at most {@code delayMs} from now. */
    void scheduleStep(long delayMs);

    /** Returns whether {@code deadlineMs} has passed; if not, schedules a step for then. */
    default boolean hasReached(long deadlineMs) {
        if (getNowMs() < deadlineMs) {
            scheduleStep(deadlineMs - getNowMs());
        }
        return getNowMs() >= deadlineMs;
    }

    /** Schedules a step now. Thread-safe. */
    void wake();

    /** Schedules a step for when {@code future} completes, and returns it. */
    default <T> CompletableFuture<T> watch(CompletableFuture<T> future) {
        var unused = future.whenComplete((result, failure) -> wake());
        return future;
    }

    /** Returns the failure message of a completed future, or null if it succeeded. */
    static @Nullable String describeFailure(CompletableFuture<?> future) {
        try {
            future.join();
            return null;
        } catch (CompletionException e) {
            Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
            return Objects.requireNonNullElseGet(cause.getMessage(), cause::toString);
        }
    }
}
