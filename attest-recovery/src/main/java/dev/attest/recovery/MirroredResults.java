package dev.attest.recovery;

import dev.attest.execution.ReplayDigest;
import dev.attest.log.BatchHeader;
import dev.attest.log.OffsetRange;
import dev.attest.plan.Loss;
import dev.attest.snapshot.RecordTail;
import dev.attest.store.InputProgress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Pairs the results that a mirror has after a snapshot with its input after that snapshot, by their content. The task replays
 * the input as far as the two have the same order. The later results reach the state as imports, because their records are
 * missing or lie between those of other producers, and the task skips those records.
 */
final class MirroredResults {
    /** A mirror gets new producer IDs. Fewer records in the order of the results can be another producer's retries. */
    private static final int NEW_MIRROR_RUN_LENGTH = 32;

    /** Transaction markers and a few aborted records leave no larger gap between the input offsets of two results. */
    static final int MAX_USUAL_GAP = 16;

    /** A larger gap suggests another application even if the earlier results show none. */
    private static final int MAX_ABORTED_GAP = 10_000;

    private final DamagedLog log;
    private final ResultFormat format;
    private final TopicPartition output;
    private final InputProgress snapshotProgress;
    private final Map<Integer, Long> minOffsetsByPartition = new HashMap<>();
    private final Map<TopicPartition, List<OffsetRange>> skippedRanges = new LinkedHashMap<>();
    private final List<Loss> losses = new ArrayList<>();
    private final boolean comparesTimestamps;
    private ReplayDigest digest = ReplayDigest.EMPTY;
    private long replayEndOffset;
    private OffsetRange importedRange;
    private long importedCount;
    private boolean hasUnorderedResult;
    private boolean hasUnpairedResult;
    private long maxGap;

    /** Whether a record has been paired with a result that has another timestamp. */
    private boolean hasReplacedTimestamps;

    /**
     * Blocks.
     *
     * @param outputRange the offsets after the snapshot
     * @param inputRanges the same for each input partition of the task, its own one first
     */
    MirroredResults(
            DamagedLog log,
            ResultFormat format,
            InputWriters writers,
            InputProgress snapshotProgress,
            TopicPartition output,
            OffsetRange outputRange,
            Map<TopicPartition, OffsetRange> inputRanges) {
        this.log = log;
        this.format = format;
        this.snapshotProgress = snapshotProgress;
        this.output = output;
        importedRange = outputRange;
        var own = inputRanges.entrySet().iterator().next();
        replayEndOffset = own.getValue().start();
        Set<Long> ownMirrorIds = writers.listMirrorIds(own.getKey(), replayEndOffset);
        comparesTimestamps = !hasAppendTimes(outputRange.start(), inputRanges, ownMirrorIds);
        // Nothing in a mirror orders the records of several partitions.
        if (inputRanges.size() == 1) {
            extendReplay(own.getKey(), own.getValue().end(), ownMirrorIds);
        }
        Set<Integer> partitions = checkImportedResults(own.getKey().topic());
        inputRanges.forEach((input, range) -> {
            if (partitions.contains(input.partition()) && input.equals(own.getKey())) {
                pairRecords(input, new OffsetRange(replayEndOffset, range.end()), ownMirrorIds);
            } else if (partitions.contains(input.partition())) {
                pairRecords(input, range, writers.listMirrorIds(input, range.start()));
            }
        });
        if (mayHaveForeignResults(outputRange.start())) {
            omitImports();
            return;
        }
        if (hasUnorderedResult) {
            addLoss(
                    Loss.Kind.REPEATED_RESULTS,
                    output
                            + " has results whose input offsets do not ascend. The mirror has repeated records or copied aborted ones,"
                            + " or the results continue after another restore, from which no snapshot fits");
        }
        if (!comparesTimestamps && importedCount > 0) {
            addLoss(
                    Loss.Kind.INCOMPLETE_STATE,
                    "the results in " + output
                            + " lack the timestamps of their input, which is partly missing. Stream time advances to"
                            + " their own timestamps, so IDs can expire early");
        }
    }

    /** Returns whether results without a record can be those of another application, since their offsets continue none of the task's. */
    private boolean mayHaveForeignResults(long outputOffset) {
        return hasUnpairedResult
                && (maxGap > MAX_ABORTED_GAP
                        || ((hasUnorderedResult || maxGap > MAX_USUAL_GAP) && hasUnorderedTail(outputOffset)));
    }

    private boolean hasUnorderedTail(long outputOffset) {
        SummaryReader.Tail tail = new SummaryReader(log, output, record -> TaskResults.parseResult(format, record))
                .openTail(outputOffset);
        Map<Integer, Long> laterOffsets = new HashMap<>();
        for (int index = 0; index < RecordTail.MAX_RECORD_COUNT && tail.findRecord(index) != null; index++) {
            RecordSummary result = tail.getRecord(index);
            Long laterOffset = laterOffsets.put(result.inputPartition(), result.inputOffset());
            if (laterOffset != null && laterOffset <= result.inputOffset()) {
                return true;
            }
        }
        return false;
    }

