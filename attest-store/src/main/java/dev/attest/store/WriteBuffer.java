package dev.attest.store;

import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Uncommitted writes of one task, on the heap only. It has an open layer and at most one sealed layer, whose
 * transaction is in flight. Reads go through both layers to the store. Used by the store's thread.
 */
public interface WriteBuffer extends StateReader {
    /** The result stays valid for the life of the buffer. */
    @Override
    KeyValueBuffer getKeyValueStore(String name);

    /** The result stays valid for the life of the buffer. */
    @Override
    WindowedSetBuffer getWindowedSet(String name);

    /** Makes the later commits expire the windowed set {@code name} as of {@code timeMs}, instead of their stream time. */
    void setExpiryTimeMs(String name, long timeMs);

    /** Charges the sweeps of later seals to {@code budget}. */
    void setSweepBudget(SweepBudget budget);

    /**
     * Follows a series of {@code prefetch} calls, and reads what they need from the files. On a slow disk it does so in the background,
     * and returns a future, after which the lookups do not wait. They are also right if they come earlier.
     */
    @Nullable
    CompletableFuture<?> startLookups();

    /** Returns the heap size of the open layer. */
    long getOpenBytes();

    /** Returns whether a key-value store needs further commits, whose sweeps move the rebuild start past an erasure. */
    boolean isPurging();

    /** Drops the writes since the last seal. */
    void discardOpenLayer();

    /**
     * Advances the sweep, computes the rebuild start, and seals the open layer as the child of the store's last commit.
     * The previous sealed record must have been applied.
     */
    CommitRecord seal(UUID sessionId, long claimOffset, InputProgress progress);
}
