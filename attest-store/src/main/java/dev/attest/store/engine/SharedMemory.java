package dev.attest.store.engine;

import dev.attest.store.table.MemoryPool;

/** The parts of one memory budget. */
record SharedMemory(MemoryPool memtables, MemoryPool indexes, MemoryPool caches) {
    static SharedMemory divideBudget(long budgetBytes) {
        return new SharedMemory(
                new MemoryPool(budgetBytes / 4), new MemoryPool(budgetBytes / 8 * 5), new MemoryPool(budgetBytes / 8));
    }
}
