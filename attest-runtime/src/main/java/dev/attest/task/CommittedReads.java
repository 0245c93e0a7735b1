package dev.attest.task;

import dev.attest.control.Agreement;
import dev.attest.execution.ReplayExpectation;
import dev.attest.runtime.AbandonedCallError;
import dev.attest.store.CommitPoint;
import dev.attest.store.StateReader;
import dev.attest.store.TaskStore;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Queues reads of committed state for the thread that owns the store. */
public final class CommittedReads {
    private record Read<T>(BiFunction<StateReader, @Nullable CommitPoint, T> function, CompletableFuture<T> result) {
        void run(TaskStore store, Agreement agreement) {
            CommitPoint last = store.getLastCommit();
            if (last != null && ReplayExpectation.isPending(last.header().progress())) {
                result.completeExceptionally(new IllegalStateException(
                        "the task replays lost commits; it answers reads once its state matches its results"));
                return;
            }
            GuardedReader reader = null;
            try {
                reader = new GuardedReader(AgreedStores.readCommitted(store, agreement));
                T value = function.apply(reader, last);
                reader.rethrowStoreFailure();
                result.complete(value);
            } catch (Throwable e) {
                result.completeExceptionally(e);
                if (reader == null || e instanceof AbandonedCallError) {
                    throw e;
                }
                reader.rethrowStoreFailure();
            }
        }
    }

    private final Queue<Read<?>> queue = new ConcurrentLinkedQueue<>();

    /** Thread-safe. */
    <T> CompletableFuture<T> add(BiFunction<StateReader, @Nullable CommitPoint, T> function) {
        Read<T> read = new Read<>(function, new CompletableFuture<>());
        queue.add(read);
        return read.result();
    }

    void answerAll(TaskStore store, Agreement agreement) {
        for (int count = queue.size(); count > 0; count--) {
            Read<?> read = queue.poll();
            if (read != null) {
                read.run(store, agreement);
            }
        }
    }

    void refuseAll(int partition, PhaseName phase) {
        for (Read<?> read = queue.poll(); read != null; read = queue.poll()) {
            read.result().completeExceptionally(createRefusal(partition, phase));
        }
    }

    /** Returns the failure of a read on a copy that is not verified. */
    public static IllegalStateException createRefusal(int partition, PhaseName phase) {
        return new IllegalStateException(
                "task " + partition + " is " + phase + " on this worker; only a RUNNING task answers reads");
    }
}
