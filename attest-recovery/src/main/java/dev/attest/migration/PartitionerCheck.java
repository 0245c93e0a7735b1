package dev.attest.migration;

import dev.attest.api.Partitioner;
import dev.attest.log.OffsetRange;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Compares a partitioner with payments that are in the input topic. State that is imported into another partition than
 * its merchant's payments would silently never be used.
 */
final class PartitionerCheck {
    private static final int SAMPLED_PARTITION_COUNT = 32;
    private static final int SAMPLED_RECORDS_PER_PARTITION = 100;

    private PartitionerCheck() {}

    /** Returns the newest keyed records of some partitions of {@code topic}. */
    static List<ConsumerRecord<byte[], byte[]>> sampleRecords(TopicView topic) {
        long[] ends = topic.fetchOffsets(Cluster.Bound.STABLE_OFFSET);
        Map<TopicPartition, OffsetRange> ranges = new LinkedHashMap<>();
        IntStream.range(0, ends.length)
                .filter(partition -> ends[partition] > 0)
                .limit(SAMPLED_PARTITION_COUNT)
                .forEach(partition -> ranges.put(
                        topic.getPartition(partition),
                        new OffsetRange(
                                Math.max(0, ends[partition] - SAMPLED_RECORDS_PER_PARTITION), ends[partition])));
        List<ConsumerRecord<byte[], byte[]>> sample = new ArrayList<>();
        var unused = topic.cluster().hasRecord(ranges, record -> {
            sample.add(record);
            return false;
        });
        sample.removeIf(record -> record.key() == null || record.key().length == 0);
        return sample;
    }

    /** Returns why {@code partitioner} cannot have produced {@code sample}, or null if it can. */
    static @Nullable String findMismatch(
            Partitioner partitioner, List<ConsumerRecord<byte[], byte[]>> sample, int taskCount) {
        Function<Partitioner, Optional<ConsumerRecord<byte[], byte[]>>> findMisplaced = candidate -> sample.stream()
                .filter(record -> candidate.selectPartition(record.key(), taskCount) != record.partition() % taskCount)
                .findFirst();
        String remedy = Partitioner.HASHES.stream()
                .filter(candidate -> findMisplaced.apply(candidate).isEmpty())
                .map(candidate -> "use --partitioner " + candidate)
                .findFirst()
                .orElse("give each row a " + Field.PARTITION + " field");
        return findMisplaced
                .apply(partitioner)
                .map(record -> "partitioner " + partitioner + " would not have put the record at offset "
                        + record.offset() + " into partition " + record.partition() + " of topic " + record.topic()
                        + "; " + remedy)
                .orElse(null);
    }
}
