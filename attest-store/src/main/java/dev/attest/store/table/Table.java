package dev.attest.store.table;

import dev.attest.store.FormatVersion;
import dev.attest.store.RebuildStart;
import dev.attest.store.StoreDefinition;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.BackgroundReads;
import dev.attest.store.io.BlockFile;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One named store of a task: immutable files, memtables of committed data, and the uncommitted layers above them. Called
 * by the store's thread only. After any exception the table is discarded, so no method has to restore its invariants.
 *
 * <p>The <em>flushed commit</em> is the last one applied before the {@link #prepareFlush} of the last installed flush.
 * The files and the manifest section always describe exactly that commit. The task store owns all files: it opens them,
 * and closes and deletes those that {@link #getFiles} stops listing once no manifest names them.
 *
 * <p>At most one flush, one merge and one load are in flight. A flush and a merge are installed in any order, so a
 * flush neither reads nor replaces a file.
 */
public interface Table {
    /** Creates the tables of one kind. */
    interface Factory {
        Table createTable(TableContext context);

        /** Restores what {@link #writeManifest} wrote, in O(files). {@code files} has the order of {@link #getFiles}. */
        Table openTable(TableContext context, ByteReader section, List<BlockFile> files, FormatVersion version);
    }

    /**
     * Applies a committed section. The first section of a rebuild can come from the middle of a chain. A commit without
     * a section leaves the table unchanged.
     *
     * @param definition the definition that the writer used
     * @param isSealedLayer whether {@code section} came from this table's sealed layer, which is then dropped. If false,
     *     no buffer is open
     */
    void apply(TableCommit commit, StoreDefinition definition, ByteReader section, boolean isSealedLayer);

    /** Returns the count and digest as of the last applied commit. */
    TableSummary getSummary();

    /**
     * Returns this table's term of the state digest at the last applied commit, from the digests of its runs and
     * memtables. The state is complete. Reads no file unless {@link #isVerificationSlow}.
     */
    long computeDigest();

    /** Returns what {@link #computeDigest} will return once the sealed layer is applied. */
    long computeSealedDigest();

    /** Returns whether {@link #computeDigest} or {@link #openBuffer} would read much that {@link #prepareMerge} will. */
    boolean isVerificationSlow();

    /** Opens empty uncommitted layers on complete state, and verifies what a rebuild left unverified. */
    void openBuffer(StoreDefinition definition);

    /** Drops both uncommitted layers, if any. */
    void dropBuffer();

    long getOpenBytes();

    void discardOpenLayer();

    /** See {@link dev.attest.store.WriteBuffer#startLookups}. */
    @Nullable
    BackgroundReads startLookups();

    /**
     * Seals the open layer and appends its section (count, digest, delta and so on) to {@code section}. Called for every
     * commit, after the previous one was applied.
     *
     * @return the oldest commit that a rebuild of this table needs; at most {@link TableCommit#asRebuildStart}
     */
    RebuildStart seal(TableCommit commit, ByteWriter section);

    /** Returns the heap size of the committed data that no flush has frozen. */
    long getMemtableBytes();

    /** Freezes the memtable at the last applied commit. Called for every checkpoint, even if the memtable is empty. */
    TableJob prepareFlush();

    /**
     * Returns the merge or expiry that is due, or null. It must preserve the state at the flushed commit, so
     * it expires by that commit's floor. Called about every 100 ms, subject to the rate limit.
     *
     * @param isComplete true only if the flushed commit is complete; false while this copy or any owner's is rebuilt
     */
    @Nullable
    TableJob prepareMerge(boolean isComplete);

    /** Returns a due merge that writes at most about {@code maxOutputBytes}, or null. Replaces one that does not fit the disk. */
    @Nullable
    TableJob prepareSmallerMerge(long maxOutputBytes);

    /** Frees what {@link #prepareLoad} has loaded beyond this table's current share. Called while no load may start. */
    default void releaseExcessMemory() {}

    /**
     * Returns a job that reads what lookups need to be fast, or null. No merge is installed while it runs. A job with a
     * cost is less urgent, and the caller may discard it.
     *
     * @param isOwner whether lookups are imminent; false for a standby
     */
    @Nullable
    TableJob prepareLoad(boolean isOwner);

    /** Returns whether the table has loaded what it keeps in memory for lookups. */
    default boolean isWarm() {
        return true;
    }

    List<BlockFile> getFiles();

    /** Appends everything but the file references that {@link Factory#openTable} needs. */
    void writeManifest(ByteWriter section, FormatVersion version);

    /** Reads all entries of the files of complete state, and throws {@link CorruptionException} unless the digests match. */
    void verifyContent();

    /** Like {@link #verifyContent}, but can skip what that has found in the files that are not new. */
    default void verifyNewContent(Predicate<BlockFile> isNew) {
        if (getFiles().stream().anyMatch(isNew)) {
            verifyContent();
        }
    }

    /** Starts to encode the committed entries. They are migrated to {@code version}, unless it is null. */
    SectionCursor openExport(int targetBytes, @Nullable FormatVersion version);
}
