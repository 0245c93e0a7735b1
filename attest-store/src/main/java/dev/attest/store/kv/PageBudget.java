package dev.attest.store.kv;

import dev.attest.store.table.MemoryAccount;

/**
 * The memory for the pages of one store's runs. A missing page costs a read for every lookup, unlike a missing word of a
 * set's filter, so the first part of it is reserved and only the rest shrinks with the filters.
 */
final class PageBudget {
    private final MemoryAccount memory;
    private long reservedBytes;
    private long elasticBytes;

    PageBudget(MemoryAccount memory) {
        this.memory = memory;
    }

    /** Changes the size of all pages by {@code byteCount}, and follows a change of the task's role or share. */
    void updateDemand(long byteCount) {
        long pageBytes = reservedBytes + elasticBytes + byteCount;
        long newReservedBytes = Math.max(0, Math.min(pageBytes, reservedBytes + memory.getReservableBytes()));
        if (byteCount != 0 || newReservedBytes != reservedBytes) {
            memory.reserve(newReservedBytes - reservedBytes);
            memory.addElasticDemand(pageBytes - newReservedBytes - elasticBytes);
            reservedBytes = newReservedBytes;
            elasticBytes = pageBytes - newReservedBytes;
        }
    }

    boolean isShort() {
        return getLimitBytes() < reservedBytes + elasticBytes;
    }

    double getLimitBytes() {
        return elasticBytes == 0 ? reservedBytes : reservedBytes + memory.getElasticShare() * elasticBytes;
    }
}
