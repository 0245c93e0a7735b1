package dev.attest.store.set;

import dev.attest.store.io.ByteReader;
import dev.attest.store.table.SharedKeys;
import dev.attest.store.table.TableCommit;
import org.jspecify.annotations.Nullable;

/** The state in a logged section that is not applied, and the highest timestamp of its entries. */
record SectionScan(SetState state, long maxTimestamp) {
    /** Also adds the entries to {@code digests}. */
    static SectionScan scanSection(
            ByteReader section, TableCommit commit, PairHasher hasher, @Nullable BucketDigests digests) {
        SetState state = SetState.readFrom(section, 0, commit.version());
        EntryLog entries = new EntryLog(hasher);
        long maxTimestamp = SectionCodec.readEntries(section, state, entries, digests, new SharedKeys());
        entries.releaseArray();
        return new SectionScan(state, maxTimestamp);
    }
}
