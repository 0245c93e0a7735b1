package dev.attest.bench.jobs;

import dev.attest.bench.testbed.Topic;
import dev.attest.harness.cluster.ChildProcess;
import java.time.Duration;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Reads a job's committed results, and compares them with the model's. */
public final class ResultReader implements AutoCloseable {
    private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(10);

    private final KafkaConsumer<String, String> consumer;
    private final ResultDigest results = new ResultDigest();

    ResultReader(Topic topic) {
        Map<String, Object> properties = Map.ofEntries(
                Map.entry("bootstrap.servers", topic.cluster().getBootstrapServers()),
                Map.entry("isolation.level", "read_committed"),
                Map.entry("auto.offset.reset", "earliest"),
                Map.entry("max.poll.records", 50_000),
                Map.entry("receive.buffer.bytes", -1));
        consumer = new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer());
        consumer.assign(topic.listEndOffsets().keySet());
    }

    /** Waits for as many results as {@code expected} has, and throws if they differ. */
    void verifyResults(ResultDigest expected, ChildProcess worker) {
        verifyResults(expected, worker, record -> {});
    }

    /** Also passes each result to {@code observer} when it arrives. */
    void verifyResults(ResultDigest expected, ChildProcess worker, Consumer<ConsumerRecord<String, String>> observer) {
        readUntil(
                () -> results.getCount() >= expected.getCount(),
                worker,
                observer.andThen(record -> results.addResult(record.key(), record.value())));
        results.requireEqual(expected);
    }

    /** Passes results to {@code observer} until {@code isComplete}, or until none has arrived for a long time. */
    public void readUntil(
            BooleanSupplier isComplete, ChildProcess worker, Consumer<ConsumerRecord<String, String>> observer) {
        long progressNanos = System.nanoTime();
        while (!isComplete.getAsBoolean() && System.nanoTime() - progressNanos < PROGRESS_TIMEOUT.toNanos()) {
            worker.requireAlive();
            progressNanos = pollResults(Duration.ofMillis(100), observer) ? System.nanoTime() : progressNanos;
        }
    }

    /** Returns whether there was a result. */
    public boolean pollResults(Duration timeout, Consumer<ConsumerRecord<String, String>> observer) {
        ConsumerRecords<String, String> records = consumer.poll(timeout);
        records.forEach(observer);
        return !records.isEmpty();
    }

    @Override
    public void close() {
        consumer.close();
    }
}
