package dev.attest.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.attest.changelog.OutputHeader;
import dev.attest.control.OutputOffsets;
import dev.attest.log.BatchHeader;
import dev.attest.log.LogDescription;
import dev.attest.log.OutputIndex;
import dev.attest.log.PackedRecords;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Compares the first markers of one fenced transaction in a task's changelog and in each output that the task wrote. */
final class MarkerComparison {
    /** Bounds the cost of other producers' records in the search for a transaction without an index. */
    private static final long MAX_UNINDEXED_SPAN = 1 << 18;

    private final TaskHistory history;
    private final LoggedTransaction transaction;
    private final Trace changelogTrace;
    private final List<TopicPartition> committedPartitions = new ArrayList<>();
    private final List<TopicPartition> abortedPartitions = new ArrayList<>();
    private final PackedRecords abortedOutputs = new PackedRecords();
    private final Map<TopicPartition, Long> abortedEndOffsets = new LinkedHashMap<>();
    private final List<ProducerRecord<byte[], byte[]>> abortedParts = new ArrayList<>();
    private final List<String> losses = new ArrayList<>();

    /** Those {@link #losses} whose records an index locates, but whose marker is absent. */
    private final List<String> unknownOutcomes = new ArrayList<>();

    /** Those {@link #unknownOutcomes} whose offsets Kafka has deleted before any audit. */
    private final List<String> unauditedOutcomes = new ArrayList<>();

    /** Those of the aborted commit, raised so that its committed results do not count as a later commit's. */
    private OutputOffsets outputOffsets;

    MarkerComparison(TaskHistory history, LoggedTransaction transaction, Trace changelogTrace) {
        this.history = history;
        this.transaction = transaction;
        this.changelogTrace = changelogTrace;
        outputOffsets = transaction.getOutputOffsets();
        (changelogTrace.isCommitted() ? committedPartitions : abortedPartitions).add(history.changelog);
    }

    CompletableFuture<Void> compareMarkers(OutputTopics outputs) {
        Map<TopicPartition, OutputIndex.Range> ranges = transaction.getRanges();
        Queue<TopicPartition> remaining = new ArrayDeque<>(ranges.keySet());
        boolean hasLostIndex = transaction.lacksIndex() && changelogTrace.isCommitted();
        if (transaction.getLastIndex() == null || hasLostIndex) {
            outputs.exclusive().stream()
                    .map(topic -> new TopicPartition(topic, history.changelog.partition()))
                    .filter(partition -> !ranges.containsKey(partition))
                    .forEach(remaining::add);
            if (!outputs.shared().isEmpty() && !hasLostIndex) {
                losses.add("or never had the output index for any records in " + outputs.shared());
            }
        }
        List<String> sharedTopics = hasLostIndex ? outputs.shared() : List.of();
        List<String> names = Stream.concat(remaining.stream().map(TopicPartition::topic), sharedTopics.stream())
                .distinct()
                .toList();
        return history.reader
                .sendRequest("describe topics " + names, log -> log.describeTopics(names))
                .thenCompose(description -> history.reader
                        .repeatWhile(() -> {
                            TopicPartition partition = remaining.poll();
                            return partition == null
                                    ? completedFuture(false)
                                    : compareOutput(partition, ranges.get(partition), description)
                                            .thenApply(done -> true);
                        })
                        .thenCompose(done -> compareSharedOutputs(sharedTopics, description)))
                .thenCompose(done -> readAbortedParts());
    }

    /** Searches the partitions of {@code topics} that no remaining index names. Nothing tells which of the aborted records there are this task's. */
    private CompletableFuture<Void> compareSharedOutputs(List<String> topics, LogDescription description) {
        var ranges =
                new OutputTopics(List.of(), topics).listWritablePartitions(description, history.changelog.partition());
        Queue<Map.Entry<TopicPartition, UUID>> remaining = new ArrayDeque<>();
        ranges.forEach(range -> range.listPartitions().stream()
                .filter(partition -> !transaction.getRanges().containsKey(partition))
                .forEach(partition -> remaining.add(Map.entry(partition, range.topicId()))));
        return history.reader.repeatWhile(() -> {
            Map.Entry<TopicPartition, UUID> output = remaining.poll();
            return output == null
                    ? completedFuture(false)
                    : SearchStart.findLowerBound(history, transaction, output.getKey(), output.getValue())
                            .thenCompose(offset -> new BatchIndex(
                                            history.reader, output.getKey(), transaction.id.producerId())
                                    .waitForMarker(transaction.id, offset, Long.MAX_VALUE))
                            .thenApply(trace -> {
                                if (trace.isAborted()) {
                                    abortedPartitions.add(output.getKey());
                                    losses.add("the output index of its records in " + output.getKey());
                                }
                                return true;
                            });
        });
    }

