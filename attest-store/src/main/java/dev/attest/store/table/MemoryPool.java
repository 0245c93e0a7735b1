package dev.attest.store.table;

import dev.attest.store.memory.MemoryLimit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One part of the memory budget, shared by all tasks of a directory. Thread-safe. */
public final class MemoryPool {
    private static final Logger LOG = LoggerFactory.getLogger(MemoryPool.class);

    /** Below this share for all, active accounts gain priority, gradually so that no small change reloads everything. */
    private static final double MIN_EQUAL_SHARE = 0.75;

    private static final double TRANSITION_WIDTH = 0.125;

    /** The whole demand, and the margin that a filter needs to grow. */
    private static final double MAX_USEFUL_SHARE = 1.05;

    /** Fits any machine, so a start with less does not spend time on reading the limit. */
    private static final long SMALL_DEMAND_BYTES = 32 << 20;

    private final long baseLimitBytes;
    private final LongSupplier maxLimitBytes;
    private volatile long limitBytes;
    private final AtomicLong warningThresholdBytes = new AtomicLong();
    private final @Nullable MemoryPool lender;
    private final AtomicLong usedBytes = new AtomicLong();
    private final AtomicLong activeDemandBytes = new AtomicLong();
    private final AtomicLong standbyDemandBytes = new AtomicLong();
    private final AtomicInteger accountCount = new AtomicInteger();

    public MemoryPool(long limitBytes) {
        this(limitBytes, null);
    }

    /** Creates a pool that can also use most of what {@code lender} does not need at the moment. */
    public MemoryPool(long limitBytes, @Nullable MemoryPool lender) {
        this(limitBytes, () -> 0, lender);
    }

    private MemoryPool(long baseLimitBytes, LongSupplier maxLimitBytes, @Nullable MemoryPool lender) {
        this.baseLimitBytes = baseLimitBytes;
        this.maxLimitBytes = maxLimitBytes;
        this.lender = lender;
        limitBytes = baseLimitBytes;
    }

    /** Creates a pool outside the heap, whose limit follows {@code maxLimitBytes}, unless that returns 0. */
    public static MemoryPool createGrowingPool(long baseLimitBytes, LongSupplier maxLimitBytes) {
        return new MemoryPool(baseLimitBytes, maxLimitBytes, null);
    }

    /** Follows a change of the memory that a {@linkplain #createGrowingPool growing pool} can have. */
    public void updateLimit() {
        if (getDemandBytes() > Math.min(baseLimitBytes / 2, SMALL_DEMAND_BYTES)) {
            long byteCount = maxLimitBytes.getAsLong();
            limitBytes = MemoryLimit.clampToCapacity(byteCount == 0 ? baseLimitBytes : byteCount);
        }
    }

    long getGrowthBytes() {
        return Math.max(0, limitBytes - baseLimitBytes);
    }

    /** Returns the memory that all accounts could use. */
    long getDemandBytes() {
        return usedBytes.get() + activeDemandBytes.get() + standbyDemandBytes.get();
    }

    public MemoryAccount openAccount() {
        accountCount.incrementAndGet();
        return new MemoryAccount(this);
    }

    public long getLimitBytes() {
        return limitBytes + (lender == null ? 0 : lender.getIdleBytes() / 4 * 3);
    }

    public long getUsedBytes() {
        return usedBytes.get();
    }

    public int getAccountCount() {
        return accountCount.get();
    }

    /** Returns the limit divided by the number of open accounts. */
    public long getFairShareBytes() {
        return getLimitBytes() / Math.max(1, accountCount.get());
    }

    long addBytes(long byteCount) {
        return usedBytes.addAndGet(byteCount);
    }

    void addElasticDemand(MemoryAccount.Priority priority, long byteCount) {
        (priority == MemoryAccount.Priority.ACTIVE ? activeDemandBytes : standbyDemandBytes).addAndGet(byteCount);
        if (byteCount > 0) {
            updateLimit();
            logShortage();
        }
    }

    /** Warns when lookups become noticeably slower, and again whenever the demand has doubled. */
    private void logShortage() {
        long demandBytes = activeDemandBytes.get();
        long thresholdBytes = warningThresholdBytes.get();
        if (demandBytes > Math.max(thresholdBytes, limitBytes / 2 * 3)
                && warningThresholdBytes.compareAndSet(thresholdBytes, 2 * demandBytes)) {
            LOG.warn(
                    "The filters of the running tasks need {} bytes, but the memory budget has {} for them. Lookups are slower until the worker has more memory outside its heap; see docs/sizing.md",
                    demandBytes,
                    limitBytes);
        }
    }

    /** A slight shortage is shared equally, so that a failover reloads and truncates nothing (journal/failover.md). */
    double getElasticShare(MemoryAccount.Priority priority) {
        double freeBytes = (double) Math.max(0, limitBytes - usedBytes.get());
        long activeBytes = activeDemandBytes.get();
        long standbyBytes = standbyDemandBytes.get();
        double equalShare = freeBytes / Math.max(1, activeBytes + standbyBytes);
        double prioritizedShare = priority == MemoryAccount.Priority.ACTIVE
                ? freeBytes / Math.max(1, activeBytes)
                : Math.max(0, freeBytes - activeBytes) / Math.max(1, standbyBytes);
        double priorityWeight = Math.max(0, (MIN_EQUAL_SHARE - equalShare) / TRANSITION_WIDTH);
        return priorityWeight >= 1
                ? prioritizedShare
                : equalShare + priorityWeight * (Math.min(MAX_USEFUL_SHARE, prioritizedShare) - equalShare);
    }

    private long getIdleBytes() {
        return Math.max(0, baseLimitBytes - getDemandBytes());
    }

    void closeAccount(long byteCount) {
        usedBytes.addAndGet(-byteCount);
        accountCount.decrementAndGet();
    }
}
