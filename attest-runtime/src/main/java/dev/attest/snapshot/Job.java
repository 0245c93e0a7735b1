package dev.attest.snapshot;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Runs blocking steps in the background until it is cancelled. Short steps let the jobs of other tasks, and a simulation, interleave. */
final class Job {
    interface Step<T> {
        T run() throws IOException;
    }

    interface Action<E> {
        void run(E element) throws IOException;
    }

    private final Executor executor;
    private volatile boolean isCancelled;

    Job(Executor executor) {
        this.executor = executor;
    }

    <T> CompletableFuture<T> runStep(Step<T> step) {
        return CompletableFuture.supplyAsync(
                () -> {
                    if (isCancelled) {
                        throw new CancellationException();
                    }
                    try {
                        return step.run();
                    } catch (IOException e) {
                        throw new CompletionException(e);
                    }
                },
                executor);
    }

    /** Runs one step for each element, in order, up to the first failure. */
    <E> CompletableFuture<?> runSteps(List<E> elements, Action<E> action) {
        CompletableFuture<?> last = CompletableFuture.completedFuture(true);
        for (E element : elements) {
            last = last.thenCompose(previous -> runStep(() -> {
                action.run(element);
                return true;
            }));
        }
        return last;
    }

    /** Lets no further step start. */
    void cancel() {
        isCancelled = true;
    }

    /** Returns what a step of the completed {@code future} has thrown, or null. */
    static @Nullable Throwable findFailure(CompletableFuture<?> future) {
        try {
            future.join();
            return null;
        } catch (CompletionException e) {
            return e.getCause();
        }
    }

    /** The messages of the JDK's file exceptions are only paths. */
    static String describeFailure(Throwable failure) {
        return failure.getMessage() == null || failure instanceof java.nio.file.FileSystemException
                ? failure.toString()
                : failure.getMessage();
    }
}
