package dev.attest.recovery;

import dev.attest.control.ControlRecord;
import dev.attest.control.HaltCause;
import dev.attest.control.HaltNote;
import dev.attest.execution.HandoverState;
import dev.attest.execution.OutputPartitionCounts;
import dev.attest.log.BatchHeader;
import dev.attest.log.BatchPage;
import dev.attest.log.OffsetRange;
import dev.attest.store.CommitHeader;
import dev.attest.store.InputProgress;
import dev.attest.store.StoreDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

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
                int task = partition;
                log.addStep(
                        "halt task " + task + ": " + reason,
                        () -> log.readBack(log.getControlWriter()
                                .append(Objects.requireNonNullElse(
                                                log.getControl().getTask(task).halt(),
                                                new ControlRecord.Halt(task, reason, new HaltCause.LostCommits()))
                                        .withNotes(Set.of(HaltNote.DIVERGED)))));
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

    private record TaskResult(int task, RecordSummary summary) {}

    private Optional<TaskResult> parseResult(ConsumerRecord<byte[], byte[]> record) {
        int task = TaskResults.parseInputPartition(format, record);
        return Optional.ofNullable(TaskResults.parseResult(format, record, task))
                .map(summary -> new TaskResult(task, summary));
    }

    private long fetchStableOffset(TopicPartition partition) {
        return log.waitForResult(
                "the last stable offset of " + partition,
                log.getSource().getLog().getStableOffset(partition));
    }

    private Optional<TaskResult> findLastStableResult(TopicPartition output, long stableOffset) {
        AtomicReference<@Nullable TaskResult> last = new AtomicReference<>();
        // The reader ends at the first page with a result, which it parses in ascending order.
        var unused = new SummaryReader(log, output, record -> {
                    Optional<TaskResult> result = parseResult(record);
                    result.ifPresent(last::set);
                    return result.map(TaskResult::summary).orElse(null);
                })
                .openTail(stableOffset)
                .findRecord(0);
        return Optional.ofNullable(last.get());
    }

    /** Returns the last committed result from {@code stableOffset} on, where a {@code read_committed} reader would block. */
    private Optional<TaskResult> findLastUnstableResult(TopicPartition output, long stableOffset) {
        OffsetRange range = InputProbe.getOffsets(log, output);
        Map<Long, TaskResult> pendingByProducerId = new HashMap<>();
        TaskResult last = null;
        for (long offset = Math.max(stableOffset, range.start()), endOffset = range.end(); offset < endOffset; ) {
            BatchPage page = log.waitForResult(
                    "offset " + offset + " of " + output,
                    log.getSource().getLog().readBatches(output, offset));
            for (BatchHeader batch : page.batches()) {
                if (batch.isMarker()) {
                    TaskResult decided = pendingByProducerId.remove(batch.producerId());
                    if (decided != null && batch.kind() == BatchHeader.Kind.COMMIT) {
                        last = decided;
                    }
                } else if (batch.kind() == BatchHeader.Kind.TRANSACTIONAL) {
                    page.decodeRecords(batch).stream()
                            .reduce((earlier, later) -> later)
                            .flatMap(this::parseResult)
                            .ifPresent(result -> pendingByProducerId.put(batch.producerId(), result));
                }
            }
            offset = page.nextOffset();
            endOffset = Math.min(endOffset, page.highWatermark());
        }
        return Optional.ofNullable(last);
    }

    private boolean endsWithLaterResult(TopicPartition output) {
        long stableOffset = fetchStableOffset(output);
        return findLastUnstableResult(output, stableOffset)
                .or(() -> findLastStableResult(output, stableOffset))
                .filter(last -> last.task() < progressByTask.size() && isLaterResult(last.task(), last.summary()))
                .isPresent();
    }

    private boolean isLaterResult(int task, RecordSummary result) {
        InputProgress progress = progressByTask.get(task);
        String importTopic = format.auxiliaryInput().resolveName(log.getTopics().applicationId());
        return !FormerResults.fromProgress(progress).isLastResult(result)
                && progress.positions().keySet().stream()
                        .filter(topic -> !topic.equals(importTopic) && task < log.getPartitionCount(topic))
                        .anyMatch(topic -> isResultOfUnreadRecord(result, new TopicPartition(topic, task), progress));
    }

    /** The results before a final handover are the other system's. */
    private boolean isResultOfUnreadRecord(RecordSummary result, TopicPartition input, InputProgress progress) {
        HandoverState handover = InputMoves.getHandover(progress, input.topic());
        long offset = result.inputOffset();
        return handover.isFinal()
                && offset >= Math.max(handover.endOffset(), FormerPositions.getOffset(progress, input.topic()))
                && offset < fetchStableOffset(input)
                && new SummaryReader(log, input, record -> TaskResults.parseInput(format, record))
                        .readRecords(offset, offset + 1, 1).stream()
                                .anyMatch(record -> result.isResultOf(record, /* comparesTimestamps= */ false));
    }
}
