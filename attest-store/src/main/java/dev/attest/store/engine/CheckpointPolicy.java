package dev.attest.store.engine;

import dev.attest.store.CopyRole;
import dev.attest.store.StoreOptions;
import dev.attest.store.table.MemoryAccount;
import dev.attest.store.table.MemoryPool;
import java.util.random.RandomGenerator;

/** Decides when a task checkpoints, and when it must stop adding data. */
final class CheckpointPolicy implements AutoCloseable {
    /** The changelog that a whole worker replays after a crash, in units of {@link StoreOptions#memtableBytes}. */
    private static final int REPLAY_LIMIT = 8;

    /** With fewer tasks the interval shrinks in proportion, because a new JVM replays slowly (journal/start-up.md). */
    private static final int FULL_INTERVAL_TASK_COUNT = 60;

    private static final int MIN_INTERVAL_TASK_COUNT = 10;

    /**
     * With more tasks the interval grows in proportion, unless the task has {@link #MAX_DEFERRED_COMMIT_COUNT} commits: a
     * checkpoint of any size takes as long as a replay of those (journal/many-partitions.md).
     */
    private static final int MAX_FULL_INTERVAL_TASK_COUNT = 256;

    private static final int MAX_DEFERRED_COMMIT_COUNT = 64;

    /** Below this fraction of {@link StoreOptions#memtableBytes}, creating and syncing files dominates a checkpoint. */
    private static final int SMALL_MEMTABLE_DIVISOR = 16;

    /** A small memtable is flushed at this multiple of its share of the free memory, so the largest go first. */
    private static final int FREE_SHARE_FACTOR = 8;

    /** An owner, and at first a standby, accepts this many times {@link StoreOptions#memtableBytes} during a flush. */
    private static final int OWNER_LIMIT_FACTOR = 2;

    private static final int STANDBY_LIMIT_FACTOR = 4;

    /** A larger flush gains nothing, because the disk's bandwidth limits it and not its syncs. */
    private static final long MAX_GROWN_LIMIT_BYTES = 256L << 20;

    /**
     * Without free memory, an owner flushes each commit by itself. A standby joins this many in one flush, or it would
     * never overtake its owner (journal/standby-without-memory.md).
     */
    private static final int STANDBY_BATCH_COMMIT_COUNT = 4;

    /** Such flushes can together exceed the pool's limit by half, or by this if it is more. */
    private static final long MIN_SLACK_BYTES = 1 << 20;

    private static final long UNSET = Long.MIN_VALUE;

    private final StoreOptions options;
    private final MemoryPool pool;
    private final MemoryAccount account;
    private final long intervalMs;
    private long nextIntervalMs;
    private long standbyLimitBytes;
    private long activeBytes;
    private long frozenBytes;
    private long changelogBytes;
    private long commitCount;
    private long firstChangeTimeMs = UNSET;
    private boolean isRequested;

    CheckpointPolicy(StoreOptions options, MemoryPool pool, RandomGenerator random) {
        this.options = options;
        this.pool = pool;
        account = pool.openAccount();
        standbyLimitBytes = STANDBY_LIMIT_FACTOR * options.memtableBytes();
        // Tasks that start together must not checkpoint together.
        long jitterMs = random.nextLong(options.checkpointIntervalMs() / 4 + 1);
        intervalMs = options.checkpointIntervalMs() - jitterMs;
        // From an eighth of the interval on, or each crash of a short-lived process would lengthen all replays.
        nextIntervalMs = options.checkpointIntervalMs() - jitterMs / 2 * 7;
    }

    void recordCommit(long recordBytes, long memtableBytes) {
        changelogBytes += recordBytes;
        commitCount++;
        account.reserve(memtableBytes - activeBytes);
        activeBytes = memtableBytes;
    }

    void requestCheckpoint() {
        isRequested = changelogBytes > 0;
    }

    /** Returns whether a checkpoint follows within the checkpoint interval. */
    boolean isPending() {
        return changelogBytes > 0;
    }

    /** While {@code isAnyTaskRecovering}, the interval does not shrink with the task count, because input waits for the core. */
    boolean isDue(long nowMs, boolean isComplete, boolean isAnyTaskRecovering) {
        if (changelogBytes == 0) {
            return false;
        }
        if (firstChangeTimeMs == UNSET) {
            firstChangeTimeMs = nowMs;
        }
        long replayLimitBytes =
                options.memtableBytes() * REPLAY_LIMIT / Math.min(pool.getAccountCount(), 16 * REPLAY_LIMIT);
        long dueMs = isComplete ? computeScaledIntervalMs() : intervalMs;
        return isRequested
                || Math.abs(nowMs - firstChangeTimeMs) >= (isAnyTaskRecovering ? Math.max(dueMs, intervalMs) : dueMs)
                || activeBytes >= options.memtableBytes()
                || (isComplete && changelogBytes >= replayLimitBytes)
                || mustReleaseMemory();
    }

    private boolean mustReleaseMemory() {
        long freeBytes = pool.getLimitBytes() - pool.getUsedBytes();
        return 2 * freeBytes < pool.getLimitBytes()
                && 2 * activeBytes > pool.getFairShareBytes()
                && activeBytes
                        >= Math.min(
                                options.memtableBytes() / SMALL_MEMTABLE_DIVISOR,
                                FREE_SHARE_FACTOR * freeBytes / pool.getAccountCount());
    }

    private long computeScaledIntervalMs() {
        if (pool.getAccountCount() > MAX_FULL_INTERVAL_TASK_COUNT && commitCount < MAX_DEFERRED_COMMIT_COUNT) {
            return intervalMs * pool.getAccountCount() / MAX_FULL_INTERVAL_TASK_COUNT;
        }
        int taskCount = Math.max(MIN_INTERVAL_TASK_COUNT, Math.min(FULL_INTERVAL_TASK_COUNT, pool.getAccountCount()));
        return nextIntervalMs * taskCount / FULL_INTERVAL_TASK_COUNT;
    }

    /** True only while a checkpoint is due or running, so that it always ends. */
    boolean isBackpressured(CopyRole role) {
        long limitBytes = role == CopyRole.STANDBY ? standbyLimitBytes : OWNER_LIMIT_FACTOR * options.memtableBytes();
        return activeBytes >= limitBytes
                || (account.getExcessBytes() > 0 && !(role == CopyRole.STANDBY && isBatchIncomplete()));
    }

    /** Returns whether the next flush has too few commits, and the pool has slack for another. */
    private boolean isBatchIncomplete() {
        long slackBytes = Math.max(MIN_SLACK_BYTES, pool.getLimitBytes() / 2);
        return commitCount > 0
                && commitCount < STANDBY_BATCH_COMMIT_COUNT
                && frozenBytes == 0
                && pool.getUsedBytes() < pool.getLimitBytes() + slackBytes;
    }

    void recordFreeze() {
        nextIntervalMs = intervalMs;
        // A standby's flushes double for as long as they limit its replay, so that it overtakes an owner on an equal
        // disk.
        standbyLimitBytes = Math.max(
                STANDBY_LIMIT_FACTOR * options.memtableBytes(), Math.min(MAX_GROWN_LIMIT_BYTES, 2 * activeBytes));
        frozenBytes = activeBytes;
        activeBytes = 0;
        changelogBytes = 0;
        commitCount = 0;
        firstChangeTimeMs = UNSET;
        isRequested = false;
    }

    void recordFlush() {
        account.release(frozenBytes);
        frozenBytes = 0;
    }

    @Override
    public void close() {
        account.close();
    }
}
