package dev.attest.watermark;

import dev.attest.program.LogicalTime;
import dev.attest.program.TimeReport;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Computes the {@link GlobalTime} from the tasks' reports, which can arrive in any order. It does no I/O. */
final class ReportAggregator {
    private final int taskCount;
    private final Predicate<TaskReport> hasLiveClaim;
    private final CycleProbe probe;
    private final SortedMap<Integer, TaskReport> reports = new TreeMap<>();

    /** A report counts only while it {@code hasLiveClaim}, because an operator's claim can rewind the task's promises. */
    ReportAggregator(int taskCount, Predicate<TaskReport> hasLiveClaim, RandomGenerator random) {
        this.taskCount = taskCount;
        this.hasLiveClaim = hasLiveClaim;
        probe = new CycleProbe(random);
    }

    void addReport(TaskReport report) {
        TaskReport previous = reports.get(report.task());
        boolean isSuperseded =
                previous != null && previous.claimOffset() > report.claimOffset() && hasLiveClaim.test(previous);
        if (isSuperseded || report.task() < 0 || report.task() >= taskCount) {
            return;
        }
        if (previous != null && !previous.hasSameExecution(report)) {
            probe.reset();
        }
        reports.put(report.task(), report);
    }

    boolean hasLiveReport() {
        return !reports.isEmpty() && reports.values().stream().anyMatch(hasLiveClaim);
    }

    /** Also advances the {@link CycleProbe}. */
    GlobalTime computeGlobalTime() {
        List<TaskReport> liveReports =
                reports.values().stream().filter(hasLiveClaim).toList();
        Optional<Integer> missingTask = IntStream.range(0, taskCount)
                .filter(task ->
                        task == liveReports.size() || liveReports.get(task).task() != task)
                .boxed()
                .findFirst();
        SortedMap<String, GlobalTime.Stage> stages = new TreeMap<>();
        if (missingTask.isEmpty()) {
            liveReports.stream()
                    .flatMap(report -> report.time().promises().keySet().stream())
                    .forEach(stage -> stages.computeIfAbsent(
                            stage,
                            absent -> TimeReport.isCommonTime(stage)
                                    ? findCommonTime(stage, liveReports)
                                    : findLowestPromise(stage, liveReports)));
            probe.raiseWatermarks(liveReports, stages);
        }
        return new GlobalTime(
                liveReports.stream().mapToLong(TaskReport::claimOffset).max().orElse(-1),
                missingTask,
                stages,
                liveReports.stream()
                        .map(report -> report.time().highestTime())
                        .reduce(LogicalTime.MIN, LogicalTime::max),
                liveReports.stream()
                        .flatMap(report -> report.time().startedHandovers().stream())
                        .distinct()
                        .sorted()
                        .toList(),
                probe.getProbeId());
    }

    private static GlobalTime.@Nullable Stage findCommonTime(String key, List<TaskReport> reports) {
        GlobalTime.Stage highest = null;
        for (TaskReport report : reports) {
            LogicalTime time = report.time().promises().get(key);
            if (time == null) {
                return null;
            } else if (highest == null || highest.watermark().isBefore(time)) {
                highest = new GlobalTime.Stage(time, report.task());
            }
        }
        return highest;
    }

    /** A task whose version does not order {@code stage} promises nothing for it. */
    private static GlobalTime.Stage findLowestPromise(String stage, List<TaskReport> reports) {
        return reports.stream()
                .map(report -> new GlobalTime.Stage(
                        report.time().promises().getOrDefault(stage, LogicalTime.MIN), report.task()))
                .min(Comparator.comparing(GlobalTime.Stage::watermark))
                .orElseThrow();
    }
}
