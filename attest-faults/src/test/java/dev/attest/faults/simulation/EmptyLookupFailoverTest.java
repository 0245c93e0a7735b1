package dev.attest.faults.simulation;

import org.junit.jupiter.api.Test;

/** The second cluster answers a lookup by timestamp with no offset, although it has such records. */
class EmptyLookupFailoverTest extends RegionTestBase {
    @Test
    void failoverFindsTheTailOfItsSnapshot() {
        mirrorUpToSnapshot();
        processWithoutSnapshot(20);
        run.mirrorAll();
        run.target.getCluster().getPartition(INPUT).failLookupsUpTo(Long.MAX_VALUE);
        run.target.getCluster().getPartition(OUTPUT).failLookupsUpTo(Long.MAX_VALUE);

        failOver();
    }
}
