package dev.attest.store.engine;

import dev.attest.store.StoreOptions;
import dev.attest.store.table.MemoryPool;

/** The parts of one memory budget. */
record SharedMemory(MemoryPool memtables, MemoryPool indexes, MemoryPool caches) {
    static SharedMemory divideBudget(StoreOptions options) {
        long budgetBytes = options.memoryBudgetBytes();
        MemoryPool indexes = MemoryPool.createGrowingPool(options.getBaseIndexBytes(), options.maxIndexBytes());
        return new SharedMemory(new MemoryPool(budgetBytes / 4), indexes, new MemoryPool(budgetBytes / 8, indexes));
    }
}
