package dev.attest.store.table;

/** One task's use of a {@link MemoryPool}. Closing or wiping the task releases all of it. Thread-safe. */
public final class MemoryAccount implements AutoCloseable {
    private final MemoryPool pool;
    private long usedBytes;
    private long elasticDemandBytes;
    private boolean isClosed;

    MemoryAccount(MemoryPool pool) {
        this.pool = pool;
    }

    /** Reserves memory that the caller can work without, more slowly. Returns false if the pool is full. */
    public synchronized boolean tryReserve(long byteCount) {
        if (isClosed || pool.getUsedBytes() + byteCount > pool.getLimitBytes()) {
            return false;
        }
        reserve(byteCount);
        return true;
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

    /** Changes the memory that the caller could use, of which it holds at most {@link #getElasticShare}. */
    public synchronized void addElasticDemand(long byteCount) {
        if (!isClosed) {
            elasticDemandBytes += byteCount;
            pool.addElasticDemand(byteCount);
        }
    }

    /** Returns the pool's unreserved memory divided by the elastic demand of all accounts. It can exceed 1. */
    public double getElasticShare() {
        return pool.getElasticShare();
    }

    /** Returns whether the pool is above its limit and this account above its fair share. */
    public synchronized boolean shouldShrink() {
        return pool.getUsedBytes() > pool.getLimitBytes() && usedBytes > pool.getFairShareBytes();
    }

    @Override
    public synchronized void close() {
        if (!isClosed) {
            isClosed = true;
            pool.addElasticDemand(-elasticDemandBytes);
            pool.closeAccount(usedBytes);
        }
    }
}
