package dev.attest.store.set;

import dev.attest.store.io.ByteReader;
import dev.attest.store.table.TableCommit;
import dev.attest.store.table.WindowedSetTable;
import java.util.function.Consumer;

/** Computes a set's bucket digests at one commit from the changelog, and compares them with a copy's. */
final class SetMigration implements WindowedSetTable.Migration {
    private final BucketDigests logged;
    private final PairHasher hasher;
    private final Consumer<DigestSummary> comparison;

    /** {@code comparison} receives the changelog's combined buckets. */
    SetMigration(BucketLayout buckets, PairHasher hasher, Consumer<DigestSummary> comparison) {
        logged = new BucketDigests(buckets);
        this.hasher = hasher;
        this.comparison = comparison;
    }

    @Override
    public boolean addSection(ByteReader section, TableCommit commit) {
        SectionScan.scanSection(section, commit, hasher, logged);
        return false;
    }

    @Override
    public void finishMigration() {
        comparison.accept(logged.combineBuckets(logged.getLayout()));
    }
}
