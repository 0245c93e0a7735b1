package dev.attest.store.table;

import dev.attest.store.StoreOptions;

/**
 * What a table receives from its task store.
 *
 * @param indexMemory for filters and indexes
 * @param cacheMemory for cached entries
 */
public record TableContext(String name, StoreOptions options, MemoryAccount indexMemory, MemoryAccount cacheMemory) {}
