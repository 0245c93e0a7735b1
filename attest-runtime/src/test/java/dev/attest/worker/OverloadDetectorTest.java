package dev.attest.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.runtime.Stall;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverloadDetectorTest {
    @ParameterizedTest
    @CsvSource({
        "RUNNING, 200, 0, , false",
        "RUNNING, 2000, 500, , true",
        "RUNNING, 5000, 10000, , false",
        "STANDBY, 2000, 0, , false",
        "RUNNING, 0, 0, COMMIT_PENDING, true",
        "RUNNING, 0, 0, INPUT_UNREACHABLE, false"
    })
    void onlyLateRunningTasksCount(
            PhaseName phase, long lag, long processedCount, Stall.Cause cause, boolean expected) {
        Stall stall = cause == null ? null : new Stall(cause, "", 1_000);
        CopyReport copy =
                new CopyReport(0, phase, 0, 0, lag, null, false, processedCount, 0, stall, false, null, false);

        assertThat(new OverloadDetector().detectOverload(List.of(copy))).isEqualTo(expected);
    }
}
