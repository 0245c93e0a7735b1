package dev.attest.recovery;

import dev.attest.execution.ReplayDigest;
import dev.attest.log.BatchHeader;
import dev.attest.log.OffsetRange;
import dev.attest.plan.Loss;
import dev.attest.store.InputProgress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Pairs the results that a mirror has after a snapshot with its input after that snapshot, by their content. The task replays
 * the input as far as the two have the same order. The later results reach the state as imports, because their records are
 * missing or lie between those of other producers, and the task skips those records.
 */
final class MirroredResults {
    private final DamagedLog log;
    private final ResultFormat format;
    private final TopicPartition output;
    private final InputProgress snapshotProgress;
    private final Map<Integer, Long> minOffsetsByPartition = new HashMap<>();

    /** The results to import that have no record yet, by {@link #selectKey}. */
    private final Map<Object, List<RecordSummary>> unpairedResults = new HashMap<>();

    private final Map<TopicPartition, List<OffsetRange>> skippedRanges = new LinkedHashMap<>();
    private final List<Loss> losses = new ArrayList<>();
    private final boolean comparesTimestamps;
    private ReplayDigest digest = ReplayDigest.EMPTY;
    private long replayEndOffset;
    private OffsetRange importedRange;
    private long importedCount;
    private boolean hasUnorderedResult;

