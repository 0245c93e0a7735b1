package dev.attest.recovery;

import dev.attest.control.ControlRecord;
import dev.attest.control.HaltCause;
import dev.attest.control.HaltNote;
import dev.attest.execution.HandoverState;
import dev.attest.execution.OutputPartitionCounts;
import dev.attest.log.BatchHeader;
import dev.attest.log.BatchPage;
import dev.attest.log.InputNames;
import dev.attest.log.OffsetRange;
import dev.attest.store.CommitHeader;
import dev.attest.store.InputProgress;
import dev.attest.store.StoreDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Finds results for input that the tasks' states lack, after the loss of the control topic. That topic had the producer IDs
 * by which a worker attributes results to lost commits, and a worker attributes no other application's results to its task.
 *
 * @param progressByTask the progress of each task's last commit
 */
record LaterResults(DamagedLog log, ResultFormat format, List<InputProgress> progressByTask) {
    /** If there is such a result, halts each task that {@linkplain #mayHaveLaterResults can have one}, so that the resume compares it with its results. */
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
        if (format == null || !format.storeNames().equals(storeNames)) {
            LostCommits.haltAfterElections(log);
            return;
        }
        LaterResults results = new LaterResults(log, format, progressByTask);
        if (results.hasLaterResult()) {
            IntStream.range(0, progressByTask.size())
                    .filter(results::mayHaveLaterResults)
                    .forEach(task -> log.addHalt(new ControlRecord.Halt(
                                    task,
                                    "the output has results for input that the changelog lacks",
                                    new HaltCause.LostCommits())
                            .withNotes(Set.of(HaltNote.DIVERGED))));
        }
    }

    private boolean hasLaterResult() {
        return progressByTask.stream()
                .flatMap(progress -> OutputPartitionCounts.parseCounts(progress).keySet().stream())
                .distinct()
                .flatMap(topic -> IntStream.range(0, log.getPartitionCount(topic))
                        .mapToObj(partition -> new TopicPartition(topic, partition)))
                .flatMap(output -> findLastResult(output).stream())
                .anyMatch(this::isLaterResult);
    }

    /**
     * Returns false only if {@code task} has no commit, or its own output partition shows that no result follows its state.
     * A position at the end of the input does not suffice, because the input can have lost its tail too.
     */
    private boolean mayHaveLaterResults(int task) {
        InputProgress progress = progressByTask.get(task);
        Map<String, Integer> outputCounts = OutputPartitionCounts.parseCounts(progress);
        return !progress.equals(InputProgress.INITIAL)
                && (outputCounts.isEmpty()
                        || outputCounts.entrySet().stream()
                                .anyMatch(output -> output.getValue() != progressByTask.size()
                                        || log.getPartitionCount(output.getKey()) != progressByTask.size()
                                        || mayEndAfterState(new TopicPartition(output.getKey(), task), progress)));
    }

    private boolean mayEndAfterState(TopicPartition output, InputProgress progress) {
        int task = output.partition();
        Optional<RecordSummary> last = findLastResult(output);
        return streamInputs(task)
                .anyMatch(input -> last.map(result -> result.inputPartition() % progressByTask.size() != task
                                || (result.inputPartition() == input.partition()
                                        && result.inputOffset()
                                                >= FormerPositions.getOffset(progress, log.getName(input))))
                        .orElseGet(() -> InputProbe.getOffsets(log, output).start() > 0
                                && SummaryReader.hasRecords(
                                        log,
                                        input,
                                        FormerPositions.getOffset(progress, log.getName(input)),
                                        log.fetchStableOffset(input))));
    }

    private Optional<RecordSummary> parseResult(ConsumerRecord<byte[], byte[]> record) {
        return Optional.ofNullable(TaskResults.parseResult(format, record));
    }

    private Optional<RecordSummary> findLastStableResult(TopicPartition output, long stableOffset) {
        AtomicReference<@Nullable RecordSummary> last = new AtomicReference<>();
        // The reader ends at the first page with a result, which it parses in ascending order.
        var unused = new SummaryReader(log, output, record -> {
                    Optional<RecordSummary> result = parseResult(record);
                    result.ifPresent(last::set);
                    return result.orElse(null);
                })
                .openTail(stableOffset)
                .findRecord(0);
        return Optional.ofNullable(last.get());
    }

    /** Returns the last committed result from {@code stableOffset} on, where a {@code read_committed} reader would block. */
    private Optional<RecordSummary> findLastUnstableResult(TopicPartition output, long stableOffset) {
        OffsetRange range = InputProbe.getOffsets(log, output);
        Map<Long, RecordSummary> pendingByProducerId = new HashMap<>();
        RecordSummary last = null;
        for (long offset = Math.max(stableOffset, range.start()), endOffset = range.end(); offset < endOffset; ) {
            BatchPage page = log.waitForResult(
                    "offset " + offset + " of " + output,
                    log.getSource().getLog().readBatches(output, offset));
            for (BatchHeader batch : page.batches()) {
                if (batch.isMarker()) {
                    RecordSummary decided = pendingByProducerId.remove(batch.producerId());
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

    private Optional<RecordSummary> findLastResult(TopicPartition output) {
        long stableOffset = log.fetchStableOffset(output);
        return findLastUnstableResult(output, stableOffset).or(() -> findLastStableResult(output, stableOffset));
    }

    /** Returns the inputs of {@code task} that have results. */
    private Stream<TopicPartition> streamInputs(int task) {
        String importTopic = format.auxiliaryInput().resolveName(log.getTopics().applicationId());
        return progressByTask.get(task).positions().keySet().stream()
                .filter(topic ->
                        !topic.equals(importTopic) && !InputNames.isAdded(topic) && task < log.getPartitionCount(topic))
                .flatMap(topic -> log.listPartitions(topic, task).stream());
    }

    private boolean isLaterResult(RecordSummary result) {
        int task = result.inputPartition() % progressByTask.size();
        InputProgress progress = progressByTask.get(task);
        return !FormerResults.fromProgress(progress).isLastResult(result)
                && streamInputs(task)
                        .anyMatch(input -> input.partition() == result.inputPartition()
                                && isResultOfUnreadRecord(result, input, progress));
    }

    /** The results before a final handover are the other system's. */
    private boolean isResultOfUnreadRecord(RecordSummary result, TopicPartition input, InputProgress progress) {
        HandoverState handover = InputMoves.getHandover(progress, log.getName(input));
        long offset = result.inputOffset();
        return handover.isFinal()
                && offset >= Math.max(handover.endOffset(), FormerPositions.getOffset(progress, log.getName(input)))
                && offset < log.fetchStableOffset(input)
                && new SummaryReader(log, input, record -> TaskResults.parseInput(format, record))
                        .readRecords(offset, offset + 1, 1).stream()
                                .anyMatch(record -> result.isResultOf(record, /* comparesTimestamps= */ false));
    }
}
