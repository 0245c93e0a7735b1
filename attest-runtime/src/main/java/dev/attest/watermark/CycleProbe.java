package dev.attest.watermark;

import dev.attest.program.LogicalTime;
import dev.attest.program.TimeReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Lets the watermark of a feedback stage skip the times at which its cycle has no work. The promises for that stage depend on
 * its own watermark, so by themselves they advance it by only one delay in each round.
 *
 * <p>A probe begins after one report of each task, and ends when each has reported its ID. If no task has sent a record within
 * the cycle between its two reports, none is in flight, and the lowest pending time is the watermark.
 */
final class CycleProbe {
    private final RandomGenerator random;
    private final Map<String, LogicalTime> provenTimes = new HashMap<>();
    private List<TaskReport> firstReports = List.of();
    private long probeId = GlobalTime.NO_PROBE;

    CycleProbe(RandomGenerator random) {
        this.random = random;
    }

    long getProbeId() {
        return probeId;
    }

    /** Forgets the reports and what they have proven. The caller does so when any task has a new execution. */
    void reset() {
        firstReports = List.of();
        provenTimes.clear();
    }

    /** Ends a probe that all {@code reports} name, updates {@code stages}, and begins a probe if that could raise one. */
    void raiseWatermarks(List<TaskReport> reports, Map<String, GlobalTime.Stage> stages) {
        if (!firstReports.isEmpty() && reports.stream().allMatch(report -> report.probeId() == probeId)) {
            stages.keySet().stream()
                    .filter(stage -> listSentCounts(stage, firstReports).equals(listSentCounts(stage, reports)))
                    .forEach(stage -> provenTimes.merge(
                            stage,
                            LogicalTime.min(findPendingTime(stage, firstReports), findPendingTime(stage, reports)),
                            LogicalTime::max));
            firstReports = List.of();
        }
        stages.replaceAll((name, stage) -> new GlobalTime.Stage(
                LogicalTime.max(stage.watermark(), provenTimes.getOrDefault(name, LogicalTime.MIN)),
                stage.slowestTask()));
        if (firstReports.isEmpty()
                && stages.entrySet().stream()
                        .anyMatch(stage ->
                                stage.getValue().watermark().isBefore(findPendingTime(stage.getKey(), reports)))) {
            firstReports = reports;
            // A counter could repeat the ID of another coordinator's earlier probe.
            probeId = random.nextLong(GlobalTime.NO_PROBE + 1, Long.MAX_VALUE);
        }
    }

    private static List<Long> listSentCounts(String stage, List<TaskReport> reports) {
        return streamCycles(stage, reports).map(TimeReport.Cycle::sentCount).toList();
    }

    private static LogicalTime findPendingTime(String stage, List<TaskReport> reports) {
        return streamCycles(stage, reports)
                .map(TimeReport.Cycle::pendingTime)
                .reduce(LogicalTime.MAX, LogicalTime::min);
    }

    private static Stream<TimeReport.Cycle> streamCycles(String stage, List<TaskReport> reports) {
        TimeReport.Cycle absent = new TimeReport.Cycle(LogicalTime.MIN, 0);
        return reports.stream().map(report -> report.time().cycles().getOrDefault(stage, absent));
    }
}
