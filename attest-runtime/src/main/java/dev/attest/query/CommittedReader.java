package dev.attest.query;

import dev.attest.store.CommitPoint;
import dev.attest.store.StateReader;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The committed state of the tasks that run on this worker. Thread-safe. */
public interface CommittedReader {
    <T> CompletableFuture<T> readCommitted(int partition, BiFunction<StateReader, @Nullable CommitPoint, T> function);
}
