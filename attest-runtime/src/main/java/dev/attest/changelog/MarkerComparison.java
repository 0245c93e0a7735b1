package dev.attest.changelog;

import dev.attest.control.OutputOffsets;
import dev.attest.log.BatchHeader;
import dev.attest.log.LogDescription;
import dev.attest.log.OutputIndex;
import dev.attest.log.PackedRecords;
import dev.attest.log.TransactionId;
import dev.attest.runtime.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Compares the first markers of one fenced transaction in a task's changelog and in each output that the task wrote. */
final class MarkerComparison {
    private final ChangelogAccess changelog;
    private final OutputTopics outputs;
    private final TransactionId transaction;
    private final TransactionScan changelogScan;
    private final Map<TopicPartition, OutputIndex.Range> remainingRanges = new LinkedHashMap<>();
    private final Set<TransactionId> transactions = new LinkedHashSet<>();
    private final List<TopicPartition> committedPartitions = new ArrayList<>();
    private final List<TopicPartition> abortedPartitions = new ArrayList<>();
    private final List<PackedRecords> abortedOutputs = new ArrayList<>();
    private final List<ProducerRecord<byte[], byte[]>> abortedParts = new ArrayList<>();
    private final List<String> losses = new ArrayList<>();
    /** Those {@link #losses} whose records an index locates, but whose marker is deleted. */
    private final List<String> unknownOutcomes = new ArrayList<>();

    private final Queue<UnindexedRangeSearch> rangeSearches = new ArrayDeque<>();
    private @Nullable Request<LogDescription> outputTopics;
    private @Nullable TransactionScan outputScan;

    /** Those of the aborted commit, raised so that its committed results do not count as a later commit's. */
    private OutputOffsets outputOffsets = OutputOffsets.EMPTY;

    /** {@code firstOffset} is that of the transaction's first batch in the changelog. */
    MarkerComparison(ChangelogAccess changelog, OutputTopics outputs, TransactionId transaction, long firstOffset) {
        this.outputs = outputs;
        this.changelog = changelog;
        this.transaction = transaction;
        changelogScan = new TransactionScan(
                changelog,
                transaction,
                new OutputIndex.Range(changelog.partition(), firstOffset, 0, Integer.MAX_VALUE));
    }

    /** Advances the comparison, and returns whether it has ended. */
    boolean poll() {
        if (outputTopics == null) {
            if (!changelogScan.poll()) {
                return false;
            }
            if (transactions.isEmpty()) {
                readChangelogRecords();
            }
            if (!pollRangeSearches()) {
                return false;
            }
            List<String> names = remainingRanges.keySet().stream()
                    .map(TopicPartition::topic)
                    .distinct()
                    .toList();
            outputTopics = new Request<>(
                    "describe topics " + names,
                    changelog.scheduling(),
                    () -> changelog.log().describeTopics(names));
        }
        while (!remainingRanges.isEmpty()) {
            OutputIndex.Range range = remainingRanges.values().iterator().next();
            if (!outputTopics.poll() || !pollOutput(range, outputTopics.getResult())) {
                return false;
            }
            remainingRanges.remove(range.partition());
        }
        if (!abortedParts.isEmpty() && !outputOffsets.equals(OutputOffsets.EMPTY)) {
            abortedParts.get(abortedParts.size() - 1).headers().add(OutputHeader.encodeHeader(outputOffsets));
        }
        return true;
    }

    private boolean pollRangeSearches() {
        while (!rangeSearches.isEmpty() && rangeSearches.element().poll()) {
            OutputIndex.Range range = rangeSearches.remove().getRange();
            if (range != null) {
                remainingRanges.put(range.partition(), range);
            }
        }
        return rangeSearches.isEmpty();
    }

