package dev.attest.recovery;

import dev.attest.control.HaltCause;
import dev.attest.execution.HandoverState;
import dev.attest.execution.ReplayExpectation;
import dev.attest.execution.ReplayExpectation.PriorityOrder;
import dev.attest.execution.ReplayExpectation.TimeBounds;
import dev.attest.execution.ReplayOrder;
import dev.attest.log.OffsetRange;
import dev.attest.plan.Loss;
import dev.attest.store.InputProgress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives a task's {@link ReplayExpectation} from its committed results and its unread imports. */
final class ReplayPlanner {
    private ReplayPlanner() {}

    /**
     * Returns {@code progress} with the expectation for a replay of {@code range}, whose records after the present
     * handover have the last results of {@code task}. It extends the expectation of an unfinished replay.
     */
    static InputProgress expectResults(InputProgress progress, TaskResults task, OffsetRange range) {
        String topic = task.getName();
        HandoverState handover = InputMoves.getHandover(progress, topic);
        ReplayExpectation earlier = ReplayExpectation.fromProgress(progress, topic);
        long startOffset = Math.max(range.start(), handover.endOffset());
        if (earlier == null) {
            // A restore repeats the old application's imports before its replay, so only the decisions are equal.
            boolean isCutover = !handover.isFinal() || range.start() < startOffset;
            if (isCutover
                    && task.canReplay(
                            readInputs(task, range.start(), range), task.countResultsFrom(range.start()), false)) {
                startOffset = range.start();
            }
            earlier = ReplayExpectation.createEmpty(startOffset, !isCutover);
        }
        return ReplayExpectation.replaceAttribute(
                progress,
                topic,
                new ReplayExpectation(
                        earlier.startOffset(),
                        range.end(),
                        earlier.order(),
                        task.addResults(earlier.expected(), readInputs(task, startOffset, range)),
                        earlier.actual()));
    }

    private static List<RecordSummary> readInputs(TaskResults task, long startOffset, OffsetRange range) {
        return task.inputs().viewRecords(startOffset, range.end());
    }

    /**
     * Returns {@code progress} with the order of the unread imports. Lost commits can have confirmed their rows, so they
     * precede the first new result even if nothing is replayed.
     */
    static InputProgress orderImports(DamagedLog log, int partition, InputProgress progress, ResultPolicy policy) {
        TaskImports imports = TaskImports.findImports(log, partition, progress);
        if (imports == null || !(ReplayExpectation.isPending(progress) || imports.hasUnreadRows())) {
            return progress;
        }
        Map<TaskResults, ReplayExpectation> expectations = new LinkedHashMap<>();
        for (TaskResults task : TaskResults.listResults(log, partition, progress)) {
            HandoverState handover = InputMoves.getHandover(progress, task.getName());
            ReplayExpectation expectation = ReplayExpectation.fromProgress(progress, task.getName());
            long offset = FormerPositions.getOffset(progress, task.getName());
            // An input without a position can be held, and an expectation would defer its handover.
            boolean hasPosition = progress.positions().containsKey(task.getName());
            if (expectation != null || (hasPosition && handover.isFinal() && offset >= handover.endOffset())) {
                expectations.put(task, expectation != null ? expectation : ReplayExpectation.createEmpty(offset, true));
            }
        }
        if (expectations.isEmpty()) {
            return progress;
        }
        PriorityOrder planned =
                imports.planOrder(streamReplayedResults(expectations), planTimeBounds(imports, expectations, policy));
        PriorityOrder order = new PriorityOrder(
                planned.offsetBeforeReplay(),
                planned.offsetBeforeResults(),
                (planned.comparesValues() || mayHaveReplacedInput(log, expectations))
                        && expectations.values().stream()
                                .allMatch(earlier -> earlier.order().comparesValues()),
                planned.timeBounds());
        InputProgress ordered = progress;
        for (var entry : expectations.entrySet()) {
            ordered = ReplayExpectation.replaceAttribute(
                    ordered, entry.getKey().getName(), entry.getValue().withOrder(order));
        }
        return ordered;
    }

    /** After an election, an input can have other records at the replayed offsets. Only the values of the results show another amount. */
    private static boolean mayHaveReplacedInput(DamagedLog log, Map<TaskResults, ReplayExpectation> expectations) {
        return expectations.entrySet().stream()
                .anyMatch(entry -> InputProbe.hasElectionBetween(
                        log,
                        entry.getKey().input(),
                        entry.getValue().startOffset(),
                        entry.getValue().endOffset()));
    }

