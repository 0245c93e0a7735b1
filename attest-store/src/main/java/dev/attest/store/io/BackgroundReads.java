package dev.attest.store.io;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;

/**
 * One batch of lookups that runs on other threads while its caller works on other tasks ({@code journal/background-lookups.md}).
 * Files and memory can be released meanwhile, so a failure only means that the caller must repeat the lookups itself.
 */
public final class BackgroundReads {
    /** Waking a thread costs about as much CPU time as a read. */
    private static final int READS_PER_THREAD = 4;

    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private final AtomicInteger unfinishedCount;
    private volatile boolean isDiscarded;

    /** Calls {@code read} on {@code executor}, once for each index below {@code readCount}. */
    public BackgroundReads(int readCount, IntConsumer read, Executor executor) {
        int groupCount = (readCount + READS_PER_THREAD - 1) / READS_PER_THREAD;
        unfinishedCount = new AtomicInteger(groupCount);
        if (readCount == 0) {
            completion.complete(null);
        }
        for (int group = 0; group < groupCount; group++) {
            int start = group * READS_PER_THREAD;
            executor.execute(() -> runReads(read, start, Math.min(readCount, start + READS_PER_THREAD)));
        }
    }

    private void runReads(IntConsumer read, int start, int end) {
        boolean hasRead = false;
        try {
            for (int index = start; index < end && !isDiscarded; index++) {
                read.accept(index);
            }
            hasRead = true;
        } catch (RuntimeException e) {
            // The repetition reports a failure that persists.
        } finally {
            if (!hasRead) {
                isDiscarded = true;
            }
            if (unfinishedCount.decrementAndGet() == 0) {
                completion.complete(null);
            }
        }
    }

    /** Completes normally, whatever the outcome. */
    public CompletableFuture<Void> getCompletion() {
        return completion;
    }

    /** Returns whether all reads have succeeded, which makes their results visible. Otherwise the remaining ones are skipped. */
    public boolean finishReads() {
        if (!completion.isDone()) {
            isDiscarded = true;
        }
        return !isDiscarded;
    }
}
