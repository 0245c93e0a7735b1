package dev.attest.cli.importer;

import dev.attest.api.Partitioner;
import dev.attest.config.AttestConfig;
import dev.attest.config.KafkaScope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;

/**
 * Compares a partitioner with payments that are in the input topic. State that is imported into another partition than
 * its merchant's payments would silently never be used.
 */
final class PartitionerCheck {
    private static final int SAMPLED_PARTITION_COUNT = 32;
    private static final int SAMPLED_RECORDS_PER_PARTITION = 100;
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private PartitionerCheck() {}

    /** Returns the newest keyed records of some partitions of {@code topic}. */
    static List<ConsumerRecord<byte[], byte[]>> sampleRecords(AttestConfig config, String topic, int partitionCount) {
        Map<String, Object> settings = new HashMap<>(config.getOverrides(KafkaScope.CONSUMER));
        settings.putAll(Map.of("auto.offset.reset", "earliest", "allow.auto.create.topics", false));
        List<ConsumerRecord<byte[], byte[]>> sample = new ArrayList<>();
        try (var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            Map<TopicPartition, Long> ends = new HashMap<>();
            consumer
                    .endOffsets(IntStream.range(0, partitionCount)
                            .mapToObj(index -> new TopicPartition(topic, index))
                            .toList())
                    .entrySet()
                    .stream()
                    .filter(end -> end.getValue() > 0)
                    .limit(SAMPLED_PARTITION_COUNT)
                    .forEach(end -> ends.put(end.getKey(), end.getValue()));
            consumer.assign(ends.keySet());
            ends.forEach(
                    (partition, end) -> consumer.seek(partition, Math.max(0, end - SAMPLED_RECORDS_PER_PARTITION)));
            long deadlineNs = System.nanoTime() + TIMEOUT.toNanos();
            while (!ends.isEmpty() && System.nanoTime() < deadlineNs) {
                consumer.poll(Duration.ofMillis(100)).forEach(sample::add);
                ends.entrySet().removeIf(end -> consumer.position(end.getKey()) >= end.getValue());
            }
        }
        sample.removeIf(record -> record.key() == null || record.key().length == 0);
        return sample;
    }

    /** Returns why {@code partitioner} cannot have produced {@code sample}, or null if it can. */
    static @Nullable String findMismatch(
            Partitioner partitioner, List<ConsumerRecord<byte[], byte[]>> sample, int partitionCount) {
        Function<Partitioner, Optional<ConsumerRecord<byte[], byte[]>>> findMisplaced = candidate -> sample.stream()
                .filter(record -> candidate.selectPartition(record.key(), partitionCount) != record.partition())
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
