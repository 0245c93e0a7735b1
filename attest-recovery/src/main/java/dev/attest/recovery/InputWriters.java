package dev.attest.recovery;

import dev.attest.control.Agreement;
import dev.attest.control.Definition;
import dev.attest.log.BatchHeader;
import dev.attest.log.OffsetRange;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/**
 * Tells a mirror's records in an input from those of other producers, which no snapshot has processed. A mirror's producer IDs
 * follow each other, so an ID that recurs after another one shows two writers.
 */
final class InputWriters {
    /** With {@code --mirror-first}, the offsets before a snapshot's position that are read. Producers that switch early write there. */
    private static final long RECENT_OFFSET_COUNT = 1_000_000;

    private static final class Writer {
        final long id;
        final long firstOffset;
        final boolean isTransactional;
        long lastOffset;
        long recurrenceOffset = Long.MAX_VALUE;

        Writer(BatchHeader first) {
            id = first.producerId();
            firstOffset = first.baseOffset();
            isTransactional = first.kind() == BatchHeader.Kind.TRANSACTIONAL;
        }
    }

    private final DamagedLog log;
    private final Set<Long> mirrorIds;
    private final boolean isMirrorFirst;
    private final Map<TopicPartition, Map<Long, Writer>> writersByPartition = new HashMap<>();

    /**
     * @param mirrorIds producers that are known to be the mirror
     * @param isMirrorFirst the operator's statement that no other producer's record precedes one of the mirror
     */
    InputWriters(DamagedLog log, Set<Long> mirrorIds, boolean isMirrorFirst) {
        this.log = log;
        this.mirrorIds = mirrorIds;
        this.isMirrorFirst = isMirrorFirst;
    }

    /** Returns the producers of the outputs. While the workers wait, only the mirror writes those. Blocks. */
    static Set<Long> findMirrorIds(DamagedLog log) {
        Agreement agreement = log.getControl().getAgreement();
        Map<String, Definition.TopicRole> roles =
                agreement == null ? Map.of() : agreement.getDefinition().topics();
        Set<Long> mirrorIds = new HashSet<>();
        for (String topic : roles.keySet()) {
            if (roles.get(topic) == Definition.TopicRole.OUTPUT) {
                IntStream.range(0, log.getPartitionCount(topic))
                        .mapToObj(index -> log.getSource().getLog().listProducerIds(new TopicPartition(topic, index)))
                        .toList()
                        .forEach(ids -> mirrorIds.addAll(log.waitForResult("the producers of " + topic, ids)));
            }
        }
        return mirrorIds;
    }

    boolean isMirrorFirst() {
        return isMirrorFirst;
    }

    /** Returns the producers that are known to be the mirror, if the record before {@code position} is a snapshot's last one. Blocks. */
    Set<Long> listMirrorIds(TopicPartition input, long position) {
        Set<Long> ids = new HashSet<>(mirrorIds);
        if (position > InputProbe.getOffsets(log, input).start()) {
            ids.add(new ProducerIds(log, input).findProducerId(position - 1));
        }
        return ids;
    }

    /** The record before {@code position} is the mirror's. The first call for {@code input} reads all of it. Blocks. */
    boolean hasOtherWriterBefore(TopicPartition input, long position) {
        if (position <= InputProbe.getOffsets(log, input).start()
                || (isMirrorFirst
                        && !hasEarlierUnknownProducer(input, position)
                        && !hasRecentPlainWriter(input, position))) {
            return false;
        }
        Map<Long, Writer> writers = writersByPartition.computeIfAbsent(input, this::readWriters);
        Writer mirror = writers.get(new ProducerIds(log, input).findProducerId(position - 1));
        boolean isMirrorTransactional = mirror != null && mirror.isTransactional;
        return writers.values().stream()
                .filter(writer -> writer.firstOffset < position)
                .anyMatch(writer -> (!isMirrorFirst && writer.recurrenceOffset < position)
                        || (!writer.equals(mirror)
                                && ((writer.lastOffset >= position && !(isMirrorFirst && mirrorIds.contains(writer.id)))
                                        || (isMirrorTransactional && !writer.isTransactional))));
    }

