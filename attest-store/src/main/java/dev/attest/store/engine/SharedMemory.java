package dev.attest.store.engine;

import dev.attest.store.StoreOptions;
import dev.attest.store.table.MemoryPool;
import java.util.concurrent.Semaphore;

/** The parts of one memory budget. See {@link dev.attest.store.table.TableContext} for the permits. */
record SharedMemory(
        MemoryPool memtables, MemoryPool indexes, MemoryPool caches, Semaphore lookupPermits, Semaphore sweepPermits) {
    /** Each can keep a value of 8 KB, and the pages that it has read. */
    private static final int MAX_BACKGROUND_LOOKUP_COUNT = 8_192;

    /** Each keeps 0.5 to 4 MiB of entries. */
    private static final int MAX_BACKGROUND_SWEEP_COUNT = 16;

    static SharedMemory divideBudget(StoreOptions options) {
        long budgetBytes = options.memoryBudgetBytes();
        MemoryPool indexes = MemoryPool.createGrowingPool(options.getBaseIndexBytes(), options.maxIndexBytes());
        return new SharedMemory(
                new MemoryPool(budgetBytes / 4),
                indexes,
                new MemoryPool(budgetBytes / 8, indexes),
                new Semaphore(MAX_BACKGROUND_LOOKUP_COUNT),
                new Semaphore(MAX_BACKGROUND_SWEEP_COUNT));
    }
}
