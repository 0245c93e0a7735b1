package dev.attest.store.engine;

import dev.attest.store.StoreOptions;
import dev.attest.store.io.FileSystem;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * What the tasks of one state directory share.
 *
 * @param uncommittedOwnerCount the recovering tasks that have yet to apply a commit of their own
 */
record SharedResources(
        FileSystem fileSystem,
        StoreOptions options,
        SharedMemory memory,
        JobQueue jobs,
        MergeSpace mergeSpace,
        AtomicInteger recoveringCount,
        AtomicInteger uncommittedOwnerCount,
        AtomicInteger rebuildingOwnerCount) {
    static SharedResources create(FileSystem fileSystem, StoreOptions options, Executor executor) {
        return new SharedResources(
                fileSystem,
                options,
                SharedMemory.divideBudget(options),
                new JobQueue(executor, options),
                new MergeSpace(),
                new AtomicInteger(),
                new AtomicInteger(),
                new AtomicInteger());
    }
}
