package dev.attest.store.table;

import dev.attest.store.FormatVersion;
import dev.attest.store.RebuildStart;

/**
 * The commit that a table seals or applies.
 *
 * @param offset a changelog offset at or below the commit's first part, from which a reader can decode it
 */
public record TableCommit(long sequence, long offset, long streamTimeMs, FormatVersion version) {
    public RebuildStart asRebuildStart() {
        return new RebuildStart(sequence, offset);
    }
}
