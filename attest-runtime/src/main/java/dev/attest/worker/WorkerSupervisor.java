package dev.attest.worker;

import dev.attest.runtime.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a worker when its control loop has finished or any of its threads has failed. It polls fields, because the
 * callback of a future is lost if it runs without free heap.
 */
final class WorkerSupervisor {
    private static final Logger LOGGER = LoggerFactory.getLogger(WorkerSupervisor.class);
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long THREAD_EXIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Loop[] loops;
    private final Supplier<@Nullable Throwable> fatalErrors;
    private final Thread storeCloser;
    private final Consumer<@Nullable Throwable> onEnd;
    private final AtomicInteger runningCount;
    private final Thread thread = new Thread(this::superviseLoops, "attest-supervisor");
    private @Nullable Throwable failure;
    private boolean hasWaitedForThreads;

    /** {@code loops} start with the control loop. {@code onEnd} is repeated while it throws {@link OutOfMemoryError}. */
    WorkerSupervisor(
            Loop[] loops,
            Supplier<@Nullable Throwable> fatalErrors,
            Runnable storeCloser,
            Consumer<@Nullable Throwable> onEnd) {
        this.loops = loops;
        this.fatalErrors = fatalErrors;
        this.storeCloser = new Thread(storeCloser, "attest-close");
        this.storeCloser.setDaemon(true);
        this.storeCloser.setUncaughtExceptionHandler((unused, e) -> LOGGER.warn("Cannot close the stores", e));
        this.onEnd = onEnd;
        runningCount = new AtomicInteger(loops.length);
    }

    void startThread() {
        thread.setDaemon(false);
        thread.start();
    }

    /** Called by the thread of each loop after its last step. */
    void recordExit() {
        runningCount.decrementAndGet();
        LockSupport.unpark(thread);
    }

    private void superviseLoops() {
        while (true) {
            try {
                stopLoops();
                closeStores();
                onEnd.accept(failure);
                return;
            } catch (OutOfMemoryError e) {
                LockSupport.parkNanos(POLL_INTERVAL_NANOS);
            }
        }
    }

    private void stopLoops() {
        CompletableFuture<Void> termination = loops[0].getTermination();
        while (findFailure() == null && !termination.isDone()) {
            Thread.interrupted();
            LockSupport.parkNanos(POLL_INTERVAL_NANOS);
        }
        Throwable cause = findFailure();
        if (cause != null && termination.completeExceptionally(cause)) {
            LOGGER.error("The worker stops after the failure of a thread", cause);
        }
        failure = termination.handle((result, error) -> error).join();
    }

    private @Nullable Throwable findFailure() {
        for (Loop loop : loops) {
            if (loop.getFailure() != null) {
                return loop.getFailure();
            }
        }
        return fatalErrors.get();
    }

    /** Leaves the stores open if a thread or the disk hangs. */
    private void closeStores() {
        if (hasWaitedForThreads) {
            return;
        }
        long startNanos = System.nanoTime();
        while (runningCount.get() > 0 && System.nanoTime() - startNanos < THREAD_EXIT_TIMEOUT_NANOS) {
            LockSupport.parkNanos(POLL_INTERVAL_NANOS);
        }
        hasWaitedForThreads = true;
        try {
            if (runningCount.get() == 0) {
                storeCloser.start();
                TimeUnit.NANOSECONDS.timedJoin(storeCloser, THREAD_EXIT_TIMEOUT_NANOS);
            }
        } catch (Throwable e) {
            LOGGER.warn("Cannot run the thread that closes the stores", e);
        }
    }
}