    /** Makes the state follow from the mirror's input alone. */
    private void omitImports() {
        importedRange = new OffsetRange(importedRange.end(), importedRange.end());
        importedCount = 0;
        skippedRanges.clear();
        losses.clear();
        addLoss(
                Loss.Kind.REPEATED_RESULTS,
                output + " has results without a record whose input offsets can be another application's. No result"
                        + " after the replay reaches the state, so the later records get results even if they have one");
        addLoss(
                Loss.Kind.INCOMPLETE_STATE,
                "if some of those results are this application's, the state lacks their payments until they are sent again");
    }

    /** Returns whether the snapshot's last result has another timestamp than its record, as in an output with {@code LogAppendTime}. */
    private boolean hasAppendTimes(
            long outputOffset, Map<TopicPartition, OffsetRange> inputRanges, Set<Long> mirrorIds) {
        SummaryReader results = new SummaryReader(log, output, record -> TaskResults.parseResult(format, record));
        RecordSummary last = results.openTail(outputOffset).findRecord(0);
        RecordSummary result = last != null ? last : findFirst(results, outputOffset);
        for (var entry : inputRanges.entrySet()) {
            if (result != null && entry.getKey().partition() == result.inputPartition()) {
                var inputs = new SummaryReader(log, entry.getKey(), record -> TaskResults.parseInput(format, record));
                long offset = entry.getValue().start();
                RecordSummary input = last != null
                        ? inputs.openTail(offset).findRecord(0)
                        : findFirst(inputs, findMirrorStart(entry.getKey(), offset, mirrorIds));
                return input != null && result.isResultOf(input, false) && !result.isResultOf(input, true);
            }
        }
        return false;
    }

    /**
     * Skips another producer's retries, which have later timestamps. Without a record of {@code mirrorIds}, the first transaction
     * can be the mirror's, and the plan then prints that doubt.
     */
    private long findMirrorStart(TopicPartition input, long offset, Set<Long> mirrorIds) {
        return findBatch(input, offset, batch -> mirrorIds.contains(batch.producerId()))
                .or(() -> findBatch(input, offset, batch -> batch.kind() == BatchHeader.Kind.TRANSACTIONAL))
                .map(batch -> Math.max(offset, batch.baseOffset()))
                .orElse(offset);
    }

    private Optional<BatchHeader> findBatch(TopicPartition input, long offset, Predicate<BatchHeader> condition) {
        return log.streamBatches(input, offset)
                .filter(batch -> !batch.isMarker() && condition.test(batch))
                .findFirst();
    }

    private static @Nullable RecordSummary findFirst(SummaryReader reader, long offset) {
        return reader.readRecords(offset, Long.MAX_VALUE, 1).stream()
                .findFirst()
                .orElse(null);
    }

    /** Advances the replay's end while the mirror's records and the results have the same order. Adds to {@code mirrorIds}. */
    private void extendReplay(TopicPartition input, long inputEndOffset, Set<Long> mirrorIds) {
        ProducerIds producers = new ProducerIds(log, input);
        ReplayDigest pendingDigest = digest;
        long minOffset = getMinOffset(input);
        long runProducerId = -1;
        int runLength = 0;
        try (RecordScanner results = new RecordScanner(log, output, importedRange.start(), importedRange.end());
                RecordScanner inputs = new RecordScanner(log, input, replayEndOffset, inputEndOffset)) {
            while (results.advance()) {
                RecordSummary result = TaskResults.parseResult(format, results.copyRecord());
                if (result == null) {
                    continue;
                } else if (result.isRemoved() || result.inputOffset() < minOffset || !inputs.advance()) {
                    return;
                }
                RecordSummary record = TaskResults.parseInput(format, inputs.copyRecord());
                long producerId = producers.findProducerId(record.inputOffset());
                if (!isNextResultOf(result, record, producerId >= 0 && mirrorIds.contains(producerId))
                        || (runLength > 0 && producerId != runProducerId)) {
                    return;
                }
                pendingDigest =
                        pendingDigest.addResult(record.inputOffset(), Objects.requireNonNull(result.resultHash()));
                minOffset = result.inputOffset() + 1;
                runProducerId = producerId;
                if (++runLength >= NEW_MIRROR_RUN_LENGTH) {
                    mirrorIds.add(producerId);
                }
                if (mirrorIds.contains(producerId)
                        && (producerId >= 0 || result.isCertainResultOf(record, comparesTimestamps))) {
                    runLength = 0;
                    digest = pendingDigest;
                    replayEndOffset = record.inputOffset() + 1;
                    importedRange = new OffsetRange(results.getOffset() + 1, importedRange.end());
                    minOffsetsByPartition.put(input.partition(), minOffset);
                }
            }
        }
    }

