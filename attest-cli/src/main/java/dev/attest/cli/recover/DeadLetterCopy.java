package dev.attest.cli.recover;

import dev.attest.cli.ConnectionOptions;
import dev.attest.config.KafkaScope;
import dev.attest.execution.DeadLetters;
import dev.attest.log.Cursor;
import dev.attest.log.Log;
import dev.attest.log.LogReader;
import dev.attest.log.Topics;
import dev.attest.program.RecordId;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.store.InputPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Copies a record to a topic that the application does not write, so that it can then be skipped. */
final class DeadLetterCopy {
    private DeadLetterCopy() {}

    /** Returns once all in-sync replicas have the copy. */
    static void copyRecord(ConnectionOptions connection, Log log, RecordId record, String topic) {
        if (topic.equals(record.source())
                || Topics.createInternal(connection.createConfig().getApplicationId())
                        .listAll()
                        .contains(topic)) {
            throw new IllegalArgumentException(
                    "--dead-letter-topic " + topic + " is a topic that the application reads");
        }
        if (log.describeTopics(List.of(topic)).join().topics().isEmpty()) {
            throw new IllegalArgumentException("--dead-letter-topic " + topic + " does not exist");
        }
        Cursor.Batch batch = readBatch(log, record);
        ConsumerRecord<byte[], byte[]> source = batch.records().get(0);
        if (source.offset() != record.position()) {
            throw new IllegalArgumentException(record + " is not a committed record");
        }
        Map<String, Object> settings = connection.getClientProperties(KafkaScope.PRODUCER);
        settings.put("acks", "all");
        try (var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
            DeadLetters.writeCopy(
                    source,
                    batch.records().getDefect(),
                    "dead-lettered by an operator",
                    (key, value, headers) -> sendRecord(
                            producer,
                            new ProducerRecord<>(
                                    topic,
                                    null,
                                    source.timestamp() < 0 ? null : source.timestamp(),
                                    key,
                                    value,
                                    headers)));
        }
    }

    private static Cursor.Batch readBatch(Log log, RecordId record) {
        BlockingScheduling scheduling = new BlockingScheduling();
        List<Cursor.Batch> batches = new ArrayList<>();
        try (LogReader reader = log.openReader(LogReader.Purpose.INPUT);
                Cursor cursor = reader.openCursor(
                        new TopicPartition(record.source(), record.partition()),
                        new InputPosition(record.position(), -1),
                        scheduling::wake)) {
            scheduling.waitUntil(record.toString(), () -> {
                Cursor.Batch batch = cursor.poll();
                return batch != null && !batch.records().isEmpty() && batches.add(batch);
            });
        }
        return batches.get(0);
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
