package dev.attest.recovery;

import dev.attest.audit.LostResults;
import dev.attest.control.HaltCause;
import dev.attest.control.InputRange;
import dev.attest.execution.HandoverState;
import dev.attest.execution.OutputPartitionCounts;
import dev.attest.plan.Loss;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/**
 * Pairs a task's input with its results, for the {@link FinalCheck}. A task writes one result for each record, in order. So
 * the two can differ only at an end of the output, or at one of its {@link GapOffsets}. An offset there is accounted for only
 * if the input shows that it has no record. Evidence that is absent or not comparable is a loss.
 */
record ResultCoverage(DamagedLog log, int task, ResultPolicy policy, AcceptedLosses accepted) {
    /** Checks that {@code plan} moves no position past a record, or past offsets that Kafka has deleted. */
    void checkSkippedInput(PositionPlan plan) {
        InputProgress state = plan.getInitialProgress();
        state.positions().forEach((name, position) -> {
            if (position.offset() < 0 || FormerPositions.isFormer(position)) {
                return;
            }
            InputRange range = InputRange.fromName(
                    name, task, position.offset(), FormerPositions.getOffset(plan.getProgress(), name));
            TopicPartition input = new TopicPartition(range.topic(), range.partition());
            Loss.Kind kind =
                    range.startOffset() < range.endOffset() ? plan.selectUnreadKind(input) : Loss.Kind.MISSING_RESULTS;
            addLoss(
                    kind,
                    Stream.of(range)
                            .flatMap(skipped -> accepted.listUncoveredRanges(kind, skipped).stream())
                            .flatMap(part -> accepted.listUncoveredRanges(Loss.Kind.MISSING_RESULTS, part).stream())
                            .filter(part -> part.startOffset()
                                            < InputProbe.getOffsets(log, input).start()
                                    || SummaryReader.hasRecords(log, input, part.startOffset(), part.endOffset()))
                            .toList(),
                    policy.maySkip(),
                    "it would continue after that input without processing it. Pass --skip-results to accept that");
        });
    }

    /** Checks the audit's findings, for a plan that writes no result again. */
    void checkAudit() {
        for (LostResults loss : log.findLostResults(task)) {
            List<InputRange> inputs = loss.listInputRanges(task);
            String description = loss.output() + " can have lost results. Pass --skip-results to continue without them";
            if (inputs.isEmpty() && !accepted.coversAllInput(Loss.Kind.MISSING_RESULTS)) {
                log.addLoss(Loss.Kind.MISSING_RESULTS, task, policy.maySkip(), description);
            }
            addLoss(
                    Loss.Kind.MISSING_RESULTS,
                    inputs.stream()
                            .flatMap(range -> accepted.listUncoveredRanges(Loss.Kind.MISSING_RESULTS, range).stream())
                            .toList(),
                    policy.maySkip(),
                    description);
        }
    }

    /** Checks the results up to those of the state from which {@code plan} starts. */
    void checkHistory(PositionPlan plan) {
        InputProgress state = plan.getInitialProgress();
        List<TaskResults> partitions = TaskResults.listResults(log, task, state);
        if (partitions.isEmpty() && plan.hasDiverged()) {
            addUnverifiedResults(
                    policy.hasPositionStatement(),
                    "its results can end at another position than its state, " + DamagedLog.formatPositions(state)
                            + ", and the output does not tell. Compare them, and pass --results-match if they agree. Otherwise pass"
                            + " --repeat-results or --skip-results");
        }
        for (TaskResults results : partitions) {
            boolean isComparable = plan.mayHaveResults(results.input().topic()) && isComparable(results, plan);
            // The evidence of a takeover can be lost together with its results.
            if (plan.hasDiverged()
                    && (isComparable
                            || StateCoverage.mayBeRecreated(
                                    log, task, state, results.output().topic()))) {
                checkFirstResult(results, plan);
            }
            // A broken chain lacks the indexes that the audit needs.
            if (isComparable && (plan.hasDiverged() || log.findCause(task) instanceof HaltCause.BrokenChain)) {
                checkGaps(results, plan);
            }
            if (isComparable && plan.hasDiverged()) {
                checkDeletedTail(results, plan);
                // The move declares every result to be of the former topic. A retry in the current one has another
                // timestamp.
                if (!plan.hasStateOffsets(results.getName())
                        && !isFormer(plan.getProgress(), results.getName())
                        && !policy.isMatchConfirmed()) {
                    checkRepeatedTail(results, plan.getProgress(), /* comparesTimestamps= */ true);
                }
            }
        }
    }

