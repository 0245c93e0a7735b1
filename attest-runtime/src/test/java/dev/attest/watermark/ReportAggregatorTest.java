package dev.attest.watermark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.program.LogicalTime;
import dev.attest.program.TimeReport;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReportAggregatorTest {
    private static final String STAGE = "stage";
    private static final long FIRST_CLAIM = 10;
    private static final long SECOND_CLAIM = 20;

    private final Set<Long> liveClaims = new HashSet<>(Set.of(FIRST_CLAIM, FIRST_CLAIM + 1, SECOND_CLAIM));
    private final ReportAggregator aggregator = createAggregator(1);

    @Test
    void watermarkIsTheLowestPromiseOnceEveryTaskHasReported() {
        aggregator.addReport(createReport(0, 70));
        assertThat(aggregator.computeGlobalTime().stages()).isEmpty();
        assertThat(aggregator.computeGlobalTime().missingTask()).contains(1);

        aggregator.addReport(createReport(1, 50));
        GlobalTime time = aggregator.computeGlobalTime();
        assertThat(time.stages()).isEqualTo(Map.of(STAGE, new GlobalTime.Stage(LogicalTime.fromTimestamp(50), 1)));
        assertThat(time.highestTime().ms()).isEqualTo(70);
        assertThat(time.startedHandovers()).containsExactly("held-0", "held-1");
        assertThat(time.maxClaimOffset()).isEqualTo(FIRST_CLAIM + 1);
        assertThat(time.probeId()).isEqualTo(GlobalTime.NO_PROBE);
    }

    @Test
    void promiseEndsWithItsClaimSoThatARewindCanLowerIt() {
        assertThat(addReports(createReport(0, 70), createReport(1, 90))).isEqualTo(70);
        liveClaims.remove(FIRST_CLAIM);
        assertThat(aggregator.computeGlobalTime().missingTask()).contains(0);

        assertThat(addReports(createReport(0, 5).withClaimOffset(SECOND_CLAIM))).isEqualTo(5);
        assertThat(addReports(createReport(0, 70)))
                .as("after a late report of the former claim")
                .isEqualTo(5);
    }

    @Test
    void claimAtALowerOffsetReplacesALostOne() {
        addReports(createReport(0, 70).withClaimOffset(SECOND_CLAIM), createReport(1, 90));
        liveClaims.remove(SECOND_CLAIM);
        assertThat(addReports(createReport(0, 80))).isEqualTo(80);
    }

    @Test
    void stageThatOneTaskDoesNotOrderWaitsForThatTask() {
        addReports(createReport(0, 70), createReport(1, 0, Map.of("other", LogicalTime.MAX), Map.of()));
        assertThat(aggregator.computeGlobalTime().stages())
                .containsEntry(STAGE, new GlobalTime.Stage(LogicalTime.MIN, 1));
    }

    @Test
    void cycleSkipsToItsPendingTimeOnceAllTasksHaveReadTheProbe() {
        long probeId = startProbe();
        assertThat(addReports(createCycleReport(0, probeId, 500, 3))).isEqualTo(1);
        assertThat(addReports(createCycleReport(1, probeId, 400, 3))).isEqualTo(400);
        assertThat(aggregator.computeGlobalTime().probeId())
                .as("probe of an idle cycle")
                .isEqualTo(probeId);
    }

    @Test
    void recordThatIsSentDuringAProbeRequiresAnother() {
        long probeId = startProbe();
        assertThat(addReports(createCycleReport(0, probeId, 500, 3), createCycleReport(1, probeId, 500, 4)))
                .isEqualTo(1);
        long nextId = aggregator.computeGlobalTime().probeId();
        assertThat(addReports(createCycleReport(0, nextId, 200, 3), createCycleReport(1, nextId, 500, 4)))
                .isEqualTo(200);
    }

    @Test
    void sentCountsOfTwoExecutionsAreNotCompared() {
        long probeId = startProbe();
        TaskReport restarted = new TaskReport(
                1,
                FIRST_CLAIM + 1,
                2,
                probeId,
                createCycleReport(1, probeId, 500, 3).time());
        assertThat(addReports(createCycleReport(0, probeId, 500, 3), restarted)).isEqualTo(1);
    }

    @Test
    void probeOfAnotherCoordinatorProvesNothing() {
        long probeId = startProbe();
        ReportAggregator other = createAggregator(2);
        for (int round = 0; round < 3; round++) {
            other.addReport(createCycleReport(0, probeId, 500, 3));
            other.addReport(createCycleReport(1, probeId, 500, 3));
            assertThat(computeWatermarkMs(other)).isEqualTo(1);
        }
    }

    private ReportAggregator createAggregator(long seed) {
        return new ReportAggregator(2, report -> liveClaims.contains(report.claimOffset()), new SplittableRandom(seed));
    }

    private long startProbe() {
        addReports(
                createCycleReport(0, GlobalTime.NO_PROBE, 500, 3), createCycleReport(1, GlobalTime.NO_PROBE, 500, 3));
        return aggregator.computeGlobalTime().probeId();
    }

    /** Returns the resulting watermark. */
    private long addReports(TaskReport... reports) {
        Stream.of(reports).forEach(aggregator::addReport);
        return computeWatermarkMs(aggregator);
    }

    private static long computeWatermarkMs(ReportAggregator source) {
        return Objects.requireNonNull(source.computeGlobalTime().stages().get(STAGE))
                .watermark()
                .ms();
    }

    private static TaskReport createCycleReport(int task, long probeId, long pendingMs, long sentCount) {
        return createReport(
                task,
                probeId,
                Map.of(STAGE, LogicalTime.fromTimestamp(1)),
                Map.of(STAGE, new TimeReport.Cycle(LogicalTime.fromTimestamp(pendingMs), sentCount)));
    }

    static TaskReport createReport(int task, long promiseMs) {
        return createReport(task, GlobalTime.NO_PROBE, Map.of(STAGE, LogicalTime.fromTimestamp(promiseMs)), Map.of());
    }

    private static TaskReport createReport(
            int task, long probeId, Map<String, LogicalTime> promises, Map<String, TimeReport.Cycle> cycles) {
        LogicalTime highest = promises.getOrDefault(STAGE, LogicalTime.MIN);
        return new TaskReport(
                task,
                FIRST_CLAIM + task,
                1,
                probeId,
                new TimeReport(
                        new TreeMap<>(promises),
                        highest,
                        new TreeMap<>(cycles),
                        LogicalTime.MAX,
                        highest,
                        List.of("held-" + task)));
    }
}
