package dev.attest.store.io;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One batch of independent reads. The calling thread runs them, and adds other threads only when it sees reads that wait
 * for the device: handing over a read from the page cache costs more than the read.
 */
final class ParallelReads {
    private static final long SLOW_READ_NANOS = 40_000;
    /** One slow read can be a preemption or a garbage collection. */
    private static final int MIN_SLOW_READ_COUNT = 2;

    static final int MAX_HELPER_COUNT = 31;

    private final int readCount;
    private final IntConsumer read;
    private final AtomicInteger nextRead;
    private final AtomicInteger unfinishedCount;
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private volatile @Nullable Throwable failure;

    private ParallelReads(int firstRead, int readCount, IntConsumer read) {
        this.readCount = readCount;
        this.read = read;
        nextRead = new AtomicInteger(firstRead);
        unfinishedCount = new AtomicInteger(readCount - firstRead);
    }

    /** Implements {@link FileSystem#runReads}. It completes even if {@code helpers} runs nothing. */
    static void runReads(int readCount, IntConsumer read, Executor helpers, LongSupplier nanoClock) {
        int slowCount = 0;
        long startNanos = readCount == 0 ? 0 : nanoClock.getAsLong();
        for (int doneCount = 1; doneCount <= readCount; doneCount++) {
            read.accept(doneCount - 1);
            long endNanos = nanoClock.getAsLong();
            slowCount += endNanos - startNanos >= SLOW_READ_NANOS ? 1 : 0;
            startNanos = endNanos;
            // One helper for every two slow reads that are expected to remain.
            long helperCount = (long) (readCount - doneCount) * slowCount / doneCount / 2;
            if (slowCount >= MIN_SLOW_READ_COUNT && helperCount > 0) {
                new ParallelReads(doneCount, readCount, read)
                        .runWithHelpers((int) Math.min(MAX_HELPER_COUNT, helperCount), helpers);
                return;
            }
        }
    }

    private void runWithHelpers(int helperCount, Executor helpers) {
        for (int helper = 0; helper < helperCount; helper++) {
            helpers.execute(this::runRemainingReads);
        }
        runRemainingReads();
        completion.join();
        Throwable cause = failure;
        if (cause instanceof Error error) {
            throw error;
        }
        if (cause != null) {
            throw (RuntimeException) cause;
        }
    }

    private void runRemainingReads() {
        for (int index = nextRead.getAndIncrement(); index < readCount; index = nextRead.getAndIncrement()) {
            try {
                if (failure == null) {
                    read.accept(index);
                }
            } catch (RuntimeException | Error e) {
                failure = e;
            }
            if (unfinishedCount.decrementAndGet() == 0) {
                completion.complete(null);
            }
        }
    }
}
