package dev.attest.cli.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.CounterSpec;
import dev.attest.payments.ResultCounters;
import dev.attest.runtime.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RejectionMonitorTest implements Clock {
    private final List<String> warnings = new ArrayList<>();
    private final RejectionMonitor monitor = new RejectionMonitor(this, warnings::add);
    private long nowMs;

    @Test
    void warnsOnceAMinuteWhileMostResultsAreRejected() {
        addResults(100, 50, 50);
        assertThat(warnings).isEmpty();

        addResults(100, 1, 9);

        assertThat(warnings).hasSize(2);
        assertThat(warnings.get(1)).contains("540 of the last 600", "cause is connect, which --input-format");
    }

    @Test
    void warnsOnceAMinuteOfWrappedKeys() {
        for (; nowMs < 100_000; nowMs += 1_000) {
            monitor.addIncreases(Map.of(ResultCounters.WRAPPED_KEY, 1L));
        }

        assertThat(warnings).hasSize(2).allMatch(warning -> warning.contains("must write one form"));
    }

    private void addResults(int secondCount, long acceptedCount, long rejectedCount) {
        for (int second = 0; second < secondCount; second++) {
            nowMs += 1_000;
            monitor.addIncreases(Map.of(
                    ResultCounters.ACCEPTED,
                    acceptedCount,
                    ResultCounters.REJECTED,
                    rejectedCount,
                    new CounterSpec("rejections", "cause", "connect"),
                    rejectedCount));
        }
    }

    @Override
    public long getMonotonicMs() {
        return nowMs;
    }

    @Override
    public long getEpochMs() {
        return nowMs;
    }
}
