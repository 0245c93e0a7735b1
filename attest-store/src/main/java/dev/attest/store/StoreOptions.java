package dev.attest.store;

import java.util.function.LongSupplier;

/**
 * The limits of one state directory.
 *
 * @param memoryBudgetBytes shared by all tasks: 1/4 for memtables, 5/8 for filters and indexes, 1/8 for caches
 * @param memtableBytes the memtable size of one task that starts a checkpoint
 * @param checkpointIntervalMs the longest time that an applied commit waits for a checkpoint, with up to 256 tasks
 * @param backgroundBytesPerSecond the average read rate of merges
 * @param maxConcurrentMerges should be below the executor's thread count, so that checkpoints never wait for a merge
 * @param scrubBytesPerSecond the average read rate of the scrubber; 0 disables it
 * @param mergeFanIn the number of runs of similar size that starts a merge
 * @param sweepSlackBytes the changelog bytes per key-value store, beyond its live size, that one sweep spans
 * @param maxIndexBytes returns the limit of filters and indexes, which are outside the heap, or 0 for their part of the budget
 */
public record StoreOptions(
        long memoryBudgetBytes,
        long memtableBytes,
        long checkpointIntervalMs,
        long backgroundBytesPerSecond,
        int maxConcurrentMerges,
        long scrubBytesPerSecond,
        int mergeFanIn,
        long sweepSlackBytes,
        LongSupplier maxIndexBytes) {
    public StoreOptions {
        if (memoryBudgetBytes < 1
                || memtableBytes < 1
                || checkpointIntervalMs < 1
                || backgroundBytesPerSecond < 1
                || maxConcurrentMerges < 1
                || scrubBytesPerSecond < 0
                || mergeFanIn < 2
                || sweepSlackBytes < 1) {
            throw new IllegalArgumentException("store options must be positive, and mergeFanIn at least 2");
        }
    }

    /** Creates options under which filters and indexes stay within their part of {@code memoryBudgetBytes}. */
    public StoreOptions(
            long memoryBudgetBytes,
            long memtableBytes,
            long checkpointIntervalMs,
            long backgroundBytesPerSecond,
            int maxConcurrentMerges,
            long scrubBytesPerSecond,
            int mergeFanIn,
            long sweepSlackBytes) {
        this(
                memoryBudgetBytes,
                memtableBytes,
                checkpointIntervalMs,
                backgroundBytesPerSecond,
                maxConcurrentMerges,
                scrubBytesPerSecond,
                mergeFanIn,
                sweepSlackBytes,
                FixedLimit.NONE);
    }

    private enum FixedLimit implements LongSupplier {
        NONE;

        @Override
        public long getAsLong() {
            return 0;
        }
    }

    /** Returns the production settings for a memory budget. */
    public static StoreOptions forMemoryBudget(long memoryBudgetBytes) {
        return new StoreOptions(memoryBudgetBytes, 16 << 20, 30_000, 200 << 20, 1, 2 << 20, 4, 8 << 20);
    }

    /** Returns settings under which tens of records cause flushes, merges, sweeps, evictions and scrubbing. */
    public static StoreOptions forTests() {
        return new StoreOptions(256 << 10, 2 << 10, 500, 64 << 20, 2, 16 << 10, 2, 512);
    }

    /** Returns the part of {@code memoryBudgetBytes} for filters and indexes. */
    public long getBaseIndexBytes() {
        return memoryBudgetBytes / 8 * 5;
    }

    public StoreOptions withMemoryBudgetBytes(long value) {
        return new StoreOptions(
                value,
                memtableBytes,
                checkpointIntervalMs,
                backgroundBytesPerSecond,
                maxConcurrentMerges,
                scrubBytesPerSecond,
                mergeFanIn,
                sweepSlackBytes,
                maxIndexBytes);
    }

    public StoreOptions withMaxIndexBytes(LongSupplier value) {
        return new StoreOptions(
                memoryBudgetBytes,
                memtableBytes,
                checkpointIntervalMs,
                backgroundBytesPerSecond,
                maxConcurrentMerges,
                scrubBytesPerSecond,
                mergeFanIn,
                sweepSlackBytes,
                value);
    }

    public StoreOptions withMemtableBytes(long value) {
        return new StoreOptions(
                memoryBudgetBytes,
                value,
                checkpointIntervalMs,
                backgroundBytesPerSecond,
                maxConcurrentMerges,
                scrubBytesPerSecond,
                mergeFanIn,
                sweepSlackBytes,
                maxIndexBytes);
    }

    public StoreOptions withCheckpointIntervalMs(long value) {
        return new StoreOptions(
                memoryBudgetBytes,
                memtableBytes,
                value,
                backgroundBytesPerSecond,
                maxConcurrentMerges,
                scrubBytesPerSecond,
                mergeFanIn,
                sweepSlackBytes,
                maxIndexBytes);
    }

    /** Returns the size of an executor in which other jobs always leave a thread to checkpoints. */
    public int getMinBackgroundThreadCount() {
        return maxConcurrentMerges + 5;
    }
}
