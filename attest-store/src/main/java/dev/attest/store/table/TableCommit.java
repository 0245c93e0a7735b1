package dev.attest.store.table;

import dev.attest.store.CommitHeader;
import dev.attest.store.FeatureLevel;
import dev.attest.store.FormatVersion;
import dev.attest.store.RebuildStart;

/**
 * The commit that a table seals or applies.
 *
 * @param offset a changelog offset at or below the commit's first part, from which a reader can decode it
 * @param level limits the features of the sections
 * @param keys what the sections that were sealed or applied so far share with the later ones
 */
public record TableCommit(
        long sequence, long offset, long streamTimeMs, FormatVersion version, FeatureLevel level, SharedKeys keys) {
    public TableCommit(long sequence, long offset, long streamTimeMs, FormatVersion version) {
        this(sequence, offset, streamTimeMs, version, FeatureLevel.LATEST, new SharedKeys());
    }

    /** Returns the commit with {@code header}, whose first part is at {@code offset}. */
    public static TableCommit fromHeader(CommitHeader header, long offset) {
        CommitHeader.Extension extension = header.extension();
        return new TableCommit(
                header.sequence(),
                extension == null ? offset : extension.schemaOffset(),
                header.progress().streamTimeMs(),
                header.getVersion());
    }

    public RebuildStart asRebuildStart() {
        return new RebuildStart(sequence, offset);
    }
}
