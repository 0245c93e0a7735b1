package dev.attest.store.set;

import dev.attest.store.table.JobContext;
import dev.attest.store.table.TableJob;

/** Computes the bucket digests of a run of format version 1. */
record DigestScan(Run source, BucketLayout buckets, PairHasher hasher) implements TableJob {
    @Override
    public long getCostBytes() {
        return source.getFile().getLength();
    }

    @Override
    public void run(JobContext context) {
        source.setDigests(source.scanDigests(buckets, hasher, context::checkCancelled));
    }

    @Override
    public void install() {}
}
