package dev.attest.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.WindowedSetSpec;
import dev.attest.runtime.Clock;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

class TimeJumpReporterTest implements Clock {
    private long monotonicMs;
    private final TimeJumpReporter reporter = new TimeJumpReporter(
            3,
            List.of(
                    WindowedSetSpec.of("minute", Serdes.String(), Serdes.String(), Duration.ofMinutes(1)),
                    WindowedSetSpec.of("day", Serdes.String(), Serdes.String(), Duration.ofDays(1))),
            0,
            this);

    @Override
    public long getEpochMs() {
        return 0;
    }

    @Override
    public long getMonotonicMs() {
        return monotonicMs;
    }

    @Test
    void warningNamesTheStoresWhoseWindowAJumpExceeds() {
        assertThat(reporter.findWarning(1_000_000)).as("first timestamp").isNull();
        assertThat(reporter.findWarning(1_060_000)).as("exactly one window").isNull();
        assertThat(reporter.findWarning(1_120_001)).contains("task 3").endsWith("[minute]");
        assertThat(reporter.findWarning(1_700_000_000_000L)).endsWith("[minute, day]");
    }

    @Test
    void similarJumpsAreReportedOnceAMinute() {
        assertThat(reporter.findWarning(1)).isNull();
        assertThat(reporter.findWarning(100_000)).isNotNull();
        assertThat(reporter.findWarning(200_000)).isNull();
        monotonicMs = 60_000;
        assertThat(reporter.findWarning(300_000)).isNotNull();
    }
}
