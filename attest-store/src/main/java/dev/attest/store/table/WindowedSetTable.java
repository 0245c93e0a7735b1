package dev.attest.store.table;

import dev.attest.store.StoreDefinition;
import dev.attest.store.WindowedSetBuffer;
import dev.attest.store.WindowedSetReader;

/** A table of kind {@link StoreDefinition.Kind#WINDOWED_SET}. */
public interface WindowedSetTable extends Table {
    /** Returns the view through the uncommitted layers, after {@link #openBuffer}. */
    WindowedSetBuffer getBuffer();

    /** Returns the view of the last applied commit. */
    WindowedSetReader getCommittedReader();

    /** Makes the later commits of the open buffer expire entries as of {@code timeMs}. */
    void setExpiryTimeMs(long timeMs);
}
