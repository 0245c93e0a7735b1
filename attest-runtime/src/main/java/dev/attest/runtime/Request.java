package dev.attest.runtime;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An idempotent asynchronous call that a state machine polls. A failed attempt is repeated after a backoff. */
public final class Request<T> {
    private static final Logger LOGGER = LoggerFactory.getLogger(Request.class);
    private static final long MAX_BACKOFF_MS = 500;
    private static final long WARNING_INTERVAL_MS = 5_000;

    private final String description;
    private final Supplier<CompletableFuture<T>> call;
    private final Scheduling scheduling;
    private final Backoff backoff = new Backoff(5, MAX_BACKOFF_MS);
    private @Nullable CompletableFuture<T> attempt;
    private long retryAtMs;
    private long nextWarningMs;
    private int failureCount;
    private @Nullable String lastFailure;

    /** Starts the first attempt. */
    public Request(String description, Scheduling scheduling, Supplier<CompletableFuture<T>> call) {
        this.description = description;
        this.call = call;
        this.scheduling = scheduling;
        nextWarningMs = scheduling.getNowMs() + WARNING_INTERVAL_MS;
        attempt = scheduling.watch(call.get());
    }

    /** Returns whether an attempt has succeeded, and starts the next attempt when it is due. */
    public boolean poll() {
        if (attempt == null) {
            if (!scheduling.hasReached(retryAtMs)) {
                return false;
            }
            attempt = scheduling.watch(call.get());
        }
        if (!attempt.isDone()) {
            return false;
        }
        String failure = Scheduling.describeFailure(attempt);
        if (failure == null) {
            return true;
        }
        failureCount++;
        lastFailure = failure;
        long nowMs = scheduling.getNowMs();
        if (nowMs >= nextWarningMs) {
            nextWarningMs = nowMs + WARNING_INTERVAL_MS;
            LOGGER.warn("Failed {} times to {}: {}", failureCount, description, failure);
        }
        attempt = null;
        retryAtMs = nowMs + backoff.recordFailure(nowMs);
        return poll();
    }

    /** Returns why the latest failed attempt failed, or null. */
    public @Nullable String getLastFailure() {
        return lastFailure;
    }

    /** Returns the result, after {@link #poll} has returned true. */
    public T getResult() {
        return Objects.requireNonNull(attempt).join();
    }
}
