package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.simulation.workload.EventTimeWorkload.Topology;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** No fault changes a result of a job whose records are written in timestamp order. */
class EventTimeSimulationTest {
    private static final long SEED_COUNT = Long.getLong("attest.eventTimeSeeds", 12);

    @ParameterizedTest
    @EnumSource
    void resultsDependOnlyOnTheCommittedInput(Topology topology) {
        Map<Long, String> failures = new ConcurrentSkipListMap<>();

        LongStream.rangeClosed(1, SEED_COUNT).parallel().forEach(seed -> {
            try {
                Simulation.createForEventTime(seed, topology).run();
            } catch (AssertionError e) {
                failures.put(seed, e.getMessage());
            }
        });

        assertThat(failures).as("failures by seed").isEmpty();
    }
}
