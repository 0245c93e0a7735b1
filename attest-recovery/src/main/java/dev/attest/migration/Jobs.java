package dev.attest.migration;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.errors.InterruptException;

/** Runs the parts of an import or an export in parallel. */
public final class Jobs {
    public interface Job {
        void run() throws IOException, InterruptedException;
    }

    private Jobs() {}

    /** Starts {@code jobs} in order. The first failure cancels the others, and is thrown after they have ended. */
    public static void runJobs(List<Job> jobs, int threadCount) {
        try {
            if (threadCount == 1) {
                for (Job job : jobs) {
                    job.run();
                }
            } else {
                runInThreads(jobs, threadCount);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        }
    }

    private static void runInThreads(List<Job> jobs, int threadCount) throws IOException, InterruptedException {
        ExecutorService executor = Executors.newFixedThreadPool(threadCount);
        try {
            CompletionService<Job> completions = new ExecutorCompletionService<>(executor);
            for (Job job : jobs) {
                var unused = completions.submit(() -> {
                    job.run();
                    return job;
                });
            }
            for (int count = 0; count < jobs.size(); count++) {
                completions.take().get();
            }
        } catch (ExecutionException e) {
            if (e.getCause() instanceof IOException cause) {
                throw cause;
            }
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e.getCause());
        } finally {
            executor.shutdownNow();
            executor.awaitTermination(Long.MAX_VALUE, TimeUnit.NANOSECONDS);
        }
    }

    static void checkCancelled() {
        if (Thread.currentThread().isInterrupted()) {
            throw new CancellationException("the command was interrupted");
        }
    }

    public static void checkThreadCount(int threadCount) {
        if (threadCount < 1) {
            throw new IllegalArgumentException("--threads is " + threadCount + "; expected 1 or more");
        }
    }
}
