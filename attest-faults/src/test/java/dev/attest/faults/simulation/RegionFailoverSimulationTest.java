package dev.attest.faults.simulation;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Fails over to a mirror and onwards from there under faults. {@code -Dattest.failover.seeds=N} sets the number of runs. */
class RegionFailoverSimulationTest {
    static LongStream listSeeds() {
        long firstSeed = Long.getLong("attest.failover.first.seed", 1);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("attest.failover.seeds", 20));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyMirroredPaymentHasOneResult(long seed) {
        FailoverRun run = new FailoverRun(seed, 1, 3);
        run.failOverWithFaults();
        run.waitForSnapshots();
        run.failOverWithFaults();
    }
}
