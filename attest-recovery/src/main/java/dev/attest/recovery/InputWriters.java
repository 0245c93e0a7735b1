package dev.attest.recovery;

import dev.attest.log.BatchHeader;
import dev.attest.log.OffsetRange;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;

/**
 * Finds records that another producer has written to a mirrored input before a snapshot's position. No snapshot has processed
 * them. A mirror's producer IDs follow each other, so an ID that recurs after another one shows two writers.
 */
final class InputWriters {
    private static final class Writer {
        final long firstOffset;
        final boolean isTransactional;
        long lastOffset;
        long recurrenceOffset = Long.MAX_VALUE;

        Writer(BatchHeader first) {
            firstOffset = first.baseOffset();
            isTransactional = first.kind() == BatchHeader.Kind.TRANSACTIONAL;
        }
    }

    private final DamagedLog log;
    private final Map<TopicPartition, Map<Long, Writer>> writersByPartition = new HashMap<>();

    InputWriters(DamagedLog log) {
        this.log = log;
    }

    /** The record before {@code position} is the mirror's. The first call for {@code input} reads all of it. Blocks. */
    boolean hasOtherWriterBefore(TopicPartition input, long position) {
        if (position <= InputProbe.getOffsets(log, input).start()) {
            return false;
        }
        Map<Long, Writer> writers = writersByPartition.computeIfAbsent(input, this::readWriters);
        Writer mirror = writers.get(new ProducerIds(log, input).findProducerId(position - 1));
        boolean isMirrorTransactional = mirror != null && mirror.isTransactional;
        return writers.values().stream()
                .filter(writer -> writer.firstOffset < position)
                .anyMatch(writer -> writer.recurrenceOffset < position
                        || (!writer.equals(mirror)
                                && (writer.lastOffset >= position
                                        || (isMirrorTransactional && !writer.isTransactional))));
    }

    /**
     * Returns whether the producer of the record before {@code position} has written all earlier ones, and those in {@code ranges}.
     * Nothing proves that another ID is the mirror's. Blocks.
     */
    boolean hasSingleWriter(TopicPartition input, long position, List<OffsetRange> ranges) {
        boolean hasEarlierRecords = position > InputProbe.getOffsets(log, input).start();
        long mirrorId = hasEarlierRecords ? new ProducerIds(log, input).findProducerId(position - 1) : -1;
        if (mirrorId < 0) {
            return !hasEarlierRecords && ranges.isEmpty();
        }
        if (writersByPartition.computeIfAbsent(input, this::readWriters).entrySet().stream()
                .anyMatch(writer -> writer.getKey() != mirrorId && writer.getValue().firstOffset < position)) {
            return false;
        }
        NavigableMap<Long, Long> endsByStart = new TreeMap<>();
        ranges.forEach(range -> endsByStart.put(range.start(), range.end()));
        return ranges.isEmpty()
                || log.streamBatches(input, position)
                        .filter(batch -> !batch.isMarker() && batch.producerId() != mirrorId)
                        .noneMatch(batch -> {
                            Map.Entry<Long, Long> range = endsByStart.floorEntry(batch.lastOffset());
                            return range != null && range.getValue() > batch.baseOffset();
                        });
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
