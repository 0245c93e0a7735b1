package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.simulation.workload.EventTimeWorkload;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A broker answers from an old view, beside all other faults. {@code -Dattest.firstSeed} and {@code -Dattest.seeds} select the seeds. */
class StaleMetadataTest {
    @Test
    void promisesHoldOnAnIntactLog() {
        runSeeds(seed -> new Simulation(seed, null));
    }

    @Test
    void promisesHoldWhileThePaymentsInputGrows() {
        runSeeds(seed -> Simulation.createWithGrowingInputs(seed, null, null));
    }

    @Test
    void promisesHoldWhileTheInputsOfAnEventTimeJobGrow() {
        List<EventTimeWorkload.Topology> topologies = List.of(EventTimeWorkload.Topology.values());
        runSeeds(seed ->
                Simulation.createWithGrowingInputs(seed, topologies.get((int) (seed % topologies.size())), null));
    }

    private static void runSeeds(LongFunction<Simulation> createRun) {
        long firstSeed = Long.getLong("attest.firstSeed", 1);
        Map<Long, String> failures = new ConcurrentSkipListMap<>();
        long staleViewCount = LongStream.range(firstSeed, firstSeed + Long.getLong("attest.seeds", 3))
                .parallel()
                .map(seed -> {
                    try {
                        return createRun
                                .apply(seed)
                                .withStaleBrokers()
                                .run()
                                .getCounts()
                                .getOrDefault("stale answers", 0L);
                    } catch (AssertionError | RuntimeException e) {
                        failures.put(seed, e.toString());
                        return 0;
                    }
                })
                .sum();

        assertThat(failures).isEmpty();
        assertThat(staleViewCount).as("views that have given stale answers").isPositive();
    }
}
