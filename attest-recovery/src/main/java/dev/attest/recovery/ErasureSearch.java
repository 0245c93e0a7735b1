package dev.attest.recovery;

import dev.attest.log.OffsetRange;
import dev.attest.plan.Loss;
import dev.attest.snapshot.RecordTail;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;

/**
 * Locates a task's erasures in one input partition that has another topic ID than their tombstones. The records that have preceded an
 * erasure give its offset. If the partition lacks them, it ends before the erasure or is no copy. Only a tombstone without those
 * records needs its stream time, which does not order a late record.
 */
final class ErasureSearch {
    /** A source offset of another topic than the tombstone's. */
    static final long UNKNOWN = -1;

    private final DamagedLog log;
    private final TopicPartition input;
    private final Set<Long> mirrorIds;
    private final NavigableMap<Long, Long> skippedEnds = new TreeMap<>();

    private long startOffset;
    private long stateTimeMs;
    private boolean isCertain = true;

    /**
     * @param startOffset where the task continues, with the stream time {@code stateTimeMs}
     * @param mirrorIds the producers that are known to copy the former topic. It is empty for a topic that does not continue that one
     * @param skipped records that precede every erasure
     */
    ErasureSearch(
            DamagedLog log,
            TopicPartition input,
            long startOffset,
            long stateTimeMs,
            Set<Long> mirrorIds,
            List<OffsetRange> skipped) {
        this.log = log;
        this.input = input;
        this.startOffset = startOffset;
        this.stateTimeMs = stateTimeMs;
        this.mirrorIds = mirrorIds;
        skipped.forEach(range -> skippedEnds.put(range.start(), range.end()));
    }

    /**
     * Returns the offset of the first record that follows the next erasure. Blocks.
     *
     * @param sourceDistance its distance in the former topic from the previous erasure or the start, or {@link #UNKNOWN}
     */
    long findOffset(long sourceDistance, long streamTimeMs, Optional<RecordTail> tail) {
        if (sourceDistance != 0) {
            OffsetRange retained = InputProbe.getOffsets(log, input);
            startOffset = Math.max(startOffset, retained.start());
            long endOffset = sourceDistance == UNKNOWN || mirrorIds.isEmpty()
                    ? retained.end()
                    : passRecords(sourceDistance, retained.end());
            OptionalLong found = tail.map(
                            records -> new TailSearch(log, input, new OffsetRange(retained.start(), endOffset), records)
                                    .findEndOffset())
                    .orElse(OptionalLong.empty());
            startOffset = found.isPresent()
                    ? Math.max(startOffset, found.getAsLong())
                    : tail.isPresent()
                            ? passEarlierRecords(tail.get(), sourceDistance, streamTimeMs, endOffset)
                            : passEarlierTimes(streamTimeMs, endOffset);
        }
        stateTimeMs = Math.max(stateTimeMs, streamTimeMs);
        return startOffset;
    }

    /** Markers and aborted records also take offsets in the former topic, so {@code count} is only an upper limit. */
    private long passRecords(long count, long endOffset) {
        try (RecordScanner records = new RecordScanner(log, input, startOffset, endOffset)) {
            for (long index = 0; advance(records); index++) {
                if (index == count) {
                    return records.getOffset();
                }
            }
        }
        return endOffset;
    }

    /** Handles a partition that does not have {@code tail} exactly once. */
    private long passEarlierRecords(RecordTail tail, long sourceDistance, long streamTimeMs, long endOffset) {
        Set<Long> hashes = new HashSet<>(tail.hashes());
        ProducerIds producers = new ProducerIds(log, input);
        boolean isWithinTail = sourceDistance != UNKNOWN && sourceDistance <= tail.endOffset() - tail.startOffset();
        try (RecordScanner records = new RecordScanner(log, input, startOffset, endOffset)) {
            while (advance(records)) {
                long contentHash = RecordTail.hashContent(records.getRecords(), records.getIndex());
                long timestampMs = records.getRecords().getTimestamp(records.getIndex());
                if (hashes.contains(RecordTail.addTimestamp(contentHash, timestampMs))
                        || hashes.contains(RecordTail.addTimestamp(contentHash, RecordTail.NO_TIMESTAMP))) {
                    isWithinTail = true;
                    isCertain &= !tail.matchesRecord(tail.hashes().size() - 1, contentHash, timestampMs);
                } else if (isWithinTail || mirrorIds.isEmpty() || timestampMs > streamTimeMs) {
                    return records.getOffset();
                } else if (!isMirror(producers, records.getOffset())) {
                    // The mirror can have had another producer ID.
                    isCertain = false;
                    return records.getOffset();
                }
            }
        }
        return endOffset;
    }

    /** The records up to the one that has given the erasure its stream time precede it. A later one with an earlier timestamp can do either. */
    private long passEarlierTimes(long streamTimeMs, long endOffset) {
        ProducerIds producers = new ProducerIds(log, input);
        try (RecordScanner records = new RecordScanner(log, input, startOffset, endOffset)) {
            while (advance(records)) {
                long timestampMs = records.getRecords().getTimestamp(records.getIndex());
                if (timestampMs > streamTimeMs) {
                    return records.getOffset();
                }
                isCertain &= stateTimeMs < streamTimeMs && isMirror(producers, records.getOffset());
                if (mirrorIds.isEmpty()) {
                    return records.getOffset();
                }
                stateTimeMs = Math.max(stateTimeMs, timestampMs);
            }
        }
        return endOffset;
    }

    private boolean isMirror(ProducerIds producers, long offset) {
        long producerId = producers.findProducerId(offset);
        return producerId >= 0 && mirrorIds.contains(producerId);
    }

    private boolean advance(RecordScanner records) {
        while (records.advance()) {
            var skipped = skippedEnds.floorEntry(records.getOffset());
            if (skipped == null || skipped.getValue() <= records.getOffset()) {
                return true;
            }
        }
        return false;
    }

    /** Returns the loss if a result of {@link #findOffset} can be wrong. */
    Optional<Loss> findLoss() {
        return isCertain
                ? Optional.empty()
                : Optional.of(new Loss(
                        Loss.Kind.INCOMPLETE_STATE,
                        log.getTask(input),
                        List.of(),
                        "nothing shows whether some late records of " + input
                                + " have preceded an erasure that the task repeats. It can delete later entries of its subject, or keep"
                                + " earlier ones. Compare the erased subjects' results afterwards"));
    }
}
