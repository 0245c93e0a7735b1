package dev.attest.store.engine;

import dev.attest.store.StoreOptions;
import dev.attest.store.io.FileSystem;
import java.util.concurrent.Executor;

/** What the tasks of one state directory share. */
record SharedResources(
        FileSystem fileSystem,
        StoreOptions options,
        SharedMemory memory,
        TrackingExecutor executor,
        JobQueue merges,
        JobQueue scrubs) {
    static SharedResources create(FileSystem fileSystem, StoreOptions options, Executor executor) {
        return new SharedResources(
                fileSystem,
                options,
                SharedMemory.divideBudget(options.memoryBudgetBytes()),
                new TrackingExecutor(executor),
                new JobQueue(executor, options.maxConcurrentMerges(), options.backgroundBytesPerSecond()),
                new JobQueue(executor, 1, options.scrubBytesPerSecond()));
    }
}