    private CompletableFuture<Void> compareOutput(
            TopicPartition partition, OutputIndex.@Nullable Range indexed, LogDescription description) {
        LogDescription.Topic topic = description.topics().get(partition.topic());
        if (topic == null || topic.getPartitionCount() <= partition.partition()) {
            return indexed == null ? completedFuture(null) : addUnknownOutcome(indexed, -1, /* topicId= */ null);
        }
        BatchIndex output = indexed != null
                ? new BatchIndex(history.reader, partition, transaction.id.producerId())
                : new BatchIndex(history.reader, partition, (page, batch) -> {});
        return (indexed != null ? completedFuture(indexed) : findUnindexedRange(output, partition, 8))
                .thenCompose(range -> range.recordCount() == 0
                        ? completedFuture(null)
                        : SearchStart.findOffset(history, transaction, range, topic.id(), output)
                                .thenCompose(offset -> output.waitForMarker(transaction.id, offset, Long.MAX_VALUE))
                                .thenCompose(trace -> addTrace(output, range, trace, topic.id())));
    }

    private CompletableFuture<Void> addTrace(BatchIndex output, OutputIndex.Range range, Trace trace, UUID topicId) {
        Long offset = outputOffsets.findOffset(topicId);
        if (offset != null && range.partition().partition() == history.changelog.partition()) {
            outputOffsets = outputOffsets.withOffset(topicId, Math.max(offset, trace.getRecordEndOffset()));
        }
        if (!trace.isCommitted() && !trace.isAborted()) {
            return addUnknownOutcome(range, trace.isOpen() ? -1 : trace.gapEndOffset(), topicId);
        }
        (trace.isCommitted() ? committedPartitions : abortedPartitions).add(range.partition());
        if (trace.batches().isEmpty()) {
            // An earlier marker can have been deleted with the records.
            losses.add(describeOutcome(range));
        }
        if (trace.isCommitted() || trace.batches().isEmpty()) {
            return completedFuture(null);
        }
        abortedEndOffsets.put(range.partition(), trace.getRecordEndOffset());
        int expectedSize = abortedOutputs.size() + range.recordCount();
        return output.readRecords(trace, (record, sequence) -> {
                    if (sequence >= range.firstSequence() && sequence - range.firstSequence() < range.recordCount()) {
                        abortedOutputs.addRecord(
                                record.topic(),
                                record.partition(),
                                record.timestamp(),
                                record.key(),
                                record.value(),
                                record.headers().toArray());
                    }
                })
                .thenRun(() -> {
                    if (abortedOutputs.size() < expectedSize) {
                        losses.add(expectedSize - abortedOutputs.size() + " aborted record(s) in " + range.partition());
                    }
                });
    }

    private static String describeOutcome(OutputIndex.Range range) {
        return "the outcome of " + range.recordCount() + " record(s) in " + range.partition();
    }

    /** A managed topic is truncated only after a {@link TruncationAudit}. */
    private CompletableFuture<Void> addUnknownOutcome(
            OutputIndex.Range range, long gapEndOffset, @Nullable UUID topicId) {
        losses.add(describeOutcome(range));
        unknownOutcomes.add(describeOutcome(range));
        return gapEndOffset < 0
                ? completedFuture(null)
                : history.findCheckpoint().thenAccept(found -> {
                    if (found.map(checkpoint -> followsCheckpoint(checkpoint, range.partition(), gapEndOffset))
                            .orElseGet(() -> precedesFirstAudit(gapEndOffset, range.partition(), topicId))) {
                        unauditedOutcomes.add(describeOutcome(range));
                    }
                });
    }

    private boolean followsCheckpoint(AuditCheckpoint checkpoint, TopicPartition output, long gapEndOffset) {
        long highWatermark = checkpoint.findAnchor(output).highWatermark();
        return checkpoint.position() <= transaction.getFirstOffset()
                && gapEndOffset > highWatermark
                && (changelogTrace.isCommitted() || highWatermark >= 0)
                && checkpoint.streamOutputs(output.topic()).noneMatch(AuditCheckpoint.Output::isManaged);
    }

