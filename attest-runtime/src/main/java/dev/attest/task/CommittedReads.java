package dev.attest.task;

import dev.attest.control.Agreement;
import dev.attest.execution.PartialErasures;
import dev.attest.execution.ReplayExpectation;
import dev.attest.runtime.AbandonedCallError;
import dev.attest.runtime.Clock;
import dev.attest.store.CommitPoint;
import dev.attest.store.StateReader;
import dev.attest.store.TaskStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Queues reads of committed state for the thread that owns the store. */
public final class CommittedReads {
    /** Bounds the threads, and the delay of processing, that a function which always hangs can cost. */
    private static final int MAX_ABANDONED_THREAD_COUNT = 4;

    /** A step starts no further read after this time, so that processing continues. */
    private static final long TIME_SLICE_MS = 5;

    private record Read<T>(BiFunction<StateReader, @Nullable CommitPoint, T> function, CompletableFuture<T> result) {}

    private record Call(GuardedReader reader, CompletableFuture<?> result) {}

    private final Queue<Read<?>> queue = new ConcurrentLinkedQueue<>();
    private final List<Thread> abandonedThreads = new ArrayList<>();
    private volatile @Nullable Call currentCall;

    /** Returns the read that {@code thread} runs, if any. Thread-safe. */
    @Nullable
    DiscardableCall findCall(Thread thread) {
        Call call = currentCall;
        return call != null && call.reader().getOwner().equals(thread) ? call.reader() : null;
    }

    /** Thread-safe. */
    <T> CompletableFuture<T> add(BiFunction<StateReader, @Nullable CommitPoint, T> function) {
        Read<T> read = new Read<>(function, new CompletableFuture<>());
        queue.add(read);
        return read.result();
    }

    /** Answers the queued reads that are not cancelled for one time slice, and returns whether the queue is empty. */
    boolean answerAll(TaskStore store, Agreement agreement, Clock clock) {
        failAbandonedCall();
        abandonedThreads.removeIf(thread -> !thread.isAlive());
        if (queue.isEmpty()) {
            return true;
        }
        long deadlineMs = clock.getMonotonicMs() + TIME_SLICE_MS;
        for (int count = queue.size(); count > 0; count--) {
            Read<?> read = queue.poll();
            if (read != null && !read.result().isDone()) {
                answerRead(read, store, agreement);
                if (clock.getMonotonicMs() >= deadlineMs) {
                    break;
                }
            }
        }
        return queue.isEmpty();
    }

    private <T> void answerRead(Read<T> read, TaskStore store, Agreement agreement) {
        if (abandonedThreads.size() >= MAX_ABANDONED_THREAD_COUNT) {
            read.result()
                    .completeExceptionally(new IllegalStateException("the task answers no read while the functions of "
                            + abandonedThreads.size() + " earlier reads hang"));
            return;
        }
        CommitPoint last = store.getLastCommit();
        if (last != null && ReplayExpectation.isPending(last.header().progress())) {
            read.result()
                    .completeExceptionally(new IllegalStateException(
                            "the task replays lost commits; it answers reads once its state matches its results"));
            return;
        }
        if (last != null && PartialErasures.isPending(last.header().progress())) {
            read.result()
                    .completeExceptionally(new IllegalStateException(
                            "the task applies an erasure; it answers reads once that has ended"));
            return;
        }
        GuardedReader reader = null;
        try {
            reader = new GuardedReader(AgreedStores.readCommitted(store, agreement));
            T value = callFunction(read, reader, last);
            reader.rethrowStoreFailure();
            read.result().complete(value);
        } catch (AbandonedCallError e) {
            throw e;
        } catch (Throwable e) {
            read.result().completeExceptionally(e);
            if (reader == null) {
                throw e;
            }
            reader.rethrowStoreFailure();
        }
    }

    private <T> T callFunction(Read<T> read, GuardedReader reader, @Nullable CommitPoint commit) {
        currentCall = new Call(reader, read.result());
        try {
            return read.function().apply(reader, commit);
        } finally {
            reader.endCall();
            currentCall = null;
        }
    }

    /** Only a thread that has replaced a hanging one finds a current call. The reads that have waited behind it fail too. */
    private void failAbandonedCall() {
        Call call = currentCall;
        if (call != null) {
            currentCall = null;
            abandonedThreads.add(call.reader().getOwner());
            Supplier<Exception> failure = () ->
                    new TimeoutException("the function of a read has not returned for half of progress.timeout.ms");
            // Those reads can hang as well, and processing must continue first.
            failQueuedReads(failure);
            call.result().completeExceptionally(failure.get());
        }
    }

    void refuseAll(int partition, PhaseName phase) {
        failAbandonedCall();
        failQueuedReads(() -> createRefusal(partition, phase));
    }

    private void failQueuedReads(Supplier<Exception> failure) {
        for (Read<?> read = queue.poll(); read != null; read = queue.poll()) {
            read.result().completeExceptionally(failure.get());
        }
    }

    /** Returns the failure of a read on a copy that is not verified. */
    public static IllegalStateException createRefusal(int partition, PhaseName phase) {
        return new IllegalStateException(
                "task " + partition + " is " + phase + " on this worker; only a RUNNING task answers reads");
    }
}
