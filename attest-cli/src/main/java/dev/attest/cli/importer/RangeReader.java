package dev.attest.cli.importer;

import dev.attest.cli.ConnectionOptions;
import dev.attest.config.KafkaScope;
import dev.attest.log.OffsetRange;
import dev.attest.runtime.BlockingScheduling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Reads the committed records in offset ranges of any topic, with blocking calls. */
final class RangeReader implements AutoCloseable {
    private final KafkaConsumer<byte[], byte[]> consumer;

    RangeReader(ConnectionOptions connection) {
        consumer = createConsumer(connection);
    }

    static KafkaConsumer<byte[], byte[]> createConsumer(ConnectionOptions connection) {
        Map<String, Object> settings = connection.getClientProperties(KafkaScope.CONSUMER);
        // A fetch that waits at the end of one partition delays the next range.
        settings.putAll(Map.of(
                "isolation.level",
                "read_committed",
                "auto.offset.reset",
                "earliest",
                "allow.auto.create.topics",
                false,
                "fetch.max.wait.ms",
                10));
        return new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }

    /** Returns each partition's log start and last stable offset, or an empty list if {@code topic} does not exist. */
    List<OffsetRange> fetchRanges(String topic) {
        List<TopicPartition> partitions = IntStream.range(
                        0, consumer.partitionsFor(topic).size())
                .mapToObj(index -> new TopicPartition(topic, index))
                .toList();
        Map<TopicPartition, Long> starts = consumer.beginningOffsets(partitions);
        Map<TopicPartition, Long> ends = consumer.endOffsets(partitions);
        return partitions.stream()
                .map(partition -> new OffsetRange(starts.getOrDefault(partition, 0L), ends.getOrDefault(partition, 0L)))
                .toList();
    }

    /** Returns the log start and the last stable offset of an existing {@code partition}. */
    OffsetRange fetchRange(TopicPartition partition) {
        return new OffsetRange(
                consumer.beginningOffsets(List.of(partition)).getOrDefault(partition, 0L),
                consumer.endOffsets(List.of(partition)).getOrDefault(partition, 0L));
    }

    /** Returns the last retained record from {@code startOffset} to below {@code endOffset}. */
    Optional<ConsumerRecord<byte[], byte[]>> findLastRecord(
            TopicPartition partition, long startOffset, long endOffset) {
        AtomicReference<ConsumerRecord<byte[], byte[]>> last = new AtomicReference<>();
        for (long end = endOffset, span = 2; end > startOffset && last.get() == null; end -= span, span *= 8) {
            readRange(partition, new OffsetRange(Math.max(startOffset, end - span), end), last::set);
        }
        return Optional.ofNullable(last.get());
    }

    void readRange(TopicPartition partition, OffsetRange range, Consumer<ConsumerRecord<byte[], byte[]>> action) {
        var unused = hasRecord(partition, range, record -> {
            action.accept(record);
            return false;
        });
    }

    /** Returns whether a retained record of {@code range} satisfies {@code condition}. */
    boolean hasRecord(
            TopicPartition partition, OffsetRange range, Predicate<ConsumerRecord<byte[], byte[]>> condition) {
        consumer.assign(List.of(partition));
        consumer.seek(partition, range.start());
        while (consumer.position(partition) < range.end()) {
            long position = consumer.position(partition);
            List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
            new BlockingScheduling().waitUntil("the next record of " + partition, () -> {
                consumer.poll(Duration.ofMillis(100)).forEach(records::add);
                return consumer.position(partition) > position;
            });
            if (records.stream().filter(record -> record.offset() < range.end()).anyMatch(condition)) {
                return true;
            }
        }
        return false;
    }

    @Override
    public void close() {
        consumer.close();
    }
}
