package dev.attest.store.table;

import dev.attest.store.RebuildStart;

/**
 * The commit that a table seals or applies.
 *
 * @param offset a changelog offset at or below the commit's first part: exact in {@link Table#apply}, and a lower bound in
 *     {@link Table#seal}
 */
public record TableCommit(long sequence, long offset, long streamTimeMs) {
    public RebuildStart asRebuildStart() {
        return new RebuildStart(sequence, offset);
    }
}
