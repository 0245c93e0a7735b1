package dev.attest.log;

import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The rule for long-lived I/O threads: a job restarts after an exception, and an error stops the worker. Thread-safe. */
public final class ThreadSupervisor {
    private static final Logger LOGGER = LoggerFactory.getLogger(ThreadSupervisor.class);
    private static final long MIN_RESTART_DELAY_MS = 20;
    private static final long MAX_RESTART_DELAY_MS = 1_000;

    /** Opens its connections, serves them, and closes them before it returns or throws. */
    public interface Job {
        void run() throws InterruptedException;
    }

    private volatile @Nullable Throwable fatalError;

    /** Runs {@code job} on this thread until it returns or throws an error, or an interrupt ends a restart delay. */
    public void runJob(Job job) {
        try {
            for (long delayMs = MIN_RESTART_DELAY_MS; ; delayMs = Math.min(MAX_RESTART_DELAY_MS, 2 * delayMs)) {
                try {
                    job.run();
                    return;
                } catch (Exception e) {
                    LOGGER.warn(
                            "Reconnecting in " + delayMs + " ms after " + e, delayMs < MAX_RESTART_DELAY_MS ? e : null);
                }
                Thread.sleep(delayMs);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (Throwable e) {
            reportFatalError(e);
        }
    }

    /** Allocates nothing, so it works without free heap. */
    public synchronized void reportFatalError(Throwable error) {
        if (fatalError == null) {
            fatalError = error;
        }
    }

    /** Returns the first failure after which the worker must stop, or null. */
    public @Nullable Throwable getFatalError() {
        return fatalError;
    }
}
