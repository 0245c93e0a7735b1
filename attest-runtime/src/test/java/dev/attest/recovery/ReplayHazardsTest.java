package dev.attest.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplayHazardsTest {
    @ParameterizedTest
    @CsvSource({
        "99000000,a,19000,true",
        "-1,a,19000,true",
        "99000000,a,14000,false",
        "99000000,b,19000,false",
        "10000,a,19000,false"
    })
    void idWithAnInvalidTimestampIsAHazardIfItRecursAfterTheWindow(
            long firstTimestampMs, String secondId, long secondTimestampMs, boolean isHazard) {
        List<RecordSummary> inputs = List.of(
                new RecordSummary(0, 1, "a", firstTimestampMs, false),
                new RecordSummary(1, 1, secondId, secondTimestampMs, false));

        assertThat(ReplayHazards.findUnknownExpiry(10_000, 20_000, 5, inputs) != null)
                .isEqualTo(isHazard);
    }
}
