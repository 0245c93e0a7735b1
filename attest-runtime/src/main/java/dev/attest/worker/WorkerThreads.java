package dev.attest.worker;

import dev.attest.runtime.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Drives each loop of a worker on a thread of its own. */
public final class WorkerThreads {
    private static final long THREAD_EXIT_TIMEOUT_MS = 5_000;

    private WorkerThreads() {}

    /**
     * Starts the threads. They end with {@link Worker#getTermination}; the last one closes any store left open.
     *
     * @return the worker's termination, delayed until the stores are closed or a thread is found to hang
     */
    public static CompletableFuture<Void> start(Worker worker) {
        CompletableFuture<Void> storesClosed = new CompletableFuture<>();
        List<Loop> loops = worker.getActors();
        AtomicLong runningCount = new AtomicLong(loops.size());
        Runnable onExit = () -> {
            if (runningCount.decrementAndGet() == 0) {
                worker.closeStores();
                storesClosed.complete(null);
            }
        };
        List<LoopThread> taskThreads = IntStream.range(1, loops.size())
                .mapToObj(index -> new LoopThread(
                        "attest-tasks-" + index, loops.get(index), worker.getTermination(), () -> {}, onExit))
                .toList();
        Loop control = loops.get(0);
        AbandonedCalls calls = worker.createAbandonedCalls();
        Runnable watchTaskThreads = () -> {
            taskThreads.forEach(thread -> thread.replaceIfHanging(calls, control.getNowMs()));
            calls.publishHolds();
        };
        new LoopThread("attest-control", control, worker.getTermination(), watchTaskThreads, onExit)
                .start(/* isDaemon= */ false);
        // A processor that hangs must not keep a stopped worker's process alive.
        taskThreads.forEach(thread -> thread.start(/* isDaemon= */ true));
        return worker.getTermination()
                .exceptionally(failure -> null)
                .thenCompose(
                        ended -> storesClosed.completeOnTimeout(null, THREAD_EXIT_TIMEOUT_MS, TimeUnit.MILLISECONDS))
                .thenCompose(closed -> worker.getTermination());
    }
}
