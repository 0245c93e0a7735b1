package dev.attest.store.table;

import dev.attest.store.memory.MemoryRegion;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** One task's use of a {@link MemoryPool}. Closing or wiping the task releases all of it. Thread-safe. */
public final class MemoryAccount implements AutoCloseable {
    /** In a severe shortage standby accounts, which serve no lookups, share only the elastic memory that the active ones leave. */
    public enum Priority {
        ACTIVE,
        STANDBY
    }

    private final MemoryPool pool;
    private final Set<MemoryRegion> regions = ConcurrentHashMap.newKeySet();
    private Priority priority = Priority.STANDBY;
    private long usedBytes;
    private long elasticDemandBytes;
    private boolean isClosed;

    MemoryAccount(MemoryPool pool) {
        this.pool = pool;
    }

    /** Returns memory outside the heap, which the caller has reserved or demanded. {@link #close} releases it at the latest. */
    public MemoryRegion createRegion(long capacityBytes) {
        MemoryRegion region = new MemoryRegion(capacityBytes, regions::remove);
        regions.add(region);
        return region;
    }

    /** Returns the bytes in the regions that have not been released. */
    public long getRegionBytes() {
        return regions.stream().mapToLong(MemoryRegion::getLength).sum();
    }

    /** Reserves memory that the caller needs, even above the limit. */
    public synchronized void reserve(long byteCount) {
        if (!isClosed) {
            usedBytes += byteCount;
            pool.addBytes(byteCount);
        }
    }

    public void release(long byteCount) {
        reserve(-byteCount);
    }

    /**
     * Returns how much the caller may still reserve of memory that it could do without: an active account stays within a
     * quarter of its fair share. A negative result asks for a release.
     */
    public synchronized long getReservableBytes() {
        return (priority == Priority.ACTIVE ? pool.getFairShareBytes() / 4 : 0) - usedBytes;
    }

    /** Changes the memory that the caller could use, of which it holds at most {@link #getElasticShare}. */
    public synchronized void addElasticDemand(long byteCount) {
        if (!isClosed) {
            elasticDemandBytes += byteCount;
            pool.addElasticDemand(priority, byteCount);
        }
    }

    public synchronized void setPriority(Priority newPriority) {
        long demandBytes = elasticDemandBytes;
        addElasticDemand(-demandBytes);
        priority = newPriority;
        addElasticDemand(demandBytes);
    }

    /** Returns the unreserved memory for this priority divided by its accounts' elastic demand. It can exceed 1. */
    public synchronized double getElasticShare() {
        return pool.getElasticShare(priority);
    }

    /** Returns the {@link #getElasticShare} of the active accounts, whatever the priority of this one. */
    public double getActiveElasticShare() {
        return pool.getElasticShare(Priority.ACTIVE);
    }

    /** Returns how far the limit of a growing pool is above its initial value. */
    public long getPoolGrowthBytes() {
        return pool.getGrowthBytes();
    }

    /** Returns the memory that all accounts of the pool could use. */
    public long getPoolDemandBytes() {
        return pool.getDemandBytes();
    }

    public long getFairShareBytes() {
        return pool.getFairShareBytes();
    }

    /** Returns the bytes to release until the pool is within its limit or this account within its fair share. */
    public synchronized long getExcessBytes() {
        return Math.max(0, Math.min(pool.getUsedBytes() - pool.getLimitBytes(), usedBytes - pool.getFairShareBytes()));
    }

    @Override
    public synchronized void close() {
        if (!isClosed) {
            isClosed = true;
            regions.forEach(MemoryRegion::release);
            pool.addElasticDemand(priority, -elasticDemandBytes);
            pool.closeAccount(usedBytes);
        }
    }
}
