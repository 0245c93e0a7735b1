package dev.attest.recovery;

import dev.attest.log.OffsetRange;
import dev.attest.plan.Loss;
import dev.attest.program.Erasure;
import dev.attest.snapshot.RecordTail;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.kafka.clients.consumer.ConsumerRecord;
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
    private final boolean isKeyedBySubject;
    private final NavigableMap<Long, Long> skippedEnds = new TreeMap<>();

    private long startOffset;
    private long stateTimeMs;
    private boolean isCertain = true;

    /** The erasures that a region in between has repeated. Its records can follow a copy that ends before such an erasure. */
    private Set<UUID> repeatedIds = Set.of();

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
        isKeyedBySubject = TaskResults.findFormat(log) != null;
        skipped.forEach(range -> skippedEnds.put(range.start(), range.end()));
    }

    void setRepeatedIds(Set<UUID> erasureIds) {
        repeatedIds = erasureIds;
    }

    /**
     * Returns the offset of the first record that follows the next erasure. Blocks.
     *
     * @param sourceDistance its distance in the former topic from the previous erasure or the start, or {@link #UNKNOWN}
     */
    long findOffset(long sourceDistance, Erasure tombstone, Optional<RecordTail> tail) {
        if (sourceDistance != 0) {
            OffsetRange retained = InputProbe.getOffsets(log, input);
            startOffset = Math.max(startOffset, retained.start());
            long endOffset = sourceDistance == UNKNOWN || mirrorIds.isEmpty()
                    ? retained.end()
                    : passMirroredRecords(sourceDistance, retained.end());
            OptionalLong found = tail.map(
                            records -> new TailSearch(log, input, new OffsetRange(retained.start(), endOffset), records)
                                    .findEndOffset())
                    .orElse(OptionalLong.empty());
            if (found.isEmpty() && tail.isPresent()) {
                found = passEarlierRecords(tombstone, tail.get(), sourceDistance, endOffset);
            }
            long offset = Math.max(startOffset, found.orElseGet(() -> passEarlierTimes(tombstone, endOffset)));
            checkOtherProducers(tombstone, offset, tail);
            startOffset = offset;
        }
        stateTimeMs = Math.max(stateTimeMs, tombstone.streamTimeMs());
        return startOffset;
    }

    /** Markers and aborted records also take offsets in the former topic, so {@code count} is only an upper limit. */
    private long passMirroredRecords(long count, long endOffset) {
        ProducerIds producers = new ProducerIds(log, input);
        long passedCount = 0;
        try (RecordScanner records = new RecordScanner(log, input, startOffset, endOffset)) {
            while (advance(records)) {
                if (isMirror(producers, records.getOffset()) && passedCount++ == count) {
                    return records.getOffset();
                }
            }
        }
        return endOffset;
    }

    /**
     * Handles a partition that ends before {@code tail} does, or has other producers' records within it. Returns nothing if the mirror
     * has changed its records.
     */
    private OptionalLong passEarlierRecords(Erasure tombstone, RecordTail tail, long sourceDistance, long endOffset) {
        ProducerIds producers = new ProducerIds(log, input);
        Set<Long> hashes = new HashSet<>(tail.hashes());
        int lastIndex = tail.hashes().size() - 1;
        boolean isWithinTail = sourceDistance != UNKNOWN && sourceDistance <= tail.endOffset() - tail.startOffset();
        long offset = startOffset;
        try (RecordScanner records = new RecordScanner(log, input, startOffset, endOffset)) {
            while (advance(records)) {
                ConsumerRecord<byte[], byte[]> record = records.copyRecord();
                if (isInTail(records, hashes)) {
                    isWithinTail = true;
                    offset = record.offset() + 1;
                    if (tail.matchesRecord(lastIndex, hashContent(records), record.timestamp())) {
                        isCertain &= tail.hashes().indexOf(tail.hashes().get(lastIndex)) == lastIndex;
                        return OptionalLong.of(offset);
                    }
                } else if (mirrorIds.isEmpty()) {
                    break;
                } else if (!isMirror(producers, record.offset())) {
                    // The mirror can have had another producer ID.
                    isCertain &= isWithinTail
                            || record.timestamp() > tombstone.streamTimeMs()
                            || !mayBeOfSubject(record, tombstone);
                } else if (isWithinTail) {
                    return OptionalLong.empty();
                } else if (repeatedIds.contains(tombstone.id()) && record.timestamp() > tombstone.streamTimeMs()) {
                    return OptionalLong.of(offset);
                } else {
                    offset = record.offset() + 1;
                }
            }
        }
        return mirrorIds.isEmpty()
                        || endOffset >= InputProbe.getOffsets(log, input).end()
                ? OptionalLong.of(offset)
                : OptionalLong.empty();
    }

    /** The records up to the one that has given the erasure its stream time precede it. A late one after that can also follow it. */
    private long passEarlierTimes(Erasure tombstone, long endOffset) {
        ProducerIds producers = new ProducerIds(log, input);
        boolean hasReachedTime = stateTimeMs >= tombstone.streamTimeMs();
        boolean hasDoubtfulRecord = false;
        long offset = startOffset;
        try (RecordScanner records = new RecordScanner(log, input, startOffset, endOffset)) {
            while (advance(records)) {
                ConsumerRecord<byte[], byte[]> record = records.copyRecord();
                boolean isEarly = record.timestamp() <= tombstone.streamTimeMs();
                if (mirrorIds.isEmpty() && !isEarly) {
                    break;
                } else if (!isMirror(producers, record.offset())) {
                    isCertain &= !isEarly || !mayBeOfSubject(record, tombstone);
                    continue;
                }
                hasDoubtfulRecord |= hasReachedTime && mayBeOfSubject(record, tombstone);
                hasReachedTime |= record.timestamp() == tombstone.streamTimeMs();
                if (isEarly) {
                    isCertain &= !hasDoubtfulRecord;
                    offset = record.offset() + 1;
                }
            }
        }
        return offset;
    }

    /** One offset cannot keep another producer's record of the subject that lies between the mirror's. */
    private void checkOtherProducers(Erasure tombstone, long endOffset, Optional<RecordTail> tail) {
        ProducerIds producers = new ProducerIds(log, input);
        Set<Long> hashes = new HashSet<>(tail.map(RecordTail::hashes).orElse(List.of()));
        try (RecordScanner records = new RecordScanner(log, input, startOffset, endOffset)) {
            while (isCertain && !mirrorIds.isEmpty() && advance(records)) {
                isCertain = isMirror(producers, records.getOffset())
                        || isInTail(records, hashes)
                        || !mayBeOfSubject(records.copyRecord(), tombstone);
            }
        }
    }

    private static long hashContent(RecordScanner records) {
        return RecordTail.hashContent(records.getRecords(), records.getIndex());
    }

    private static boolean isInTail(RecordScanner records, Set<Long> hashes) {
        long contentHash = hashContent(records);
        return hashes.contains(RecordTail.addTimestamp(
                        contentHash, records.getRecords().getTimestamp(records.getIndex())))
                || hashes.contains(RecordTail.addTimestamp(contentHash, RecordTail.NO_TIMESTAMP));
    }

    /** Only in the payments job is the subject known to be the record's key. */
    private boolean mayBeOfSubject(ConsumerRecord<byte[], byte[]> record, Erasure tombstone) {
        return !isKeyedBySubject
                || (record.key() != null
                        && Erasure.hashSubject(
                                        tombstone
                                                .applicationId()
                                                .orElse(log.getTopics().applicationId()),
                                        record.key())
                                .equals(tombstone.subjectHash()));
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
                        "nothing shows whether some records of " + input
                                + " have preceded an erasure that the task repeats. It can delete later entries of its subject, or keep"
                                + " earlier ones. Compare the erased subjects' results afterwards"));
    }
}