    /** Only the history of a release without checkpoints is exempt. The commit's header bounds its records in an exclusive output. */
    private boolean precedesFirstAudit(long gapEndOffset, TopicPartition output, @Nullable UUID topicId) {
        Long startOffset = topicId != null && output.partition() == history.changelog.partition()
                ? transaction.getOutputOffsets().findOffset(topicId)
                : null;
        return transaction.getAuditedEpochs() != null
                && history.findOldCommitOffset().isEmpty()
                && (startOffset == null || gapEndOffset > startOffset);
    }

    /** Releases before 0.3.0 wrote no index. The search reads backwards until the task's previous committed transaction. */
    private CompletableFuture<OutputIndex.Range> findUnindexedRange(
            BatchIndex output, TopicPartition partition, long span) {
        return output.findEndOffset()
                .thenCompose(end -> output.readRange(Math.max(0, end - span), end)
                        .thenCompose(done -> {
                            List<BatchHeader> own = output.getTrace(transaction.id, Math.max(0, end - span))
                                    .batches();
                            int recordCount = own.stream()
                                    .mapToInt(batch -> (int) Trace.getEndSequence(batch))
                                    .max()
                                    .orElse(0);
                            boolean isComplete = own.isEmpty()
                                    ? output.streamBatches()
                                            .anyMatch(batch -> !batch.isMarker()
                                                    && output.getTrace(batch.getTransactionId(), batch.baseOffset())
                                                            .isCommitted())
                                    : own.get(0).baseSequence() == 0;
                            return isComplete || span >= Math.min(end, MAX_UNINDEXED_SPAN + 2L * recordCount)
                                    ? completedFuture(new OutputIndex.Range(
                                            partition,
                                            own.isEmpty() ? end : own.get(0).baseOffset(),
                                            0,
                                            recordCount))
                                    : findUnindexedRange(output, partition, 8 * span);
                        }));
    }

    private CompletableFuture<Void> readAbortedParts() {
        if (changelogTrace.isCommitted() || committedPartitions.isEmpty()) {
            return completedFuture(null);
        } else if (!transaction.hasFirstBatch()) {
            losses.add("its commit record");
            return completedFuture(null);
        }
        return history.batches.readRecords(changelogTrace, (record, sequence) -> {
            if (record.key() == null) {
                ProducerRecord<byte[], byte[]> part =
                        new ProducerRecord<>(record.topic(), record.partition(), null, record.value());
                if (!OutputHeader.decodeHeader(record.headers()).equals(OutputOffsets.EMPTY)) {
                    part.headers().add(OutputHeader.encodeHeader(outputOffsets));
                }
                if (AuditedEpochs.decodeHeader(record.headers()) != null) {
                    part.headers().add(AuditedEpochs.NONE.encodeHeader());
                }
                abortedParts.add(part);
            }
        });
    }

    /** Returns null unless two markers disagree. */
    @Nullable
    Tear findTear() {
        return committedPartitions.isEmpty() || abortedPartitions.isEmpty()
                ? null
                : createFinding(
                        abortedOutputs,
                        abortedParts,
                        "is torn: it has committed in " + committedPartitions + " and aborted in " + abortedPartitions,
                        losses);
    }

    /**
     * Returns the finding if {@link #findTear} is null, for a transaction that has opposite markers in the changelog or an
     * unaudited outcome. Its repair commits only an output index, so that no later check needs the outputs' markers.
     */
    Optional<Tear> findUnknownOutcome(boolean hasConflict) {
        String description = (hasConflict
                        ? "has opposite markers in "
                        : "can be torn: an election of its coordinator preceded its marker in ")
                + history.changelog
                + (changelogTrace.isCommitted() ? ", where it has committed" : ", where it has aborted");
        return hasConflict || !unauditedOutcomes.isEmpty()
                ? Optional.of(createFinding(
                        new PackedRecords(), List.of(), description, hasConflict ? unknownOutcomes : unauditedOutcomes))
                : Optional.empty();
    }

    private Tear createFinding(
            PackedRecords outputs,
            List<ProducerRecord<byte[], byte[]>> parts,
            String description,
            List<String> omissions) {
        return new Tear(
                history.changelog,
                Stream.concat(transaction.listRepairedTransactions().stream(), Stream.of(transaction.id))
                        .toList(),
                outputs,
                abortedEndOffsets,
                parts,
                "the transaction of " + transaction.id + " " + description,
                omissions,
                /* receiptOrigin= */ null);
    }
}
