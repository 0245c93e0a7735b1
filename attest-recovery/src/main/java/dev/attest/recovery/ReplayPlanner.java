package dev.attest.recovery;

import dev.attest.control.HaltCause;
import dev.attest.execution.HandoverState;
import dev.attest.execution.ReplayExpectation;
import dev.attest.execution.ReplayExpectation.PriorityOrder;
import dev.attest.execution.ReplayExpectation.TimeBounds;
import dev.attest.log.OffsetRange;
import dev.attest.plan.Loss;
import dev.attest.store.InputProgress;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Derives a task's {@link ReplayExpectation} from its committed results and its unread imports. */
final class ReplayPlanner {
    private ReplayPlanner() {}

    /**
     * Returns {@code progress} with the expectation for a replay of {@code range}, whose records after the present
     * handover have the last results of {@code task}. It extends the expectation of an unfinished replay.
     */
    static InputProgress expectResults(InputProgress progress, TaskResults task, OffsetRange range) {
        String topic = task.input().topic();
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
        return task.inputs().readRecords(startOffset, range.end(), Integer.MAX_VALUE);
    }

    /**
     * Returns {@code progress} with the order of the unread imports. Lost commits can have confirmed their rows, so they
     * precede the first new result even if nothing is replayed.
     */
    static InputProgress orderImports(DamagedLog log, int partition, InputProgress progress, ResultPolicy policy) {
        TaskImports imports = TaskImports.findImports(log, partition, progress);
        TaskResults task = imports != null && (ReplayExpectation.isPending(progress) || imports.hasUnreadRows())
                ? TaskResults.findResults(log, partition, progress)
                : null;
        if (imports == null || task == null) {
            return progress;
        }
        String topic = task.input().topic();
        HandoverState handover = InputMoves.getHandover(progress, topic);
        ReplayExpectation expectation = ReplayExpectation.fromProgress(progress, topic);
        if (expectation == null) {
            long offset = FormerPositions.getOffset(progress, topic);
            // An input without a position can wait for a cut-over, whose records the order would defer.
            if (!handover.isFinal()
                    || offset < handover.endOffset()
                    || !progress.positions().containsKey(topic)) {
                return progress;
            }
            expectation = ReplayExpectation.createEmpty(offset, true);
        }
        List<RecordSummary> results = IntStream.range(
                        0, Math.toIntExact(expectation.expected().count()))
                .mapToObj(task.results()::findRecord)
                .filter(Objects::nonNull)
                .toList();
        PriorityOrder order = imports.planOrder(results, planTimeBounds(imports, task, expectation, results, policy));
        return ReplayExpectation.replaceAttribute(
                progress,
                topic,
                expectation.withOrder(new PriorityOrder(
                        order.offsetBeforeReplay(),
                        order.offsetBeforeResults(),
                        order.comparesValues() && expectation.order().comparesValues(),
                        order.timeBounds())));
    }

    /**
     * An accepted ID is stamped with the stream time, which its result does not show. Only the input has the timestamps,
     * because the output can have {@code LogAppendTime}.
     *
     * @param results newest first
     */
    private static TimeBounds planTimeBounds(
            TaskImports imports,
            TaskResults task,
            ReplayExpectation expectation,
            List<RecordSummary> results,
            ResultPolicy policy) {
        long startOffset = Math.max(
                expectation.startOffset(),
                FormerPositions.getOffset(imports.progress(), task.input().topic()));
        List<RecordSummary> records =
                task.inputs().readRecords(startOffset, expectation.endOffset(), Integer.MAX_VALUE);
        long endTimeMs = 0;
        long firstAcceptedMs = Long.MAX_VALUE;
        for (int index = 0; index < records.size(); index++) {
            RecordSummary record = records.get(records.size() - 1 - index);
            endTimeMs = Math.max(endTimeMs, record.timestampMs());
            if (index >= results.size() || results.get(index).isAccepted()) {
                firstAcceptedMs = Math.min(firstAcceptedMs, record.timestampMs());
            }
        }
        long minTimestampMs = expectation.order().timeBounds().minTimestampMs();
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
                            task.input().partition(),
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
