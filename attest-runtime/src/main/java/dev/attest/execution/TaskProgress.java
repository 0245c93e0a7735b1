package dev.attest.execution;

import dev.attest.program.EventTimeState;
import dev.attest.program.LogQueries;
import dev.attest.program.LogicalTime;
import dev.attest.program.OrderKey;
import dev.attest.program.RecordCounts;
import dev.attest.program.TimeReport;
import dev.attest.program.Watermarks;
import dev.attest.store.InputProgress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/** Computes one task's {@link TimeReport} from the heads of its callers, and holds the limits of the current slice. */
final class TaskProgress {
    /** The operators of the cycles through one feedback stage, and the stages that they read. */
    private record Cycle(List<Operator> operators, List<StageCaller> stages) {}

    private final Callers callers;
    private final TaskTime taskTime;

    private final Map<String, Cycle> cycles = new HashMap<>();

    private LogicalTime highestTime;
    private LogicalTime lastCallTime;
    private LogicalTime stopTime = LogicalTime.MAX;
    private long bufferBytes;
    private long delayedCount;

    TaskProgress(Callers callers, EventTimeState committed, InputProgress progress, TaskTime taskTime) {
        this.taskTime = taskTime;
        this.callers = callers;
        highestTime = committed.highestTime();
        lastCallTime =
                committed.lastKeys().values().stream().map(OrderKey::time).reduce(LogicalTime.MIN, LogicalTime::max);
        delayedCount = RecordCounts.fromProgress(progress).delayedCount();
    }

    void beginSlice(LogQueries queries) {
        stopTime = queries.getWatermarks().getStopTime();
        bufferBytes = queries.getStageBufferBytes();
        callers.sources.forEach(source -> source.setStopTime(stopTime));
    }

    /** See {@link Watermarks#getStopTime}. */
    LogicalTime getStopTime() {
        return stopTime;
    }

    /** See {@link LogQueries#getStageBufferBytes}. */
    long getBufferBytes() {
        return bufferBytes;
    }

    LogicalTime getHighestTime() {
        return highestTime;
    }

    void raiseHighestTime(LogicalTime time) {
        if (highestTime.isBefore(time)) {
            highestTime = time;
        }
    }

    void recordCall(LogicalTime time) {
        if (lastCallTime.isBefore(time)) {
            lastCallTime = time;
        }
    }

    void countDelayedRecord() {
        delayedCount++;
    }

    long getDelayedCount() {
        return delayedCount;
    }

    TimeReport createReport(OperatorGraph graph, Watermarks watermarks) {
        List<String> startedHandovers = new ArrayList<>();
        for (SourceCaller source : callers.sources) {
            if (source.isReady() && !source.isTimedByEmission()) {
                raiseHighestTime(source.getHead().time());
            }
            if (source.hasStartedHandover()) {
                startedHandovers.add(source.getTopic());
            }
        }
        SortedMap<String, LogicalTime> promises = new TreeMap<>();
        SortedMap<String, TimeReport.Cycle> cycleReports = new TreeMap<>();
        for (StageCaller stage : callers.stages) {
            raiseHighestTime(stage.getInput().getMergeTimes().getMaxTime());
            promises.put(
                    stage.getTopic(),
                    LogicalTime.max(stage.getPromise(), stage.addDelay(computeWriterBound(stage, graph, watermarks))));
            Cycle cycle = stage.isFeedback()
                    ? cycles.computeIfAbsent(stage.getTopic(), absent -> findCycle(stage, graph))
                    : null;
            if (cycle != null && !cycle.operators().isEmpty()) {
                cycleReports.put(stage.getTopic(), reportCycle(stage, cycle, graph, watermarks));
            }
        }

        taskTime.getHandlerDelays().addReportedTime(promises);
        boolean hasStopped =
                callers.all.stream().noneMatch(caller -> caller.getHead().time().isBefore(stopTime));
        return new TimeReport(
                Collections.unmodifiableSortedMap(promises),
                highestTime,
                Collections.unmodifiableSortedMap(cycleReports),
                hasStopped ? stopTime : LogicalTime.MAX,
                lastCallTime,
                List.copyOf(startedHandovers));
    }

    private LogicalTime computeWriterBound(StageCaller stage, OperatorGraph graph, Watermarks watermarks) {
        LogicalTime bound = LogicalTime.MAX;
        for (Operator operator : graph.listOperators()) {
            if (operator.writesTo(stage)) {
                bound = LogicalTime.min(bound, operator.computeLowerBound().time());
            }
        }
        return graph.isFedBySource(stage) ? bound : LogicalTime.min(bound, computeUnusedBound(graph, watermarks));
    }

    /** A stage that no source feeds follows the sources that a later version could connect to it. */
    private LogicalTime computeUnusedBound(OperatorGraph graph, Watermarks watermarks) {
        LogicalTime bound = LogicalTime.MAX;
        for (SourceCaller source : callers.sources) {
            if (graph.getOperator(source).listCallers(StageCaller.class).isEmpty()) {
                bound = LogicalTime.min(bound, source.getHead().time());
            }
        }
        return bound.isBefore(LogicalTime.MAX)
                ? bound
                : watermarks.getHighestTime().toNextRound();
    }

    private static Cycle findCycle(StageCaller feedback, OperatorGraph graph) {
        List<Operator> operators = graph.findCycle(feedback, /* followsFeedback= */ true);
        return new Cycle(
                operators,
                operators.stream()
                        .flatMap(operator -> operator.listCallers(StageCaller.class).stream())
                        .toList());
    }

    /**
     * The pending time is the earliest at which this task's work can cause a record of {@code feedback}, with the delays of all
     * stages on the way. A lower estimate would leave the remainder to the promises, which advance by one delay in each round.
     */
    private TimeReport.Cycle reportCycle(
            StageCaller feedback, Cycle cycle, OperatorGraph graph, Watermarks watermarks) {
        LogicalTime initialTime =
                graph.isFedBySource(feedback) ? LogicalTime.MAX : computeUnusedBound(graph, watermarks);
        Map<StageCaller, LogicalTime> arrivalTimes = new HashMap<>();
        cycle.stages().forEach(stage -> arrivalTimes.put(stage, stage.addDelay(initialTime)));
        // No shortest path passes a stage twice.
        for (int length = 0; length < cycle.stages().size(); length++) {
            for (Operator writer : graph.listOperators()) {
                LogicalTime callTime = computeCallTime(writer, arrivalTimes);
                for (SendWindow output : writer.outputs) {
                    arrivalTimes.computeIfPresent(
                            output.getStage(), (stage, time) -> LogicalTime.min(time, stage.addDelay(callTime)));
                }
            }
        }
        long sentCount = cycle.operators().stream()
                .flatMap(operator -> operator.outputs.stream())
                .filter(output -> arrivalTimes.containsKey(output.getStage()))
                .mapToLong(SendWindow::getSentCount)
                .sum();
        return new TimeReport.Cycle(Objects.requireNonNull(arrivalTimes.get(feedback)), sentCount);
    }

    /** Returns the lowest time of a further call, with {@code arrivalTimes} in place of the watermarks of a cycle's stages. */
    private static LogicalTime computeCallTime(Operator operator, Map<StageCaller, LogicalTime> arrivalTimes) {
        LogicalTime time = LogicalTime.MAX;
        for (Caller caller : operator.callers) {
            time = LogicalTime.min(
                    time,
                    caller instanceof StageCaller stage && arrivalTimes.containsKey(stage)
                            ? LogicalTime.min(stage.getInput().getFirstTime(), arrivalTimes.get(stage))
                            : caller.getCallKey().time());
        }
        return time;
    }
}
