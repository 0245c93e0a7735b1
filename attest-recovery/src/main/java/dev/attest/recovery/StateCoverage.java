package dev.attest.recovery;

import dev.attest.control.Agreement;
import dev.attest.control.ControlRecord;
import dev.attest.control.InputRange;
import dev.attest.execution.HandoverState;
import dev.attest.execution.OutputPartitionCounts;
import dev.attest.plan.Loss;
import dev.attest.store.CommitHeader;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/**
 * A state that need not be the task's last one is complete only if the input retains every record that a later one can have
 * had. A {@link PositionPlan} compares it with the input's present history. This class adds a loss unless the evidence
 * excludes every other history: a former topic, deleted offsets, or a lost tail whose offsets were used again.
 */
record StateCoverage(DamagedLog log, int task, InputProgress progress, ResultPolicy policy) {
    static void addLosses(DamagedLog log, int task, CommitHeader last, ResultPolicy policy) {
        if (!policy.isMatchConfirmed()) {
            StateCoverage coverage = new StateCoverage(log, task, FormerPositions.getProgress(log, task, last), policy);
            coverage.checkUnstartedInputs();
            coverage.checkImports();
            for (TaskResults results : TaskResults.listResults(log, task, coverage.progress)) {
                coverage.checkEarlierHistories(results);
            }
        }
    }

    /** Without a position, the state names neither the topic ID nor the offset at which a later commit has started an input. */
    private void checkUnstartedInputs() {
        Agreement agreement = log.getControl().getAgreement();
        TaskImports imports = TaskImports.findImports(log, task, progress);
        if (agreement == null || imports == null) {
            // The results of another job are unverified anyway.
            return;
        }
        for (String topic : agreement.getDefinition().topics().keySet()) {
            if (!agreement.getDefinition().isOnlyInput(topic)
                    || progress.positions().containsKey(topic)
                    || topic.equals(imports.partition().topic())) {
                continue;
            }
            if (!log.getTopicId(topic).equals(Reseed.getIdsBeforeHalt(log, task).apply(topic))) {
                addPossibleLoss("its state has not started " + topic + ", which can have been recreated");
            } else if (log.listPartitions(topic, task).stream()
                            .anyMatch(input -> InputProbe.getOffsets(log, input).start() > 0)
                    && (!isHeld(topic) || imports.mayHaveLostTakeover())) {
                addPossibleLoss("its state has not started " + topic + ", and Kafka has deleted the first records");
            }
        }
    }

    /**
     * No result shows an import. The consumer group and the {@link ConfirmedImports} show a lost one, but only until a resume or
     * a later import replaces that evidence.
     */
    private void checkImports() {
        TaskImports imports = TaskImports.findImports(log, task, progress);
        if (imports == null) {
            return;
        }
        long offset = LostInput.findStateOffset(log, imports.partition(), progress);
        ControlRecord.Baseline baseline = log.getControl().getBaseline(task);
        ControlRecord.ConfirmedPosition confirmed = log.getControl().findConfirmedPosition(task);
        boolean lacksEvidence = (baseline != null && baseline.generation() > 0)
                || (confirmed != null && confirmed.position().offset() > offset);
        InputPosition position = progress.positions().get(imports.partition().topic());
        // The move of a former position prints its own loss.
        if (lacksEvidence
                && (position == null || !FormerPositions.isFormer(position))
                && InputProbe.hasElectionFrom(log, imports.partition(), findSharedEnd(imports.partition()))) {
            log.addImpliedLoss(new Loss(
                    Loss.Kind.MISSING_IMPORTS,
                    task,
                    List.of(),
                    imports.partition() + " has had an election. If it has lost imports there from offset " + offset
                            + " on, the state lacks them. Import the rows since then again"));
        }
    }

    /** Returns the offset up to which the state has read the present history of {@code input}. */
    private long findSharedEnd(TopicPartition input) {
        InputPosition position = progress.positions().get(log.getName(input));
        long offset = FormerPositions.getOffset(progress, log.getName(input));
        InputPosition unread =
                position == null || offset == 0 ? null : InputProbe.findFirstUnread(log, input, position);
        return unread == null ? offset : Math.min(offset, unread.offset());
    }

    private boolean isHeld(String name) {
        return InputMoves.getHandover(progress, name).equals(HandoverState.HELD);
    }

