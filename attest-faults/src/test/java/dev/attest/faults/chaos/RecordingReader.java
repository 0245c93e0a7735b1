package dev.attest.faults.chaos;

import dev.attest.faults.chaos.ClientHistory.Observation;
import dev.attest.harness.check.Result;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Follows the output topic from its start with Kafka's own {@code read_committed} consumer, and records each result that has a send ID. */
final class RecordingReader implements AutoCloseable {
    private final CompletableFuture<List<Observation>> completion;
    private volatile int observedCount;
    private volatile boolean isFinishing;
    private volatile boolean isClosed;

    RecordingReader(String bootstrapServers, String topic) {
        Map<String, Object> properties = Map.of(
                "bootstrap.servers",
                bootstrapServers,
                "isolation.level",
                "read_committed",
                "auto.offset.reset",
                "none",
                "fetch.max.wait.ms",
                100,
                "request.timeout.ms",
                2_000,
                "reconnect.backoff.max.ms",
                100);
        completion = CompletableFuture.supplyAsync(
                () -> readTopic(properties, topic), task -> new Thread(task, "history-reader").start());
    }

    /** Also rethrows the error that has ended the reader, if any. */
    int getObservedCount() {
        completion.getNow(null);
        return observedCount;
    }

    /** Reads up to the last stable offsets, and returns all results in the order of their arrival. */
    List<Observation> readToEnd() {
        isFinishing = true;
        return completion.orTimeout(5, TimeUnit.MINUTES).join();
    }

    @Override
    public void close() {
        isClosed = true;
    }

    private List<Observation> readTopic(Map<String, Object> properties, String topic) {
        List<Observation> observations = new ArrayList<>();
        try (var consumer = new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            consumer.assign(consumer.partitionsFor(topic).stream()
                    .map(info -> new TopicPartition(topic, info.partition()))
                    .toList());
            consumer.assignment().forEach(partition -> consumer.seek(partition, 0));
            Map<TopicPartition, Long> ends = null;
            while (!isClosed && (ends == null || !hasReached(consumer, ends))) {
                for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofMillis(50))) {
                    if (record.headers().lastHeader(ClientHistory.SEND_ID_HEADER) != null) {
                        observations.add(createObservation(record));
                    }
                }
                observedCount = observations.size();
                if (isFinishing && ends == null) {
                    ends = consumer.endOffsets(consumer.assignment());
                }
            }
        }
        return observations;
    }

    private static boolean hasReached(KafkaConsumer<?, ?> consumer, Map<TopicPartition, Long> offsets) {
        return offsets.entrySet().stream().allMatch(end -> consumer.position(end.getKey()) >= end.getValue());
    }

    private static Observation createObservation(ConsumerRecord<byte[], byte[]> record) {
        byte[] sendId =
                record.headers().lastHeader(ClientHistory.SEND_ID_HEADER).value();
        return new Observation(
                ByteBuffer.wrap(sendId).getLong(),
                record.partition(),
                record.offset(),
                Result.parse(record.value()).offset(),
                Arrays.hashCode(record.value()));
    }
}
