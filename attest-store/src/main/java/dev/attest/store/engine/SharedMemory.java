package dev.attest.store.engine;

import dev.attest.store.table.MemoryPool;

/** The parts of one memory budget. */
record SharedMemory(MemoryPool memtables, MemoryPool indexes, MemoryPool caches) {
    static SharedMemory divideBudget(long budgetBytes) {
        MemoryPool indexes = new MemoryPool(budgetBytes / 8 * 5);
        return new SharedMemory(new MemoryPool(budgetBytes / 4), indexes, new MemoryPool(budgetBytes / 8, indexes));
    }
}