    /**
     * Blocks.
     *
     * @param outputRange the offsets after the snapshot
     * @param inputRanges the same for each input partition of the task, its own one first
     */
    MirroredResults(
            DamagedLog log,
            ResultFormat format,
            InputProgress snapshotProgress,
            TopicPartition output,
            OffsetRange outputRange,
            Map<TopicPartition, OffsetRange> inputRanges) {
        this.log = log;
        this.format = format;
        this.snapshotProgress = snapshotProgress;
        this.output = output;
        importedRange = new OffsetRange(outputRange.end(), outputRange.end());
        var own = inputRanges.entrySet().iterator().next();
        replayEndOffset = own.getValue().start();
        comparesTimestamps = !hasAppendTimes(outputRange.start(), inputRanges);
        // Nothing in a mirror orders the records of several partitions.
        readResults(
                outputRange,
                own.getKey(),
                inputRanges.size() == 1 ? own.getValue().end() : replayEndOffset);
        inputRanges.forEach((input, range) ->
                pairRecords(input, input.equals(own.getKey()) ? replayEndOffset : range.start(), range.end()));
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

    /** Returns whether the snapshot's last result has another timestamp than its record, as in an output with {@code LogAppendTime}. */
    private boolean hasAppendTimes(long outputOffset, Map<TopicPartition, OffsetRange> inputRanges) {
        SummaryReader results = new SummaryReader(log, output, record -> TaskResults.parseResult(format, record));
        RecordSummary last = results.openTail(outputOffset).findRecord(0);
        RecordSummary result = last != null ? last : findFirst(results, outputOffset);
        for (var entry : inputRanges.entrySet()) {
            if (result != null && entry.getKey().partition() == result.inputPartition()) {
                var inputs = new SummaryReader(log, entry.getKey(), record -> TaskResults.parseInput(format, record));
                long offset = entry.getValue().start();
                RecordSummary input = last != null ? inputs.openTail(offset).findRecord(0) : findFirst(inputs, offset);
                return input != null && result.isResultOf(input, false) && !result.isResultOf(input, true);
            }
        }
        return false;
    }

    private static @Nullable RecordSummary findFirst(SummaryReader reader, long offset) {
        return reader.readRecords(offset, Long.MAX_VALUE, 1).stream()
                .findFirst()
                .orElse(null);
    }

    private void readResults(OffsetRange outputRange, TopicPartition input, long inputEndOffset) {
        try (RecordScanner results = new RecordScanner(log, output, outputRange.start(), outputRange.end());
                RecordScanner inputs = new RecordScanner(log, input, replayEndOffset, inputEndOffset)) {
            while (results.advance()) {
                RecordSummary result = TaskResults.parseResult(format, results.copyRecord());
                if (result == null) {
                    continue;
                }
                checkOrder(new TopicPartition(input.topic(), result.inputPartition()), result);
                if (importedCount == 0
                        && !result.isRemoved()
                        && !hasUnorderedResult
                        && inputs.advance()
                        && result.isResultOf(TaskResults.parseInput(format, inputs.copyRecord()), comparesTimestamps)) {
                    digest = digest.addResult(inputs.getOffset(), Objects.requireNonNull(result.resultHash()));
                    replayEndOffset = inputs.getOffset() + 1;
                    continue;
                }
                if (importedCount++ == 0) {
                    importedRange = new OffsetRange(results.getOffset(), outputRange.end());
                }
                unpairedResults
                        .computeIfAbsent(selectKey(result, result.id()), key -> new ArrayList<>(1))
                        .add(result);
            }
        }
    }

    private void checkOrder(TopicPartition input, RecordSummary result) {
        Long minOffset = minOffsetsByPartition.put(input.partition(), result.inputOffset() + 1);
        hasUnorderedResult |= result.inputOffset()
                < (minOffset != null ? minOffset : FormerPositions.getOffset(snapshotProgress, log.getName(input)));
    }

    /** A rejection has no ID. */
    private Object selectKey(RecordSummary record, @Nullable String id) {
        return id != null ? id : comparesTimestamps ? (Object) record.timestampMs() : (Object) record.keyHash();
    }

    private void pairRecords(TopicPartition input, long startOffset, long endOffset) {
        List<OffsetRange> ranges = new ArrayList<>();
        // From the first record without a result on, whether each has one.
        NavigableMap<Long, Boolean> pairingsByOffset = new TreeMap<>();
        boolean extendsRange = false;
        try (RecordScanner inputs = new RecordScanner(log, input, startOffset, endOffset)) {
            while (!unpairedResults.isEmpty() && inputs.advance()) {
                RecordSummary record = TaskResults.parseInput(format, inputs.copyRecord());
                boolean isPaired = removeResult(input, record, record.id()) || removeResult(input, record, null);
                if (isPaired) {
                    long start = extendsRange ? ranges.remove(ranges.size() - 1).start() : inputs.getOffset();
                    ranges.add(new OffsetRange(start, inputs.getOffset() + 1));
                }
                if (!isPaired || !pairingsByOffset.isEmpty()) {
                    pairingsByOffset.put(inputs.getOffset(), isPaired);
                }
                extendsRange = isPaired;
            }
        }
        if (!ranges.isEmpty()) {
            skippedRanges.put(input, ranges);
            checkProducers(
                    input,
                    pairingsByOffset.headMap(ranges.get(ranges.size() - 1).end(), false));
        }
    }

    private boolean removeResult(TopicPartition input, RecordSummary record, @Nullable String id) {
        Object key = selectKey(record, id);
        List<RecordSummary> candidates = unpairedResults.getOrDefault(key, List.of());
        for (Iterator<RecordSummary> iterator = candidates.iterator(); iterator.hasNext(); ) {
            RecordSummary result = iterator.next();
            if (result.inputPartition() == input.partition() && result.isResultOf(record, comparesTimestamps)) {
                iterator.remove();
                if (candidates.isEmpty()) {
                    unpairedResults.remove(key);
                }
                return true;
            }
        }
        return false;
    }

    /** The results cover a prefix of the source's input, so an exact mirror writes no record with a result after one without. */
    private void checkProducers(TopicPartition input, NavigableMap<Long, Boolean> pairingsByOffset) {
        if (pairingsByOffset.isEmpty()) {
            return;
        }
        Set<Long> unpairedProducerIds = new HashSet<>();
        Iterator<BatchHeader> batches =
                log.streamBatches(input, pairingsByOffset.firstKey()).iterator();
        BatchHeader batch = batches.next();
        for (var pairing : pairingsByOffset.entrySet()) {
            while (batch.lastOffset() < pairing.getKey()) {
                batch = batches.next();
            }
            if (!pairing.getValue()) {
                unpairedProducerIds.add(batch.producerId());
            } else if (unpairedProducerIds.contains(batch.producerId())) {
                addLoss(
                        Loss.Kind.UNVERIFIED_RESULTS,
                        "the producer of offset " + pairing.getKey() + " of " + input
                                + " has written a record without a result before that"
                                + " one, which has a result. If it is the mirror, it has repeated records, copied aborted ones or changed timestamps."
                                + " The task would process those as new records");
                return;
            }
        }
    }

    private void addLoss(Loss.Kind kind, String description) {
        losses.add(new Loss(kind, output.partition(), List.of(), description));
    }

    List<Loss> listLosses() {
        return losses;
    }

    /** Returns the outcome, which refers to no connection. */
    Pairing getPairing() {
        return new Pairing(digest, replayEndOffset, importedRange, importedCount, skippedRanges);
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
            Map<TopicPartition, List<OffsetRange>> skippedRanges) {}
}
