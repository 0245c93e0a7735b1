package dev.attest.log.kafka;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * Appends to one topic outside transactions. It has its own producer because a broker answers the requests of one
 * connection in order, and its own thread because {@code send} blocks while the topic's metadata is unknown.
 */
final class Appender implements Client {
    private static final long MAX_QUEUE_TIME_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final String topic;
    private final ExecutorService executor;
    private final CompletableFuture<Producer<byte[], byte[]>> producer;

    Appender(String topic, ClientSettings settings) {
        this.topic = topic;
        executor = Futures.createExecutor("append-" + topic);
        producer = CompletableFuture.supplyAsync(
                () -> new KafkaProducer<>(
                        settings.createAppenderSettings("append"),
                        new ByteArraySerializer(),
                        new ByteArraySerializer()),
                executor);
    }

    /** Loads the metadata of the topic, which must exist: a producer's metadata request can create it. */
    @SuppressWarnings("FutureReturnValueIgnored") // An append reports the same failure.
    void loadMetadata() {
        producer.thenAcceptAsync(client -> client.partitionsFor(topic), executor);
    }

    CompletableFuture<Long> append(int partition, byte @Nullable [] key, byte @Nullable [] value) {
        long startNanos = System.nanoTime();
        return CompletableFuture.completedFuture(null)
                .thenComposeAsync(
                        unused -> send(new ProducerRecord<>(topic, partition, key, value), startNanos), executor);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The callback receives the result.
    private CompletableFuture<Long> send(ProducerRecord<byte[], byte[]> record, long startNanos) {
        if (executor.isShutdown() || System.nanoTime() - startNanos > MAX_QUEUE_TIME_NANOS) {
            throw new TimeoutException(
                    "the log was closed, or the topic's metadata was unavailable, before the record was sent");
        }
        CompletableFuture<Long> offset = new CompletableFuture<>();
        producer.join().send(record, (metadata, error) -> {
            if (error == null) {
                offset.complete(metadata.offset());
            } else {
                offset.completeExceptionally(error);
            }
        });
        return offset;
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // A producer that was never created needs no closing.
    public void close() {
        executor.shutdown();
        producer.thenAccept(client -> client.close(Duration.ZERO));
    }
}