    /** Adds a loss unless the last result is the task's own. A foreign one above the position can be that of a lost payment. */
    private boolean isComparable(TaskResults results, PositionPlan plan) {
        String name = results.getName();
        InputProgress progress =
                isFormer(plan.getInitialProgress(), name) ? plan.getProgress() : plan.getInitialProgress();
        HandoverState handover = InputMoves.getHandover(progress, name);
        if (handover.equals(HandoverState.HELD)) {
            if (results.getEndOffset() > 0) {
                addUnverifiedResults(
                        policy.mayRepeat(),
                        "its state precedes the cut-over, but a lost commit can have taken over " + name
                                + ". Reseed from a newer disk. Pass --results-match if only the old system has written results, or"
                                + " --repeat-results");
            }
            return false;
        }
        if (!plan.hasStateOffsets(name) || !results.hasForeignLastResult(log, progress)) {
            return true;
        }
        long offset = Math.max(handover.endOffset(), FormerPositions.getOffset(progress, name));
        addUnverifiedResults(
                policy.mayRepeat() || (policy.maySkip() && results.getEndOffset() <= offset),
                "the input cannot reproduce the last result in " + results.output() + ", which names offset "
                        + (results.getEndOffset() - 1)
                        + ": it belongs to another application or to an earlier history of "
                        + name
                        + ". Reseed from a newer disk if there is one. Pass --results-match if the task's own results"
                        + " end at offset " + offset + ", or else --repeat-results");
        return false;
    }

    /** Lost commits can have written results to a former output topic, which readers have seen. Only a state that has used the current one excludes that. */
    private void checkFirstResult(TaskResults results, PositionPlan plan) {
        InputProgress state = plan.getInitialProgress();
        String name = results.getName();
        String output = results.output().topic();
        long offset = FormerPositions.getOffset(plan.getProgress(), name);
        boolean hadResults = FormerPositions.getOffset(state, name)
                > (plan.hasStateOffsets(name)
                        ? InputMoves.getHandover(state, name).endOffset()
                        : 0);
        if (!policy.isMatchConfirmed()
                && !isFormer(plan.getProgress(), name)
                && results.taskResults().findRecord(0) == null
                && (hadResults
                        || !log.findLaterPublishedOffsets(task, state).isEmpty()
                        || !OutputPartitionCounts.hasUsedTopic(state, output, log.getTopicId(output)))
                && SummaryReader.hasRecords(log, results.input(), offset, Long.MAX_VALUE)) {
            log.addLoss(
                    Loss.Kind.REPEATED_RESULTS,
                    task,
                    policy.mayRepeat(),
                    results.output()
                            + " has no result. If it was recreated, lost commits can have written results for the input after offset "
                            + offset + " to the former topic");
        }
    }

    private void checkGaps(TaskResults results, PositionPlan plan) {
        String name = results.getName();
        boolean hasInput = plan.hasStateOffsets(name) && !results.hasOnlyFormerResults();
        long startOffset = hasInput
                ? InputMoves.getHandover(plan.getInitialProgress(), name).endOffset()
                : 0;
        long endOffset = hasInput ? plan.getProcessedEnd(name) : Long.MAX_VALUE;
        List<InputRange> skipped = results.listSkippedOffsets(log, startOffset).stream()
                .flatMap(range -> listUncovered(
                        Loss.Kind.MISSING_RESULTS, results, range.startOffset(), Math.min(range.endOffset(), endOffset))
                        .stream())
                .distinct()
                .toList();
        List<InputRange> proven = hasInput ? results.selectRecords(skipped) : List.of();
        addLoss(
                Loss.Kind.MISSING_RESULTS,
                proven,
                policy.maySkip(),
                results.output() + " has lost those results, and has later ones");
        Predicate<InputRange> isDeleted =
                range -> range.startOffset() < results.inputs().getStartOffset() && !proven.contains(range);
        addLoss(
                Loss.Kind.MISSING_RESULTS,
                skipped.stream()
                        .filter(range -> !hasInput || isDeleted.test(range))
                        .toList(),
                log.isNamedAction(),
                results.output()
                        + " has an election or an aborted transaction in place of any results for those offsets"
                        + (hasInput ? ", which the input has deleted" : " of the former topic"));
    }