    private void readChangelogRecords() {
        recordMarker(changelog.partition(), changelogScan);
        for (ProducerRecord<byte[], byte[]> record : changelogScan.getRecords()) {
            OutputIndex index = OutputIndex.decodeRecord(changelog.partition(), record.key(), record.value());
            if (index != null) {
                transactions.addAll(index.repairedTransactions());
                index.ranges().forEach(range -> remainingRanges.put(range.partition(), range));
            } else if (changelogScan.hasMarker(BatchHeader.Kind.ABORT)) {
                outputOffsets = OutputHeader.decodeHeader(record.headers());
                abortedParts.add(new ProducerRecord<>(record.topic(), record.partition(), null, record.value()));
            }
        }
        if (transactions.isEmpty() && remainingRanges.isEmpty()) {
            outputs.exclusive()
                    .forEach(topic -> rangeSearches.add(new UnindexedRangeSearch(changelog, topic, transaction)));
            if (!outputs.shared().isEmpty()) {
                losses.add("or never had the output index for any records in " + outputs.shared());
            }
        }
        transactions.add(transaction);
        if (changelogScan.hasGap() && changelogScan.hasMarker(BatchHeader.Kind.ABORT)) {
            abortedParts.clear();
            losses.add("its commit record");
        }
    }

    private boolean pollOutput(OutputIndex.Range range, LogDescription description) {
        TopicPartition partition = range.partition();
        String unknownOutcome = "the outcome of " + range.recordCount() + " record(s) in " + partition;
        LogDescription.Topic topic = description.topics().get(partition.topic());
        if (topic == null || topic.getPartitionCount() <= partition.partition()) {
            addUnknownOutcome(unknownOutcome);
            return true;
        }
        TransactionScan scan = outputScan != null ? outputScan : new TransactionScan(changelog, transaction, range);
        outputScan = scan;
        if (!scan.poll()) {
            return false;
        }
        outputScan = null;
        recordMarker(partition, scan);
        Long offset = outputOffsets.findOffset(topic.id());
        if (offset != null && partition.partition() == changelog.partition().partition()) {
            outputOffsets = outputOffsets.withOffset(topic.id(), Math.max(offset, scan.getRecordEndOffset()));
        }
        int missingCount = range.recordCount() - scan.getRecords().size();
        if (!scan.hasMarker(BatchHeader.Kind.COMMIT) && !scan.hasMarker(BatchHeader.Kind.ABORT)) {
            addUnknownOutcome(unknownOutcome);
        } else if (!scan.isCertain()) {
            losses.add(unknownOutcome);
        } else if (scan.hasMarker(BatchHeader.Kind.ABORT)) {
            abortedOutputs.add(scan.getRecords());
            if (missingCount > 0) {
                losses.add(missingCount + " aborted record(s) in " + partition);
            }
        }
        return true;
    }

    private void addUnknownOutcome(String loss) {
        losses.add(loss);
        unknownOutcomes.add(loss);
    }

    private void recordMarker(TopicPartition partition, TransactionScan scan) {
        if (scan.hasMarker(BatchHeader.Kind.COMMIT)) {
            committedPartitions.add(partition);
        } else if (scan.hasMarker(BatchHeader.Kind.ABORT)) {
            abortedPartitions.add(partition);
        }
    }

    /** Returns null unless two markers disagree. A deleted marker is no evidence. */
    @Nullable
    Tear getTear() {
        if (committedPartitions.isEmpty() || abortedPartitions.isEmpty()) {
            return null;
        }
        return new Tear(
                changelog.partition(),
                List.copyOf(transactions),
                PackedRecords.concatenate(abortedOutputs),
                abortedParts,
                "the transaction of " + transaction + " is torn: it has committed in " + committedPartitions
                        + " and aborted in " + abortedPartitions,
                losses,
                /* receiptOrigin= */ null);
    }

    /**
     * Returns the finding for a transaction that has two opposite markers in the changelog, if {@link #getTear} is null. Its
     * repair commits only an output index, so that no later check needs the outputs' markers.
     */
    Tear createConflictFinding() {
        return new Tear(
                changelog.partition(),
                List.copyOf(transactions),
                new PackedRecords(),
                List.of(),
                "the transaction of " + transaction + " has opposite markers in " + changelog.partition()
                        + (changelogScan.hasMarker(BatchHeader.Kind.COMMIT)
                                ? ", where it has committed"
                                : ", where it has aborted"),
                unknownOutcomes,
                /* receiptOrigin= */ null);
    }

    TransactionId getTransaction() {
        return transaction;
    }

    String describePosition() {
        return rangeSearches.isEmpty()
                ? Objects.requireNonNullElse(outputScan, changelogScan).describePosition()
                : rangeSearches.element().describePosition();
    }
}
