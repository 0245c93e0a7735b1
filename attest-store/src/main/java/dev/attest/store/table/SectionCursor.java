package dev.attest.store.table;

import org.jspecify.annotations.Nullable;

/** The sections that restate a table's committed entries. The table and its files must not change while it is read. */
public interface SectionCursor {
    /** Returns the next section, or null after the last one. There is at least one. */
    byte @Nullable [] readSection();

    /** Returns the digest of a table that has applied the sections, after the last one was read. */
    long computeDigest();
}
