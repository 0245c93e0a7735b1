package dev.attest.migration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.control.InputRange;
import dev.attest.execution.HandoverState;
import dev.attest.execution.ReplayDigest;
import dev.attest.plan.Loss;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TakeoverPlannerTest {
    private static final ReplayDigest DIGEST = createDigest("accepted", "1");

    @ParameterizedTest
    @CsvSource({
        "true,true,false,20",
        "true,false,false,20",
        "false,true,true,20",
        "false,true,false,10",
        "false,false,true,10"
    })
    void taskWithoutAGroupContinuesOnlyAfterCompleteResults(
            boolean followsGroup, boolean hasResults, boolean isComplete, long expectedOffset) {
        var results =
                new TakeoverPlanner.TaskResults(3, 10, 20, hasResults ? DIGEST : ReplayDigest.EMPTY, isComplete, true);

        var takeover = TakeoverPlanner.planTakeover(List.of(results), followsGroup);

        assertThat(takeover.resultOffsets()).isEqualTo(Map.of(3, expectedOffset));
        assertThat(takeover.expectedDigests()).hasSize(expectedOffset == 20 ? 1 : 0);
        assertThat(takeover.lostPayments()).hasSize(expectedOffset == 20 ? 1 : 0);
    }

    @ParameterizedTest
    @CsvSource({"accepted,1,true,0", "accepted,2,true,1", "accepted,2,false,0", "duplicate,1,false,1"})
    void otherTotalIsALossOnlyIfTotalsAreCompared(
            String status, String total, boolean comparesTotals, int expectedCount) {
        assertThat(TakeoverPlanner.findDifferences(
                        new TreeMap<>(Map.of(0, DIGEST)), task -> createDigest(status, total), comparesTotals))
                .hasSize(expectedCount);
    }

    @Test
    void overrunNamesTheSuppressedOffsetsOfEachPendingTask() {
        List<HandoverState> handovers =
                List.of(new HandoverState(0, 5, false), new HandoverState(0, 9, false), new HandoverState(0, 9, true));

        assertThat(TakeoverPlanner.findOverruns("input", handovers, new long[] {5, 5, 5}))
                .flatExtracting(Loss::inputs)
                .containsExactly(new InputRange("input", 1, 5, 9));
    }

    private static ReplayDigest createDigest(String status, String total) {
        return ReplayDigest.EMPTY.addResult(10, status.getBytes(UTF_8), total.getBytes(UTF_8));
    }
}
