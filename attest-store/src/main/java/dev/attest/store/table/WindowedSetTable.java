package dev.attest.store.table;

import dev.attest.store.FormatVersion;
import dev.attest.store.StoreDefinition;
import dev.attest.store.WindowedSetBuffer;
import dev.attest.store.WindowedSetReader;
import dev.attest.store.io.ByteReader;
import org.jspecify.annotations.Nullable;

/** A table of kind {@link StoreDefinition.Kind#WINDOWED_SET}. */
public interface WindowedSetTable extends Table {
    /** Takes the first bucket digests of a set with entries of format version 1 from the changelog. */
    interface Migration {
        void addSection(ByteReader section, FormatVersion version);

        /** Throws unless the table had the digests of the added sections. Its later commits then cover them. */
        void verifyCopy();
    }

    /**
     * Returns a migration that needs all sections from the rebuild start up to the last applied commit, or null if none is
     * needed or the runs are still being scanned.
     */
    @Nullable
    Migration startMigration();

    /** Returns a comparison of a table without memtables with the changelog, or null if commits cover its digests. Reads all runs. */
    @Nullable
    Migration startAudit();

    /** Returns whether only the manifest says that the entries which the runs lack have expired. */
    boolean needsAudit();

    /** Returns the view through the uncommitted layers, after {@link #openBuffer}. */
    WindowedSetBuffer getBuffer();

    /** Returns the view of the last applied commit. */
    WindowedSetReader getCommittedReader();

    /** Makes the later commits of the open buffer expire entries as of {@code timeMs}. */
    void setExpiryTimeMs(long timeMs);
}
