package dev.attest.harness.check;

import dev.attest.harness.cluster.FailoverSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.WakeupException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** A thread that reads the committed records of some partitions and notes when each batch became visible. */
final class TopicReader implements AutoCloseable {
    /** Receives the records of {@code partition} up to offset {@code position}. */
    interface Sink {
        void addRecords(int partition, List<ConsumerRecord<byte[], byte[]>> records, long position, long nowMs);
    }

    private static final Duration POLL_TIMEOUT = Duration.ofMillis(20);

    private final KafkaConsumer<byte[], byte[]> consumer;
    private final Map<TopicPartition, Long> startOffsets;
    private final IntPredicate isFull;
    private final Sink sink;
    private final CompletableFuture<Void> completion = new CompletableFuture<>();

    /** A partition is paused while {@code isFull} holds for it. */
    TopicReader(
            Map<String, Object> clientProperties,
            Map<TopicPartition, Long> startOffsets,
            IntPredicate isFull,
            Sink sink) {
        Map<String, Object> properties = FailoverSettings.addDefaults(clientProperties);
        properties.put("isolation.level", "read_committed");
        properties.put("auto.offset.reset", "none");
        properties.putIfAbsent("max.poll.records", 50_000);
        properties.putIfAbsent("fetch.max.wait.ms", 100);
        properties.putIfAbsent("fetch.max.bytes", 16 << 20);
        properties.putIfAbsent("receive.buffer.bytes", -1);
        properties.putIfAbsent("retry.backoff.ms", 10);
        properties.putIfAbsent("retry.backoff.max.ms", 100);
        properties.putIfAbsent("reconnect.backoff.max.ms", 100);
        consumer = new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
        this.startOffsets = startOffsets;
        this.isFull = isFull;
        this.sink = sink;
    }

    TopicReader start() {
        Thread thread = new Thread(this::readUntilClosed, "check-reader");
        thread.setDaemon(true);
        thread.setUncaughtExceptionHandler((unused, error) -> completion.completeExceptionally(error));
        thread.start();
        return this;
    }

    /** Rethrows the error that ended the thread, if any. */
    void requireHealthy() {
        completion.getNow(null);
    }

    @Override
    public void close() {
        consumer.wakeup();
        completion.exceptionally(error -> null).join();
    }

    private void readUntilClosed() {
        try {
            consumer.assign(startOffsets.keySet());
            startOffsets.forEach((partition, offset) -> {
                consumer.seek(partition, offset);
                sink.addRecords(partition.partition(), List.of(), offset, 0);
            });
            while (true) {
                pollOnce();
            }
        } catch (WakeupException e) {
            completion.complete(null);
        } finally {
            consumer.close(CloseOptions.timeout(Duration.ZERO));
        }
    }

    private void pollOnce() {
        consumer.resume(consumer.paused().stream()
                .filter(partition -> !isFull.test(partition.partition()))
                .toList());
        ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL_TIMEOUT);
        long nowMs = System.currentTimeMillis();
        records.nextOffsets().forEach((partition, next) -> {
            sink.addRecords(partition.partition(), records.records(partition), next.offset(), nowMs);
            if (isFull.test(partition.partition())) {
                consumer.pause(List.of(partition));
            }
        });
    }
}
