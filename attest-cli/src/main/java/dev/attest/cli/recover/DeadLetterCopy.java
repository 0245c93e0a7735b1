package dev.attest.cli.recover;

import dev.attest.cli.ConnectionOptions;
import dev.attest.config.KafkaScope;
import dev.attest.control.ControlRecord.PendingDeadLetter;
import dev.attest.execution.DeadLetters;
import dev.attest.log.FetchedRecords;
import dev.attest.runtime.BlockingScheduling;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Copies a skipped record to a topic that the application does not write. */
final class DeadLetterCopy {
    private DeadLetterCopy() {}

    /** Returns once all in-sync replicas have the copy of the first of {@code records}. */
    static void copyRecord(ConnectionOptions connection, FetchedRecords records, TopicPartition target) {
        ConsumerRecord<byte[], byte[]> source = records.get(0);
        Map<String, Object> settings = connection.getClientProperties(KafkaScope.PRODUCER);
        settings.put("acks", "all");
        try (var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
            DeadLetters.writeCopy(
                    source,
                    records.getDefect(),
                    "dead-lettered by an operator",
                    (key, value, headers) -> sendRecord(
                            producer,
                            new ProducerRecord<>(
                                    target.topic(),
                                    target.partition(),
                                    source.timestamp() < 0 ? null : source.timestamp(),
                                    key,
                                    value,
                                    headers)));
        }
    }

    /** Returns whether an interrupted command has written the copy of {@code request}. */
    static boolean hasCopy(ConnectionOptions connection, PendingDeadLetter request) {
        Map<String, Object> settings = connection.getClientProperties(KafkaScope.CONSUMER);
        // Another producer's open transaction must not hide the copy.
        settings.putAll(Map.of(
                "isolation.level",
                "read_uncommitted",
                "auto.offset.reset",
                "earliest",
                "allow.auto.create.topics",
                false));
        TopicPartition target = request.target();
        AtomicBoolean isFound = new AtomicBoolean();
        try (var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            consumer.assign(List.of(target));
            consumer.seek(target, request.targetOffset());
            long endOffset = consumer.endOffsets(List.of(target)).getOrDefault(target, 0L);
            new BlockingScheduling().waitUntil("the end of " + target, () -> {
                for (ConsumerRecord<byte[], byte[]> copy : consumer.poll(Duration.ofMillis(100))) {
                    if (DeadLetters.isCopyOf(copy, request.decision().record())) {
                        isFound.set(true);
                    }
                }
                return isFound.get() || consumer.position(target) >= endOffset;
            });
        }
        return isFound.get();
    }

    private static void sendRecord(KafkaProducer<byte[], byte[]> producer, ProducerRecord<byte[], byte[]> record) {
        try {
            producer.send(record).get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while writing to " + record.topic(), e);
        }
    }
}
