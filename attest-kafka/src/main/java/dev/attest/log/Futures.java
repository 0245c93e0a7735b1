package dev.attest.log;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Adapts the futures and threads of Kafka clients to the contract of {@link Log}. */
public final class Futures {
    private Futures() {}

    /** Returns a future that fails with a {@link LogException} which names {@code operation} and the cause. */
    public static <T> CompletableFuture<T> translateFailure(
            String operation, Supplier<? extends CompletionStage<T>> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        try {
            call.get().whenComplete((value, error) -> {
                if (error == null) {
                    result.complete(value);
                } else {
                    result.completeExceptionally(createFailure(operation, error));
                }
            });
        } catch (RuntimeException e) {
            result.completeExceptionally(createFailure(operation, e));
        }
        return result;
    }

    /** Returns a future that is empty if {@code future} fails with {@code errorType}. */
    public static <T> CompletableFuture<Optional<T>> ignoreError(CompletableFuture<T> future, Class<?> errorType) {
        return future.handle((value, error) -> {
            if (error != null && !errorType.isInstance(unwrapCause(error))) {
                throw new CompletionException(unwrapCause(error));
            }
            return Optional.ofNullable(value);
        });
    }

    /** Returns the values of those {@code futures} that have one, by key. */
    public static <K, V> CompletableFuture<NavigableMap<K, V>> collectValues(
            Map<K, CompletableFuture<Optional<V>>> futures) {
        return CompletableFuture.allOf(futures.values().toArray(CompletableFuture<?>[]::new))
                .thenApply(unused -> {
                    NavigableMap<K, V> values = new TreeMap<>();
                    futures.forEach((key, future) -> future.join().ifPresent(value -> values.put(key, value)));
                    return values;
                });
    }

    public static CompletableFuture<Void> createDelay(long delayMs) {
        return CompletableFuture.runAsync(
                () -> {}, CompletableFuture.delayedExecutor(delayMs, TimeUnit.MILLISECONDS, Runnable::run));
    }

    public static LogException createFailure(String operation, Throwable error) {
        Throwable cause = unwrapCause(error);
        return new LogException("Cannot " + operation + ": " + describeError(cause), cause);
    }

    /** Kafka clients often put the reason in the innermost cause only. */
    public static String describeError(Throwable error) {
        Throwable root = error;
        while (root.getCause() != null) {
            root = root.getCause();
        }
        return error.getCause() == null ? error.toString() : error.getMessage() + " (" + root + ")";
    }

    public static Throwable unwrapCause(Throwable error) {
        boolean isWrapper = error instanceof CompletionException || error instanceof ExecutionException;
        return isWrapper && error.getCause() != null ? unwrapCause(error.getCause()) : error;
    }

    public static Thread createThread(String name, Runnable task) {
        Thread thread = new Thread(task, "attest-" + name);
        thread.setDaemon(true);
        return thread;
    }
}
