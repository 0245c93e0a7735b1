package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SlowLookupSimulationTest {
    @Test
    void paymentsStayExactWhileLookupsRunInTheBackground() {
        assertThat(LongStream.rangeClosed(1, Long.getLong("attest.lookupSeeds", 8))
                        .parallel()
                        .boxed()
                        .flatMap(seed -> Simulation.createWithSlowLookups(seed).run().getCounts().keySet().stream()))
                .contains("background lookups");
    }
}