    /** Without the input, nothing tells its lost records from transaction markers, and the changelog can have lost the history for an audit. */
    private void checkDeletedTail(TaskResults results, PositionPlan plan) {
        String name = results.getName();
        InputProgress state = plan.isRewound() ? plan.getProgress() : plan.getInitialProgress();
        InputPosition position = state.positions().get(name);
        if (policy.isMatchConfirmed() || position == null || FormerPositions.isFormer(position)) {
            return;
        }
        long resultsEnd =
                Math.max(InputMoves.getHandover(state, name).endOffset(), results.findEndOfOwnResults(log, state));
        if (resultsEnd < position.offset()
                && (resultsEnd < results.inputs().getStartOffset()
                        || InputProbe.hasLostRecords(log, results.input(), position))) {
            addLoss(
                    Loss.Kind.MISSING_RESULTS,
                    listUncovered(Loss.Kind.MISSING_RESULTS, results, resultsEnd, position.offset()),
                    policy.maySkip() || policy.mayRepeat(),
                    "its state is ahead of its results, and " + results.input()
                            + " no longer has that input. Pass --skip-results to continue without them");
        }
    }

    /** Checks that each retained record before the position of {@code next} has a result. */
    void checkMissingTail(TaskResults results, InputProgress next) {
        String name = results.getName();
        HandoverState handover = InputMoves.getHandover(next, name);
        if (handover.isFinal() && results.lacksResults(log, next)) {
            addLoss(
                    Loss.Kind.MISSING_RESULTS,
                    results.selectRecords(listUncovered(
                            Loss.Kind.MISSING_RESULTS,
                            results,
                            Math.max(results.getEndOffset(), handover.endOffset()),
                            FormerPositions.getOffset(next, name))),
                    policy.maySkip(),
                    "it would continue after those records, and " + results.output()
                            + " lacks their results. Pass --skip-results to continue without them");
        }
    }

    /** Checks that no record for which a task at {@code next} writes a result has one. */
    void checkRepeatedTail(TaskResults results, InputProgress next, boolean comparesTimestamps) {
        String name = results.getName();
        HandoverState handover = InputMoves.getHandover(next, name);
        long offset = Math.max(handover.endOffset(), FormerPositions.getOffset(next, name));
        if (handover.isFinal()
                && results.getEndOffset() > offset
                && !results.hasOnlyFormerResults()
                && results.hasInputOfLastResult(comparesTimestamps)) {
            addLoss(
                    Loss.Kind.REPEATED_RESULTS,
                    results.selectRecords(
                            listUncovered(Loss.Kind.REPEATED_RESULTS, results, offset, results.getEndOffset())),
                    policy.mayRepeat(),
                    "it would process those records, and " + results.output() + " has their results. Reseed from a"
                            + " newer disk, or pass --repeat-results. Pass --results-match if they are another application's");
        }
    }

    private static boolean isFormer(InputProgress progress, String name) {
        InputPosition position = progress.positions().get(name);
        return position != null && FormerPositions.isFormer(position);
    }

    private List<InputRange> listUncovered(Loss.Kind kind, TaskResults results, long startOffset, long endOffset) {
        return accepted.listUncoveredRanges(
                kind, new InputRange(results.input().topic(), results.input().partition(), startOffset, endOffset));
    }

    /** Does nothing without {@code inputs}. */
    private void addLoss(Loss.Kind kind, List<InputRange> inputs, boolean isAccepted, String description) {
        if (!inputs.isEmpty()) {
            log.addLoss(new Loss(kind, task, inputs, description), isAccepted);
        }
    }

    /** Does nothing if the operator has compared the results. */
    private void addUnverifiedResults(boolean isAccepted, String description) {
        if (!policy.isMatchConfirmed()) {
            log.addLoss(Loss.Kind.UNVERIFIED_RESULTS, task, isAccepted, description);
        }
    }
}
