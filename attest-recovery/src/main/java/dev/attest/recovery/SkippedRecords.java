package dev.attest.recovery;

import dev.attest.log.OffsetRange;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Reads the input records that a failover skips, along with their mirrored results, which have the same order. */
final class SkippedRecords implements AutoCloseable {
    private final class Partition {
        private final Deque<OffsetRange> ranges;
        private final RecordScanner scanner;
        private @Nullable ConsumerRecord<byte[], byte[]> next;

        Partition(DamagedLog log, TopicPartition input, List<OffsetRange> skipped) {
            ranges = new ArrayDeque<>(skipped);
            scanner = new RecordScanner(
                    log, input, ranges.getFirst().start(), ranges.getLast().end());
        }

        byte @Nullable [] takeValue(RecordSummary result) {
            while (next == null && scanner.advance()) {
                while (ranges.getFirst().end() <= scanner.getOffset()) {
                    ranges.removeFirst();
                }
                next = ranges.getFirst().start() <= scanner.getOffset() ? scanner.copyRecord() : null;
            }
            ConsumerRecord<byte[], byte[]> record = next;
            if (record == null || !result.isResultOf(TaskResults.parseInput(format, record), comparesTimestamps)) {
                return null;
            }
            next = null;
            return record.value();
        }
    }

    private final ResultFormat format;
    private final boolean comparesTimestamps;
    private final Map<Integer, Partition> partitions = new HashMap<>();

    SkippedRecords(DamagedLog log, ResultFormat format, MirroredResults.Pairing pairing) {
        this.format = format;
        comparesTimestamps = pairing.comparesTimestamps();
        pairing.skippedRanges()
                .forEach((input, ranges) -> partitions.put(input.partition(), new Partition(log, input, ranges)));
    }

    /** Returns the value of the record of {@code result}, or null if the mirror lacks it. Call it for each result in order. Blocks. */
    byte @Nullable [] takeValue(RecordSummary result) {
        Partition partition = partitions.get(result.inputPartition());
        return partition == null ? null : partition.takeValue(result);
    }

    @Override
    public void close() {
        partitions.values().forEach(partition -> partition.scanner.close());
    }
}