    /**
     * Returns whether Kafka lists a producer of {@code input} that is not known to be the mirror, and has not begun at or after
     * {@code position}. That casts doubt on {@code --mirror-first}, without a read of the earlier input.
     */
    private boolean hasEarlierUnknownProducer(TopicPartition input, long position) {
        Set<Long> unknownIds = new HashSet<>(log.waitForResult(
                "the producers of " + input, log.getSource().getLog().listProducerIds(input)));
        unknownIds.removeAll(listMirrorIds(input, position));
        Iterator<BatchHeader> batches = log.streamBatches(input, position).iterator();
        while (!unknownIds.isEmpty() && batches.hasNext()) {
            BatchHeader batch = batches.next();
            if (unknownIds.remove(batch.producerId()) && (batch.baseSequence() != 0 || batch.producerEpoch() != 0)) {
                return true;
            }
        }
        return !unknownIds.isEmpty();
    }

    /** Kafka lists no producer without idempotence, and forgets a silent one. An exactly-once mirror writes only transactions. */
    private boolean hasRecentPlainWriter(TopicPartition input, long position) {
        long startOffset = Math.max(InputProbe.getOffsets(log, input).start(), position - RECENT_OFFSET_COUNT);
        long mirrorId = new ProducerIds(log, input).findProducerId(position - 1);
        return log.streamBatches(input, startOffset)
                .takeWhile(batch -> batch.baseOffset() < position)
                .anyMatch(batch -> batch.kind() == BatchHeader.Kind.PLAIN && batch.producerId() != mirrorId);
    }

    /** Returns whether the mirror is known to have written {@code input} before {@code position} and in {@code ranges}. Blocks. */
    boolean isWrittenByMirror(TopicPartition input, long position, List<OffsetRange> ranges) {
        Set<Long> knownIds = listMirrorIds(input, position);
        // Producers without an ID cannot be told apart.
        knownIds.removeIf(id -> id < 0);
        if ((!isMirrorFirst || hasRecurrenceBefore(input, position))
                && position > InputProbe.getOffsets(log, input).start()
                && writersByPartition.computeIfAbsent(input, this::readWriters).entrySet().stream()
                        .anyMatch(writer ->
                                !knownIds.contains(writer.getKey()) && writer.getValue().firstOffset < position)) {
            return false;
        }
        if (ranges.isEmpty()) {
            return true;
        }
        NavigableMap<Long, Long> endsByStart = new TreeMap<>();
        ranges.forEach(range -> endsByStart.put(range.start(), range.end()));
        boolean hasUnknownWriter = false;
        Iterator<BatchHeader> batches = log.streamBatches(input, position)
                .filter(batch -> !batch.isMarker())
                .iterator();
        while (batches.hasNext()) {
            BatchHeader batch = batches.next();
            Map.Entry<Long, Long> range = endsByStart.floorEntry(batch.lastOffset());
            if (!knownIds.contains(batch.producerId())) {
                hasUnknownWriter |= range != null && range.getValue() > batch.baseOffset();
            } else if (isMirrorFirst) {
                hasUnknownWriter = false;
            }
        }
        return !hasUnknownWriter;
    }

    /** Returns false unless {@link #hasOtherWriterBefore} has read {@code input}. */
    private boolean hasRecurrenceBefore(TopicPartition input, long position) {
        return writersByPartition.getOrDefault(input, Map.of()).values().stream()
                .anyMatch(writer -> writer.recurrenceOffset < position);
    }

    private Map<Long, Writer> readWriters(TopicPartition input) {
        Map<Long, Writer> writers = new HashMap<>();
        Iterator<BatchHeader> batches = log.streamBatches(
                        input, InputProbe.getOffsets(log, input).start())
                .iterator();
        long previousId = Long.MIN_VALUE;
        while (batches.hasNext()) {
            BatchHeader batch = batches.next();
            if (batch.isMarker()) {
                continue;
            }
            Writer writer = writers.computeIfAbsent(batch.producerId(), id -> new Writer(batch));
            if (batch.producerId() != previousId && batch.baseOffset() > writer.firstOffset) {
                writer.recurrenceOffset = Math.min(writer.recurrenceOffset, batch.baseOffset());
            }
            writer.lastOffset = batch.lastOffset();
            previousId = batch.producerId();
        }
        return writers;
    }
}
