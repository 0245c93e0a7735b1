package dev.attest.migration;

import dev.attest.config.ConfigurationException;
import dev.attest.log.OffsetRange;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/** Reads the offsets and the committed records of one topic. Arrays are indexed by partition. */
public record TopicView(Cluster cluster, String name, Uuid id, int partitionCount) {
    /** Ends the steps that depend on {@link #partitionCount}. */
    static final class GrownException extends IllegalStateException {
        private static final long serialVersionUID = 1;

        GrownException(String topic) {
            super("Topic " + topic + " has gained partitions. Run this command again");
        }
    }

    /** Throws {@link GrownException} if the topic now has more partitions. */
    void requireSamePartitions() {
        if (cluster.findTopic(name)
                .filter(current -> current.partitionCount > partitionCount)
                .isPresent()) {
            throw new GrownException(name);
        }
    }

    /** {@code remedy} ends the message for an absent topic. */
    public static TopicView requireTopic(Cluster cluster, String name, String remedy) {
        return cluster.findTopic(name)
                .orElseThrow(() -> new ConfigurationException("Topic " + name + " does not exist; " + remedy));
    }

    public static TopicView requireInput(Cluster cluster, String name) {
        return requireTopic(cluster, name, "check --input");
    }

    /** Returns {@code topicId} in the notation of Kafka's tools. */
    static String formatId(UUID topicId) {
        return new Uuid(topicId.getMostSignificantBits(), topicId.getLeastSignificantBits()).toString();
    }

    static UUID toUuid(Uuid topicId) {
        return new UUID(topicId.getMostSignificantBits(), topicId.getLeastSignificantBits());
    }

    TopicPartition getPartition(int partition) {
        return new TopicPartition(name, partition);
    }

    public List<TopicPartition> listPartitions() {
        return IntStream.range(0, partitionCount).mapToObj(this::getPartition).toList();
    }

    public long[] fetchOffsets(Cluster.Bound bound) {
        return cluster.fetchOffsets(listPartitions(), bound);
    }

    /** Returns the log start and the last stable offset. */
    OffsetRange fetchRange(int partition) {
        List<TopicPartition> names = List.of(getPartition(partition));
        return new OffsetRange(
                cluster.fetchOffsets(names, Cluster.Bound.LOG_START)[0],
                cluster.fetchOffsets(names, Cluster.Bound.STABLE_OFFSET)[0]);
    }

    /** Returns the committed offsets of {@code groupId} by partition. */
    public Map<Integer, Long> fetchGroupOffsets(String groupId) {
        return cluster.fetchGroupOffsets(groupId).entrySet().stream()
                .filter(entry -> entry.getKey().topic().equals(name))
                .collect(Collectors.toMap(entry -> entry.getKey().partition(), Map.Entry::getValue));
    }

    /** Takes the offset of a partition that {@code offsets} lacks from {@code defaults}. */
    public long[] fillOffsets(Map<Integer, Long> offsets, long[] defaults) {
        return IntStream.range(0, partitionCount)
                .mapToLong(partition -> offsets.getOrDefault(partition, defaults[partition]))
                .toArray();
    }

    public ConfigurationException createMissingGroupError(String groupId) {
        return new ConfigurationException("Consumer group " + groupId + " has no committed offset in topic " + name
                + "; check --start-from-group and --input");
    }

    boolean hasRecord(int partition, long startOffset, long endOffset) {
        return hasRecord(partition, startOffset, endOffset, record -> true);
    }

    boolean hasRecord(
            int partition, long startOffset, long endOffset, Predicate<ConsumerRecord<byte[], byte[]>> condition) {
        return startOffset < endOffset
                && cluster.hasRecord(
                        Map.of(getPartition(partition), new OffsetRange(startOffset, endOffset)), condition);
    }

    void readRange(int partition, long startOffset, long endOffset, Consumer<ConsumerRecord<byte[], byte[]>> action) {
        var unused = hasRecord(partition, startOffset, endOffset, record -> {
            action.accept(record);
            return false;
        });
    }

    /** Reads up to the last stable offset. */
    void readPartition(int partition, Consumer<ConsumerRecord<byte[], byte[]>> action) {
        OffsetRange range = fetchRange(partition);
        readRange(partition, range.start(), range.end(), action);
    }

    Optional<ConsumerRecord<byte[], byte[]>> findLastRecord(int partition, long startOffset, long endOffset) {
        AtomicReference<ConsumerRecord<byte[], byte[]>> last = new AtomicReference<>();
        for (long end = endOffset, span = 2; end > startOffset && last.get() == null; end -= span, span *= 8) {
            readRange(partition, Math.max(startOffset, end - span), end, last::set);
        }
        return Optional.ofNullable(last.get());
    }

    /**
     * Returns the number of offsets from {@code actual} to {@code expected}, or 0 if they hold only markers and aborted
     * records, which a task need not pass.
     */
    long measureLag(long[] actual, long[] expected) {
        Map<TopicPartition, OffsetRange> unread = new LinkedHashMap<>();
        IntStream.range(0, partitionCount)
                .filter(partition -> actual[partition] < expected[partition])
                .forEach(partition ->
                        unread.put(getPartition(partition), new OffsetRange(actual[partition], expected[partition])));
        if (unread.isEmpty()) {
            return 0;
        }
        long[] stableOffsets = fetchOffsets(Cluster.Bound.STABLE_OFFSET);
        boolean isUndecided = unread.keySet().stream()
                .map(TopicPartition::partition)
                .anyMatch(partition -> stableOffsets[partition] < expected[partition]);
        return isUndecided || cluster.hasRecord(unread, record -> true)
                ? unread.values().stream()
                        .mapToLong(range -> range.end() - range.start())
                        .sum()
                : 0;
    }
}
