package dev.attest.bench.testbed;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs independent steps on a temporary thread pool. */
final class ParallelSteps {
    private ParallelSteps() {}

    /** Returns once all steps have ended, or throws the failure of the first failed one in the list. */
    static void runSteps(List<Runnable> steps, int threadCount) {
        ExecutorService executor = Executors.newFixedThreadPool(threadCount);
        try {
            steps.stream()
                    .map(step -> CompletableFuture.runAsync(step, executor))
                    .toList()
                    .forEach(CompletableFuture::join);
        } finally {
            executor.shutdownNow();
        }
    }
}
