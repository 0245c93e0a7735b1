package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.simulation.workload.EventTimeWorkload.Topology;
import dev.attest.testkit.simulation.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Under any faults, inputs gain partitions without a halt, and every result equals that of the workload's model. */
class GrowthSimulationTest {
    private static final long FIRST_SEED = Long.getLong("attest.firstGrowthSeed", 1);
    private static final long SEED_COUNT = Long.getLong("attest.growthSeeds", 2);

    @Test
    void paymentsStayExact() {
        runSeeds(
                4 * SEED_COUNT,
                seed -> Simulation.createWithGrowingInputs(seed, null, null),
                "input grown without a worker");
    }

    @ParameterizedTest
    @EnumSource
    void libraryJobProcessesAllPartitionsInTimestampOrder(Topology topology) {
        runSeeds(SEED_COUNT, seed -> Simulation.createWithGrowingInputs(seed, topology, null), "input grown");
    }

    @Test
    void recoveryEndsExactAfterAnyDamage() {
        List<Damage> kinds =
                Damage.selectKinds(System.getProperty("attest.growthDamage", "(TRUNCATE|TRIM|DELETE|ELECT)_.*"));
        runSeeds(
                12 * SEED_COUNT,
                seed -> Simulation.createWithGrowthAndDamage(seed, random -> drawDamage(random, kinds), null),
                "command: resume");
    }

    /** Only the results in a task's own output partition show how it has merged its partitions. */
    static DamageProfile drawDamage(Scheduler random, List<Damage> kinds) {
        return Stream.generate(() -> DamageProfile.draw(random, kinds))
                .filter(profile -> !profile.hasSharedOutput())
                .findFirst()
                .orElseThrow();
    }

    private static void runSeeds(long seedCount, LongFunction<Simulation> factory, String expectedCoverage) {
        Map<Long, String> failures = new ConcurrentSkipListMap<>();
        Set<String> reached = ConcurrentHashMap.newKeySet();
        LongStream.range(FIRST_SEED, FIRST_SEED + seedCount).parallel().forEach(seed -> {
            try {
                reached.addAll(factory.apply(seed).run().getCounts().keySet());
            } catch (AssertionError e) {
                failures.put(seed, e.getMessage());
            }
        });
        assertThat(failures).as("failures by seed").isEmpty();
        assertThat(reached).contains("record in an added partition", expectedCoverage);
    }
}