    /** Checks the results after the state, unless they are one run of ascending input offsets. */
    private void checkEarlierHistories(TaskResults results) {
        InputPosition position = progress.positions().get(results.getName());
        if (position == null ? isHeld(results.getName()) : FormerPositions.isFormer(position)) {
            return;
        }
        long startOffset = findSharedEnd(results.input());
        int index = results.countResultsFrom(startOffset);
        List<RecordSummary> earlier = new ArrayList<>();
        RecordSummary result = results.results().findRecord(index);
        while (result != null
                && result.inputOffset() >= startOffset
                && !results.former().isLastResult(result)) {
            earlier.add(result);
            result = results.results().findRecord(++index);
        }
        if (result == null
                && (results.hasExpiredResults()
                        || mayBeRecreated(log, task, progress, results.output().topic()))
                && ((position == null && results.hasExpiredResults())
                        || InputProbe.hasElectionFrom(log, results.input(), startOffset))) {
            addPossibleLoss(results.output() + " lacks the earliest results that can follow its state, and "
                    + results.input() + " can have lost their records");
        }
        if (!earlier.isEmpty()) {
            // The last run is then of a later history, and the input can have lost that one too.
            earlier.addAll(
                    0,
                    IntStream.range(0, results.countResultsFrom(startOffset))
                            .mapToObj(results.results()::getRecord)
                            .toList());
        }
        removeStateResults(earlier, LostInput.findStateOffset(log, results.input(), progress));
        addUnmatchedResults(results, earlier);
    }

    /** Returns whether {@code output} can be another topic than the one to which the successors of the state at {@code progress} wrote. */
    static boolean mayBeRecreated(DamagedLog log, int task, InputProgress progress, String output) {
        UUID id = log.getTopicId(output);
        return OutputPartitionCounts.parseCounts(progress).containsKey(output)
                ? OutputPartitionCounts.hasUsedFormerTopic(progress, output, id)
                : !id.equals(Reseed.getIdsBeforeHalt(log, task).apply(output));
    }

    /** Only the oldest run of {@code results}, which are newest first, can be of the history that the state has read. */
    private static void removeStateResults(List<RecordSummary> results, long stateOffset) {
        for (long previousOffset = -1; !results.isEmpty(); results.remove(results.size() - 1)) {
            long offset = results.get(results.size() - 1).inputOffset();
            if (offset <= previousOffset || offset >= stateOffset) {
                return;
            }
            previousOffset = offset;
        }
    }

    /** A result that matches the record at its offset was only repeated. */
    private void addUnmatchedResults(TaskResults results, List<RecordSummary> candidates) {
        if (candidates.isEmpty()) {
            return;
        }
        LongSummaryStatistics offsets =
                candidates.stream().mapToLong(RecordSummary::inputOffset).summaryStatistics();
        Map<Long, RecordSummary> records = new HashMap<>();
        results.inputs()
                .readRecords(offsets.getMin(), offsets.getMax() + 1, Integer.MAX_VALUE)
                .forEach(record -> records.put(record.inputOffset(), record));
        LongSummaryStatistics unmatched = candidates.stream()
                .filter(result -> {
                    RecordSummary record = records.get(result.inputOffset());
                    return record == null || !result.isResultOf(record, /* comparesTimestamps= */ false);
                })
                .mapToLong(RecordSummary::inputOffset)
                .summaryStatistics();
        if (unmatched.getCount() > 0) {
            TopicPartition input = results.input();
            log.addLoss(
                    new Loss(
                            Loss.Kind.INCOMPLETE_STATE,
                            task,
                            List.of(new InputRange(
                                    input.topic(), input.partition(), unmatched.getMin(), unmatched.getMax() + 1)),
                            results.output() + " has results of records that had those offsets, and that " + input
                                    + " has lost. Reseed from a newer disk, or pass --repeat-results and send them again."
                                    + " Pass --results-match if the state has them, or if they are another application's"),
                    policy.mayRepeat());
        }
    }

    private void addPossibleLoss(String finding) {
        log.addImpliedLoss(new Loss(
                Loss.Kind.INCOMPLETE_STATE,
                task,
                List.of(),
                finding + ". So the state can lack records that lost commits had processed"));
    }
}
