package dev.attest.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An asynchronous call that many callers share, with at most one in flight. Thread-safe. */
public final class SharedCall<T> {
    private final Supplier<CompletableFuture<T>> call;
    private boolean isInFlight;
    private @Nullable CompletableFuture<T> nextResult;

    public SharedCall(Supplier<CompletableFuture<T>> call) {
        this.call = call;
    }

    /** Returns the result of a call that starts now or later, never that of the one in flight. */
    public CompletableFuture<T> requestResult() {
        CompletableFuture<T> result;
        synchronized (this) {
            if (nextResult == null) {
                nextResult = new CompletableFuture<>();
            }
            result = nextResult;
            if (isInFlight) {
                return result;
            }
            isInFlight = true;
        }
        startNextCall();
        return result;
    }

    private void startNextCall() {
        CompletableFuture<T> result;
        synchronized (this) {
            result = nextResult;
            nextResult = null;
            isInFlight = result != null;
        }
        if (result != null) {
            CompletableFuture<T> outcome =
                    CompletableFuture.completedFuture(call).thenCompose(Supplier::get);
            var unused = outcome.whenComplete((value, failure) -> {
                if (failure == null) {
                    result.complete(value);
                } else {
                    result.completeExceptionally(failure);
                }
                startNextCall();
            });
        }
    }
}
