package dev.attest.log;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Creates one writer's {@link OutputIndex} records. They are sent together with the outputs, whose offsets are not known yet, so
 * they name those of the writer's previous records, or an acknowledged end. Where that proves wrong or distant, a correction precedes the commit.
 */
public final class OutputIndexer {
    private final long maxDistance;
    private final Map<TopicPartition, Long> searchOffsets = new HashMap<>();

    /** A search for a committed transaction's first batch passes at most {@code maxDistance} offsets. */
    public OutputIndexer(long maxDistance) {
        this.maxDistance = maxDistance;
    }

    /** Returns the indexes of a transaction whose outputs are those of {@code tasks}, in that order. */
    public List<ProducerRecord<byte[], byte[]>> createIndexes(List<TaskOutputs> tasks, int coordinatorEpoch) {
        // An acknowledged end spares the correction, and so a replication, in the first write to a partition.
        tasks.forEach(task -> task.minOffsets().forEach((partition, minOffset) -> {
            if (minOffset - searchOffsets.getOrDefault(partition, 0L) > maxDistance) {
                searchOffsets.put(partition, minOffset);
            }
        }));
        return createRecords(tasks, coordinatorEpoch, task -> true);
    }

    /**
     * Returns further indexes for the transaction, given the offset of its first record in each partition.
     *
     * @throws LogException if one of {@code firstOffsets} is below a task's {@link TaskOutputs#minOffsets}
     */
    public List<ProducerRecord<byte[], byte[]>> createCorrections(
            List<TaskOutputs> tasks, int coordinatorEpoch, Map<TopicPartition, Long> firstOffsets) {
        for (TaskOutputs task : tasks) {
            task.minOffsets().forEach((partition, minOffset) -> {
                long offset = firstOffsets.getOrDefault(partition, minOffset);
                if (offset < minOffset) {
                    throw new LogException(
                            partition + " has lost acknowledged records: it appended at offset " + offset
                                    + "; expected at least " + minOffset,
                            null);
                }
            });
        }
        Set<TopicPartition> corrected = new HashSet<>();
        firstOffsets.forEach((partition, offset) -> {
            long distance = offset - searchOffsets.getOrDefault(partition, 0L);
            if (distance < 0 || distance > maxDistance) {
                corrected.add(partition);
            }
        });
        searchOffsets.putAll(firstOffsets);
        return corrected.isEmpty()
                ? List.of()
                : createRecords(
                        tasks,
                        coordinatorEpoch,
                        task -> !Collections.disjoint(
                                corrected, task.recordCounts().keySet()));
    }

    private List<ProducerRecord<byte[], byte[]>> createRecords(
            List<TaskOutputs> tasks, int coordinatorEpoch, Predicate<TaskOutputs> isSelected) {
        List<ProducerRecord<byte[], byte[]>> records = new ArrayList<>();
        Map<TopicPartition, Integer> endSequences = new HashMap<>();
        Map<TopicPartition, Integer> totalCounts = new HashMap<>();
        for (TaskOutputs task : tasks) {
            task.recordCounts().forEach((partition, count) -> totalCounts.merge(partition, count, Integer::sum));
        }
        for (TaskOutputs task : tasks) {
            List<OutputIndex.Range> ranges = new ArrayList<>();
            task.recordCounts().forEach((partition, count) -> {
                int endSequence = endSequences.merge(partition, count, Integer::sum);
                ranges.add(new OutputIndex.Range(
                        partition,
                        searchOffsets.getOrDefault(partition, 0L),
                        endSequence - count,
                        count,
                        totalCounts.getOrDefault(partition, 0) - endSequence));
            });
            if (isSelected.test(task)) {
                ranges.sort(Comparator.comparing(range -> range.partition().topic()));
                // A repair has an index even without outputs.
                for (int start = 0; start == 0 || start < ranges.size(); start += OutputIndex.MAX_RANGE_COUNT) {
                    var slice = ranges.subList(start, Math.min(ranges.size(), start + OutputIndex.MAX_RANGE_COUNT));
                    records.add(new OutputIndex(coordinatorEpoch, task.repairedTransactions(), slice)
                            .encodeRecord(task.changelog()));
                }
            }
        }
        return records;
    }
}