    /**
     * Compares the next result with the next record of one producer. A mirror gives a record without a timestamp and its result
     * two different ones, but only the order of its own records is certain. The mirror of a region that has
     * itself failed over can have the retry of a payment in place of that payment. Such a retry has a result of its own.
     */
    private boolean isNextResultOf(RecordSummary result, RecordSummary record, boolean isMirror) {
        if (result.isResultOf(record, comparesTimestamps)) {
            return true;
        }
        if (!isMirror || !result.isCertainResultOf(record, /* comparesTimestamps= */ false)) {
            return false;
        }
        // Only the first such record costs a search, and a mismatch ends the pairing in order.
        hasReplacedTimestamps = hasReplacedTimestamps || !hasResultWithItsTimestamp(record);
        return hasReplacedTimestamps;
    }

    private boolean hasResultWithItsTimestamp(RecordSummary record) {
        try (RecordScanner results = new RecordScanner(log, output, importedRange.start(), importedRange.end())) {
            while (results.advance()) {
                RecordSummary result = TaskResults.parseResult(format, results.copyRecord());
                if (result != null && result.isCertainResultOf(record, /* comparesTimestamps= */ true)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns the lowest input offset that the next result of {@code input} can name. */
    private long getMinOffset(TopicPartition input) {
        return minOffsetsByPartition.getOrDefault(
                input.partition(), FormerPositions.getOffset(snapshotProgress, log.getName(input)));
    }

    /** Counts the results to import, checks their order, and returns the input partitions that they name. */
    private Set<Integer> checkImportedResults(String inputTopic) {
        Set<Integer> partitions = new HashSet<>();
        try (RecordScanner results = new RecordScanner(log, output, importedRange.start(), importedRange.end())) {
            while (results.advance()) {
                RecordSummary result = TaskResults.parseResult(format, results.copyRecord());
                if (result != null) {
                    importedCount++;
                    long gap = result.inputOffset()
                            - getMinOffset(new TopicPartition(inputTopic, result.inputPartition()));
                    hasUnorderedResult |= gap < 0;
                    maxGap = Math.max(maxGap, gap);
                    minOffsetsByPartition.put(result.inputPartition(), result.inputOffset() + 1);
                    partitions.add(result.inputPartition());
                }
            }
        }
        return partitions;
    }

    /** The records of the known mirror are paired in order, without memory. Only what remains is compared on the heap. */
    private void pairRecords(TopicPartition input, OffsetRange range, Set<Long> mirrorIds) {
        ProducerIds producers = new ProducerIds(log, input);
        UnreplayedResults results = new UnreplayedResults(comparesTimestamps);
        try (RecordScanner outputs = new RecordScanner(log, output, importedRange.start(), importedRange.end());
                RecordScanner inputs = new RecordScanner(log, input, range.start(), range.end())) {
            RecordSummary next = readNextResult(outputs, input);
            boolean isInOrder = true;
            while (next != null && inputs.advance()) {
                RecordSummary record = TaskResults.parseInput(format, inputs.copyRecord());
                long producerId = producers.findProducerId(inputs.getOffset());
                boolean isMirror = producerId >= 0 && mirrorIds.contains(producerId);
                if (isMirror && isInOrder && isNextResultOf(next, record, /* isMirror= */ true)) {
                    results.addPairedRecord(record.inputOffset());
                    next = readNextResult(outputs, input);
                } else {
                    isInOrder &= !isMirror;
                    results.addRecord(record, producerId);
                }
            }
            for (; next != null && results.hasRecords(); next = readNextResult(outputs, input)) {
                results.addResult(next);
            }
            hasUnpairedResult |= next != null;
        }
        List<OffsetRange> ranges = results.pairRecords(mirrorIds, /* isOrdered= */ !hasUnorderedResult);
        hasUnpairedResult |= results.hasUnpairedResult();
        if (!ranges.isEmpty()) {
            skippedRanges.put(input, ranges);
        }
        results.getSuspectOffset()
                .ifPresent(offset -> addLoss(
                        Loss.Kind.UNVERIFIED_RESULTS,
                        "the producer of offset " + offset + " of " + input
                                + " has written a record without a result before that"
                                + " one, which has a result. If it is the mirror, it has repeated records, copied aborted ones or changed timestamps."
                                + " The task would process those as new records"));
    }

    private @Nullable RecordSummary readNextResult(RecordScanner outputs, TopicPartition input) {
        while (outputs.advance()) {
            RecordSummary result = TaskResults.parseResult(format, outputs.copyRecord());
            if (result != null && result.inputPartition() == input.partition()) {
                return result;
            }
        }
        return null;
    }

    private void addLoss(Loss.Kind kind, String description) {
        losses.add(new Loss(kind, output.partition(), List.of(), description));
    }

    List<Loss> listLosses() {
        return losses;
    }

    /** Returns the outcome, which refers to no connection. */
    Pairing getPairing() {
        return new Pairing(digest, replayEndOffset, importedRange, importedCount, skippedRanges, comparesTimestamps);
    }

    /**
     * @param digest that of the results of the input to replay, which ends at {@code replayEndOffset}
     * @param importedRange the offsets of the other results in the output, of which there are {@code importedCount}
     */
    record Pairing(
            ReplayDigest digest,
            long replayEndOffset,
            OffsetRange importedRange,
            long importedCount,
            Map<TopicPartition, List<OffsetRange>> skippedRanges,
            boolean comparesTimestamps) {}
}
