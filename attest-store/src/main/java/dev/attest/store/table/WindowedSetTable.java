package dev.attest.store.table;

import dev.attest.store.RebuildStart;
import dev.attest.store.StoreDefinition;
import dev.attest.store.WindowedSetBuffer;
import dev.attest.store.WindowedSetReader;
import dev.attest.store.io.ByteReader;
import org.jspecify.annotations.Nullable;

/** A table of kind {@link StoreDefinition.Kind#WINDOWED_SET}. */
public interface WindowedSetTable extends Table {
    /** Takes from the changelog what the table's manifest cannot prove. */
    interface Migration {
        /** Returns an offset before which no section is needed. */
        default long getStartOffset() {
            return 0;
        }

        /** Returns whether the later sections are not needed. */
        boolean addSection(ByteReader section, TableCommit commit);

        /** Gives the result to the table, or throws if the table contradicts the added sections. */
        void finishMigration();
    }

    /**
     * Returns a migration that reads from the rebuild start up to at most the last applied commit, or null if none is
     * needed or the runs are still being scanned. It yields the first bucket digests of entries of format version 1, or the
     * rebuild start after {@link #discardRebuildMarks}.
     */
    @Nullable
    Migration startMigration();

    /** Returns a comparison of a table without memtables with the changelog, or null if commits cover its digests. Reads all runs. */
    @Nullable
    Migration startAudit();

    /** Returns whether only the manifest says that the entries which the runs lack have expired. */
    boolean needsAudit();

    /** Returns the comparison that {@link #needsAudit} asks for, or null until a merge job has scanned the runs. */
    @Nullable
    Migration pollExpiryAudit();

    /** Makes a table without memtables assume that every commit from {@code loggedStart} on can have any of its entries. */
    void discardRebuildMarks(RebuildStart loggedStart);

    /** Returns the view through the uncommitted layers, after {@link #openBuffer}. */
    WindowedSetBuffer getBuffer();

    /** Returns the view of the last applied commit. */
    WindowedSetReader getCommittedReader();

    /** Makes the later commits of the open buffer expire entries as of {@code timeMs}. */
    void setExpiryTimeMs(long timeMs);
}
