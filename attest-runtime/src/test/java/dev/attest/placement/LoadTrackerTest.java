package dev.attest.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.attest.control.WorkerId;
import dev.attest.membership.Heartbeat;
import dev.attest.membership.Reachability;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class LoadTrackerTest {
    private static final WorkerId WORKER = new WorkerId(new UUID(1, 2), new UUID(3, 4));

    private final LoadTracker tracker = new LoadTracker(2);

    private static CopyReport createCopy(int partition, long processedCount, long inputLag) {
        return CopyReport.createWithoutStall(
                partition, PhaseName.RUNNING, 0, 0, inputLag, null, false, processedCount, 0);
    }

    private void report(long second, CopyReport... copies) {
        tracker.onHeartbeat(new Heartbeat(
                WORKER,
                second * 1_000,
                Heartbeat.State.ACTIVE,
                0,
                new Heartbeat.Details("", "", 1, List.of(copies), Reachability.UNKNOWN),
                0));
        tracker.updateWeights();
    }

    @Test
    void weighsTasksByArrivalRateEvenIfOneFallsBehind() {
        for (long second = 0; second <= 6; second += 2) {
            report(second, createCopy(0, 1_000 * second, 8_000 * second), createCopy(1, 1_000 * second, 0));
        }

        assertThat(tracker.getWeight(0)).isCloseTo(1.64, within(0.01));
        assertThat(tracker.getWeight(1)).isCloseTo(0.36, within(0.01));
    }

    @Test
    void ignoresBacklogThatALateFirstFetchReveals() {
        for (long second = 0; second <= 20; second += 2) {
            long arrivedCount = second < 4 ? 0 : 20_000 + 1_000 * second;
            long lag = second < 4 ? 0 : Math.max(0, 30_000 - 3_000 * second);
            report(second, createCopy(0, arrivedCount - lag, lag), createCopy(1, 1_000 * second, 0));

            assertThat(tracker.getWeight(0)).isEqualTo(1);
        }
    }

    @Test
    void ignoresCatchUpAfterFailover() {
        report(0, createCopy(0, 0, 0), createCopy(1, 0, 0));
        for (long second = 2; second <= 20; second += 2) {
            long lag = Math.max(0, 500_000 - 50_000 * second);
            report(second, createCopy(0, 500_000 + 1_000 * second - lag, lag), createCopy(1, 1_000 * second, 0));

            assertThat(tracker.getWeight(0)).isEqualTo(1);
        }
    }

    @Test
    void burstThatTasksHaveMeasuredUnevenlyLeavesNoWeights() {
        for (int second = 0; second <= 70; second += 2) {
            long processedCount = Math.min(60_000, 1_000L * second);
            long arrivedCount = Math.min(60_000, 10_000L * second);
            // Task 0 has its whole burst before its first report.
            report(
                    second,
                    createCopy(0, processedCount, 60_000 - processedCount),
                    createCopy(1, processedCount, arrivedCount - processedCount));
            if (second >= 12 && second < 60) {
                assertThat(tracker.areWeightsKnown(1_000L * second)).isFalse();
            }
        }
        assertThat(tracker.areWeightsKnown(70_000)).isTrue();
        assertThat(List.of(tracker.getWeight(0), tracker.getWeight(1))).containsOnly(1.0);
    }
}