    /** Returns {@code progress} with the order in which the results show that the task has merged its {@code partitions}. */
    static InputProgress orderPartitions(InputProgress progress, List<TaskResults> partitions) {
        Map<TaskResults, ReplayExpectation> expectations = new LinkedHashMap<>();
        partitions.forEach(task -> Optional.ofNullable(ReplayExpectation.fromProgress(progress, task.getName()))
                .ifPresent(expectation -> expectations.put(task, expectation)));
        if (expectations.size() < 2) {
            return progress;
        }
        Deque<ReplayOrder.Run> runs = new ArrayDeque<>();
        streamReplayedResults(expectations).forEachOrdered(result -> {
            if (runs.isEmpty() || runs.getFirst().partition() != result.inputPartition()) {
                runs.addFirst(new ReplayOrder.Run(result.inputPartition(), result.inputOffset() + 1));
            }
        });
        return new ReplayOrder(List.copyOf(runs)).replaceField(progress);
    }

    /** Returns the retained results that {@code expectations}, which are of one task, cover, newest first. */
    private static Stream<RecordSummary> streamReplayedResults(Map<TaskResults, ReplayExpectation> expectations) {
        Map<Integer, Long> remainingCounts = new HashMap<>();
        expectations.forEach((task, expectation) -> remainingCounts.put(
                task.input().partition(), expectation.expected().count()));
        remainingCounts.values().removeIf(count -> count == 0);
        SummaryReader.Tail tail = expectations.keySet().iterator().next().taskResults();
        return IntStream.iterate(
                        0, index -> !remainingCounts.isEmpty() && tail.findRecord(index) != null, index -> index + 1)
                .mapToObj(tail::getRecord)
                .filter(result -> {
                    boolean isCovered = remainingCounts.containsKey(result.inputPartition());
                    remainingCounts.computeIfPresent(
                            result.inputPartition(), (partition, count) -> count == 1 ? null : count - 1);
                    return isCovered;
                });
    }

    /**
     * An accepted ID is stamped with the stream time, which its result does not show. Only the input has the timestamps,
     * because the output can have {@code LogAppendTime}.
     */
    private static TimeBounds planTimeBounds(
            TaskImports imports, Map<TaskResults, ReplayExpectation> expectations, ResultPolicy policy) {
        long endTimeMs = 0;
        long firstAcceptedMs = Long.MAX_VALUE;
        long minTimestampMs = 0;
        for (var entry : expectations.entrySet()) {
            TaskResults task = entry.getKey();
            ReplayExpectation expectation = entry.getValue();
            long startOffset =
                    Math.max(expectation.startOffset(), FormerPositions.getOffset(imports.progress(), task.getName()));
            List<RecordSummary> records = task.inputs().viewRecords(startOffset, expectation.endOffset());
            for (int index = 0; index < records.size(); index++) {
                RecordSummary record = records.get(records.size() - 1 - index);
                RecordSummary result =
                        index < expectation.expected().count() ? task.results().findRecord(index) : null;
                endTimeMs = Math.max(endTimeMs, record.timestampMs());
                if (result == null || result.isAccepted()) {
                    firstAcceptedMs = Math.min(firstAcceptedMs, record.timestampMs());
                }
            }
            minTimestampMs =
                    Math.max(minTimestampMs, expectation.order().timeBounds().minTimestampMs());
        }
        long importTimeMs = imports.findLatestTimestampMs();
        long leadSeconds = importTimeMs / 1000
                - Math.max(
                                firstAcceptedMs,
                                Math.max(minTimestampMs, imports.progress().streamTimeMs()))
                        / 1000;
        if (leadSeconds > 0) {
            imports.log()
                    .addLoss(
                            Loss.Kind.LATE_EXPIRY,
                            imports.partition().partition(),
                            policy.mayExpireLate() || policy.mayRepeat(),
                            imports.partition() + " has an unread import with timestamps up to " + leadSeconds
                                    + " s after those of the payments to replay. Their order is lost, and it decides when the IDs of"
                                    + " those payments expire. Reseed from a newer disk, or pass --late-expiry to keep those IDs for up"
                                    + " to " + leadSeconds + " s longer, so that no duplicate is accepted");
        }
        return new TimeBounds(leadSeconds > 0 ? importTimeMs : minTimestampMs, endTimeMs);
    }

    /** Returns the input whose replay has halted the task, or null. */
    static @Nullable String findFailedInput(DamagedLog log, int partition, InputProgress progress) {
        if (!(log.findCause(partition) instanceof HaltCause.DifferingReplay)) {
            return null;
        }
        for (String topic : progress.positions().keySet()) {
            ReplayExpectation expectation = ReplayExpectation.fromProgress(progress, topic);
            if (expectation != null && expectation.describeDifference() != null) {
                return topic;
            }
        }
        return null;
    }
}
