package dev.attest.recovery;

import dev.attest.control.ControlRecord;
import dev.attest.execution.HandoverState;
import dev.attest.execution.OutputPartitionCounts;
import dev.attest.store.CommitHeader;
import dev.attest.store.InputProgress;
import dev.attest.store.StoreDefinition;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/**
 * Finds results for input that the tasks' states lack, after the loss of the control topic. Its halts were the only record
 * of a successor that is reset, and a worker does not attribute that application's results to its task.
 *
 * @param progressByTask the progress of each task's last commit
 */
record LaterResults(DamagedLog log, ResultFormat format, List<InputProgress> progressByTask) {
    /** If there is such a result, halts every task with a commit, so that the resume compares it with its results. */
    static void haltTasks(DamagedLog log) {
        ResultFormat format = log.getEnvironment().getResultFormat();
        Set<String> storeNames = ControlRestoration.streamCommittedStores(log)
                .map(StoreDefinition::name)
                .collect(Collectors.toSet());
        List<InputProgress> progressByTask = IntStream.range(0, log.getSource().getPartitionCount())
                .mapToObj(partition -> Optional.ofNullable(log.findLastCommit(partition))
                        .map(CommitHeader::progress)
                        .orElse(InputProgress.INITIAL))
                .toList();
        if (format == null
                || !format.storeNames().equals(storeNames)
                || !new LaterResults(log, format, progressByTask).hasLaterResult()) {
            return;
        }
        String reason =
                "the output has results for input that the changelog lacks. Reseed the task from each disk, then resume it";
        for (int partition = 0; partition < progressByTask.size(); partition++) {
            if (!progressByTask.get(partition).equals(InputProgress.INITIAL)) {
                ControlRecord halt = HaltNote.addNotes(
                        Objects.requireNonNullElse(
                                log.getControl().getTask(partition).halt(), new ControlRecord.Halt(partition, reason)),
                        Set.of(HaltNote.DIVERGED));
                log.applyChange(
                        "halt task " + partition + ": " + reason,
                        () -> log.readBack(log.getControlWriter().append(halt)));
            }
        }
    }

    private boolean hasLaterResult() {
        return progressByTask.stream()
                .flatMap(progress -> OutputPartitionCounts.parseCounts(progress).keySet().stream())
                .distinct()
                .anyMatch(topic -> IntStream.range(0, log.getPartitionCount(topic))
                        .anyMatch(partition -> endsWithLaterResult(new TopicPartition(topic, partition))));
    }

    private boolean endsWithLaterResult(TopicPartition output) {
        AtomicInteger task = new AtomicInteger();
        // The reader ends at the first page with a result, which it parses in ascending order.
        RecordSummary result = new SummaryReader(log, output, record -> {
                    int inputPartition = TaskResults.parseInputPartition(format, record);
                    if (inputPartition >= 0) {
                        task.set(inputPartition);
                    }
                    return TaskResults.parseResult(format, record, inputPartition);
                })
                .openTail(Long.MAX_VALUE)
                .findRecord(0);
        if (result == null || task.get() >= progressByTask.size()) {
            return false;
        }
        InputProgress progress = progressByTask.get(task.get());
        String importTopic = format.auxiliaryInput().resolveName(log.getTopics().applicationId());
        return !FormerResults.fromProgress(progress).isLastResult(result)
                && progress.positions().keySet().stream()
                        .filter(topic -> !topic.equals(importTopic) && task.get() < log.getPartitionCount(topic))
                        .anyMatch(topic ->
                                isResultOfUnreadRecord(result, new TopicPartition(topic, task.get()), progress));
    }

    /** The results before a final handover are the other system's. */
    private boolean isResultOfUnreadRecord(RecordSummary result, TopicPartition input, InputProgress progress) {
        HandoverState handover = InputMoves.getHandover(progress, input.topic());
        long offset = result.inputOffset();
        return handover.isFinal()
                && offset >= Math.max(handover.endOffset(), FormerPositions.getOffset(progress, input.topic()))
                && new SummaryReader(log, input, record -> TaskResults.parseInput(format, record))
                        .readRecords(offset, offset + 1, 1).stream()
                                .anyMatch(record -> result.isResultOf(record, /* comparesTimestamps= */ false));
    }
}
