package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class InputFormatSimulationTest {
    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("attest.formatSeeds", 6));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void paymentsStayExactAcrossTheStartOfAFormat(long seed) {
        assertThatCode(() -> Simulation.createWithInputFormats(seed).run()).doesNotThrowAnyException();
    }
}
