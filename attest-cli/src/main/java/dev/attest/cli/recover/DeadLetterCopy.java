package dev.attest.cli.recover;

import dev.attest.cli.common.BatchIterator;
import dev.attest.cli.common.ConnectionOptions;
import dev.attest.config.KafkaScope;
import dev.attest.control.ControlRecord.PendingDeadLetter;
import dev.attest.execution.DeadLetters;
import dev.attest.log.BatchHeader;
import dev.attest.log.FetchedRecords;
import dev.attest.log.Log;
import dev.attest.runtime.BlockingScheduling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Copies a skipped record to a topic that the application does not write. Commands for one task share a transactional
 * ID, so each fences the others before it looks for their copy.
 */
final class DeadLetterCopy {
    private DeadLetterCopy() {}

    /** Returns once the target of {@code request} has one committed copy of the first of {@code records}. */
    static void copyRecord(ConnectionOptions connection, Log log, FetchedRecords records, PendingDeadLetter request) {
        ConsumerRecord<byte[], byte[]> source = records.get(0);
        TopicPartition target = request.target();
        String transactionalId = connection.createConfig().getApplicationId() + "-dead-letter-" + source.partition();
        Map<String, Object> settings = connection.getClientProperties(KafkaScope.PRODUCER);
        settings.putAll(Map.of("acks", "all", "enable.idempotence", true, "transactional.id", transactionalId));
        try (var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
            producer.initTransactions();
            if (listCopyOffsets(connection, log, request).stream()
                    .anyMatch(offset -> isCommitted(log, target, offset))) {
                return;
            }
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
        } catch (ProducerFencedException | InvalidProducerEpochException e) {
            throw new IllegalStateException(
                    "another command has fenced transactional ID " + transactionalId + " to copy "
                            + request.decision().record() + ". 'attest recover' lists the copy while it is missing",
                    e);
        }
    }

    /** Includes aborted copies, because another producer's open transaction would hide a committed one. */
    private static List<Long> listCopyOffsets(ConnectionOptions connection, Log log, PendingDeadLetter request) {
        Map<String, Object> settings = connection.getClientProperties(KafkaScope.CONSUMER);
        settings.putAll(Map.of(
                "isolation.level",
                "read_uncommitted",
                "auto.offset.reset",
                "earliest",
                "allow.auto.create.topics",
                false));
        TopicPartition target = request.target();
        List<Long> offsets = new ArrayList<>();
        try (var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            consumer.assign(List.of(target));
            consumer.seek(target, request.targetOffset());
            long endOffset = log.getHighWatermark(target).join();
            new BlockingScheduling().waitUntil("the end of " + target, () -> {
                for (ConsumerRecord<byte[], byte[]> copy : consumer.poll(Duration.ofMillis(100))) {
                    if (DeadLetters.isCopyOf(copy, request.decision().record())) {
                        offsets.add(copy.offset());
                    }
                }
                return consumer.position(target) >= endOffset;
            });
        }
        return offsets;
    }

    /** The first marker of its producer decides the record at {@code offset}, if it is transactional. */
    private static boolean isCommitted(Log log, TopicPartition partition, long offset) {
        BatchIterator batches = new BatchIterator(log, partition, offset, Long.MAX_VALUE);
        BatchHeader batch = batches.next();
        long producerId = batch.producerId();
        while (batch.kind() == BatchHeader.Kind.TRANSACTIONAL || batch.producerId() != producerId) {
            batch = batches.next();
        }
        return batch.kind() != BatchHeader.Kind.ABORT;
    }

    private static void sendRecord(KafkaProducer<byte[], byte[]> producer, ProducerRecord<byte[], byte[]> record) {
        try {
            producer.beginTransaction();
            producer.send(record).get();
            producer.commitTransaction();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof RecordTooLargeException) {
                producer.abortTransaction();
            }
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while writing to " + record.topic(), e);
        }
    }
}
