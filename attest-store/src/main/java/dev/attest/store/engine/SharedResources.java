package dev.attest.store.engine;

import dev.attest.store.StoreOptions;
import dev.attest.store.io.FileSystem;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/** What the tasks of one state directory share. */
record SharedResources(
        FileSystem fileSystem,
        StoreOptions options,
        SharedMemory memory,
        TrackingExecutor executor,
        JobQueue merges,
        JobQueue scrubs,
        JobQueue standbyLoads,
        AtomicInteger recoveringCount,
        AtomicInteger rebuildingOwnerCount) {
    /** Merges and scrubbing wait for this fraction of the checkpoint interval: a restart needs the CPU and the disk. */
    private static final int START_DELAY_DIVISOR = 6;

    static SharedResources create(FileSystem fileSystem, StoreOptions options, Executor executor) {
        long startDelayMs = options.checkpointIntervalMs() / START_DELAY_DIVISOR;
        return new SharedResources(
                fileSystem,
                options,
                SharedMemory.divideBudget(options),
                new TrackingExecutor(executor),
                new JobQueue(executor, options.maxConcurrentMerges(), options.backgroundBytesPerSecond(), startDelayMs),
                new JobQueue(executor, 1, options.scrubBytesPerSecond(), startDelayMs),
                new JobQueue(executor, 1, options.backgroundBytesPerSecond(), 0),
                new AtomicInteger(),
                new AtomicInteger());
    }
}
