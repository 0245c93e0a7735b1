package dev.attest.store.table;

import dev.attest.store.StoreOptions;
import java.util.concurrent.Semaphore;

/**
 * What a table receives from its task store.
 *
 * @param indexMemory for filters and indexes
 * @param cacheMemory for cached entries
 * @param lookupPermits one for each key-value lookup in the background whose result a task has not taken yet
 * @param sweepPermits one for each such step of a sweep
 */
public record TableContext(
        String name,
        StoreOptions options,
        MemoryAccount indexMemory,
        MemoryAccount cacheMemory,
        Semaphore lookupPermits,
        Semaphore sweepPermits) {
    /** Creates the context of a table without lookups in the background. */
    public TableContext(String name, StoreOptions options, MemoryAccount indexMemory, MemoryAccount cacheMemory) {
        this(name, options, indexMemory, cacheMemory, new Semaphore(0), new Semaphore(0));
    }
}
