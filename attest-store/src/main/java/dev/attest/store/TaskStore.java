package dev.attest.store;

import dev.attest.store.error.CorruptionException;
import dev.attest.store.error.StoreException;
import dev.attest.store.error.UnsupportedFormatException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The committed state of all stores of one task. Self-describing: it holds whatever stores its commit records name.
 *
 * <p>One thread at a time calls it, and no call waits for background work except {@link #close}, which may only wait
 * for a job that is already executing. After any {@link StoreException} only {@link #wipe} and {@link #close} are
 * allowed.
 */
public interface TaskStore extends AutoCloseable {
    /** Returns the finding at open. Unless it is intact or absent, only {@link #wipe} and {@link #close} are allowed. */
    Evidence getEvidence();

    /** Returns the last applied commit, or null if the store is empty. */
    @Nullable
    CommitPoint getLastCommit();

    /** Returns the commit that the durable manifest names, or null if there is none. */
    @Nullable
    CommitPoint getDurableCommit();

    /** Returns the definitions of the stores that the state has. */
    List<StoreDefinition> listStores();

    /** Returns whether the store holds the whole state at its last commit: false during a rebuild, true when empty. */
    boolean isComplete();

    /** The role is {@link CopyRole#STANDBY} at first. */
    void setRole(CopyRole role);

    /** Sets the number of records that wait for this task. A long backlog makes the load of its filters urgent. */
    void setInputLag(long recordCount);

    /**
     * Limits the commits that are sealed from now on, though none has an older format than its parent. It is
     * {@link FeatureLevel#LEVEL_1} at first, and can rise while a write buffer is open.
     */
    void setFeatureLevel(FeatureLevel level);

    /** Returns whether lookups run at full speed. After opening, they read filters from disk until those are loaded. */
    boolean isWarm();

    /**
     * Tells an empty store the last commit of the log that it is about to apply, or null if the log has none. The store
     * then skips the key-value changes that a later sweep supersedes, and is incomplete before that commit.
     */
    void planRebuild(@Nullable CommitRecord lastCommit);

    /**
     * The only write method. An empty store accepts any record as its base; otherwise the record must be the child of
     * the last commit. Drops the sealed layer of the write buffer that produced the record.
     */
    void apply(CommittedRecord record);

    /**
     * Compares the header and the digests of the last commit with {@code logged}, the log's record with that commit's hash.
     *
     * @throws CorruptionException if they differ
     */
    void verifyLastCommit(CommitRecord logged);

    /**
     * Returns whether a complete store must pass {@link #startAudit} before it may run its task: its manifest says that
     * entries have expired, and no commit has the digests that would confirm it.
     */
    boolean needsAudit();

    /** Returns the comparison with the changelog, or null while runs are scanned. A commit in between repeats the scan. */
    @Nullable
    DigestMigration startAudit();

    /** Returns the migration that a complete store needs, or null if it needs none or is not ready for it yet. */
    @Nullable
    DigestMigration startDigestMigration();

    /** Returns whether the caller must stop adding data until background work has freed memory. */
    boolean isBackpressured();

    /** Installs finished background work, rethrows its failure, and starts checkpoints, merges and scrubbing when due. */
    void runMaintenance(long nowMs);

    /** Returns whether the files can have erased entries, which further calls of {@link #runMaintenance} remove. */
    boolean isPurgePending();

    /** Starts a checkpoint of the last commit as soon as possible; {@link #getDurableCommit} shows its completion. */
    void requestCheckpoint();

    /**
     * Returns whether {@link #openWriteBuffer} would return quickly. If not, a large rebuilt store is being verified in
     * the background, which {@link #runMaintenance} advances.
     */
    boolean prepareWriteBuffer();

    /**
     * Opens an empty write buffer on a complete store, verifies what a rebuild can verify, and invalidates any earlier
     * buffer. A definition that the state lacks is a new, empty store.
     *
     * @throws UnsupportedFormatException if the state has a store that {@code definitions} lacks or gives another kind
     */
    WriteBuffer openWriteBuffer(List<StoreDefinition> definitions);

    /** Returns a view of the last commit that excludes the write buffer. Valid until the next call on this store. */
    StateReader readCommitted();

    /**
     * Emits the complete committed state as the next commits of {@code chain}, each of about {@code targetBytes}. A copy
     * that applies the first one discards its state, so the caller must commit all of them in one transaction.
     */
    void exportState(CommitChain chain, InputProgress progress, int targetBytes, Consumer<CommitRecord> records);

    /**
     * Starts a rewrite, in records of about {@code targetBytes}, of a complete store whose last commit ends {@code chain}
     * and is not in format version 1. Until it is closed, maintenance pauses and the write buffer must not be sealed.
     */
    Rewrite openRewrite(CommitChain chain, int targetBytes);

    /** Pins the durable checkpoint, or returns null unless the digests of its commit can prove it. */
    @Nullable
    PinnedCheckpoint pinCheckpoint();

    long getDiskBytes();

    /** Durably revokes the manifest, then deletes the files. The store is then empty and usable. */
    void wipe();

    /**
     * Starts a {@link #wipe} whose sync and deletions run in the background. Until {@link #pollWipe} returns true, the
     * store is unusable. If it is closed earlier, the next open finds no manifest and deletes the remaining files.
     */
    void startWipe();

    /** Returns whether no wipe is in progress, and rethrows the failure of one that has ended. */
    boolean pollWipe(long nowMs);

    /** Releases memory and descriptors without a checkpoint. Never throws. */
    @Override
    void close();
}
