package dev.attest.worker;

import dev.attest.config.ConfigurationException;
import dev.attest.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drives each loop of a worker on a thread of its own. */
public final class WorkerThreads {
    private static final Logger LOGGER = LoggerFactory.getLogger(WorkerThreads.class);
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
        List<Thread> threads = new ArrayList<>();
        for (Loop loop : loops) {
            AtomicBoolean isWoken = new AtomicBoolean();
            Thread thread = new Thread(
                    () -> {
                        runLoop(loop, isWoken, worker.getTermination());
                        if (runningCount.decrementAndGet() == 0) {
                            worker.closeStores();
                            storesClosed.complete(null);
                        }
                    },
                    threads.isEmpty() ? "attest-control" : "attest-tasks-" + threads.size());
            // A processor that hangs must not keep a stopped worker's process alive.
            thread.setDaemon(!threads.isEmpty());
            loop.setWakeup(() -> {
                if (!isWoken.getAndSet(true)) {
                    LockSupport.unpark(thread);
                }
            });
            threads.add(thread);
        }
        threads.forEach(Thread::start);
        return worker.getTermination()
                .exceptionally(failure -> null)
                .thenCompose(
                        ended -> storesClosed.completeOnTimeout(null, THREAD_EXIT_TIMEOUT_MS, TimeUnit.MILLISECONDS))
                .thenCompose(closed -> worker.getTermination());
    }

    private static void runLoop(Loop loop, AtomicBoolean isWoken, CompletableFuture<Void> termination) {
        try {
            while (!termination.isDone() && !loop.getTermination().isDone()) {
                isWoken.set(false);
                long delayMs = loop.step();
                if (delayMs > 0 && !isWoken.get()) {
                    // An interrupt that user code leaves set would turn the wait into a spin.
                    Thread.interrupted();
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(delayMs));
                }
            }
        } catch (RuntimeException | Error e) {
            if (!(e instanceof ConfigurationException)) {
                LOGGER.error("The worker stops after an unexpected error", e);
            }
        }
    }
}
