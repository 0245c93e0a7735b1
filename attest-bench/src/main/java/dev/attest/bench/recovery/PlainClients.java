package dev.attest.bench.recovery;

import dev.attest.bench.testbed.Host;
import dev.attest.bench.testbed.Topic;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.FailoverSettings;
import dev.attest.harness.cluster.LocalCluster;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.LongDeserializer;
import org.apache.kafka.common.serialization.LongSerializer;

/**
 * What Kafka alone costs: its own transactional producer commits a record to each partition every 100 ms, and a {@code
 * read_committed} consumer reads them. A wait lasts from the start of one transaction until the next one is visible, as
 * it would for an input that just missed the first.
 */
final class PlainClients implements AutoCloseable {
    private static final String TOPIC = "plain-clients";
    private static final int PARTITION_COUNT = 12;
    private static final long COMMIT_INTERVAL_MS = 100;
    private static final int APPEND_SAMPLE_COUNT = 4 * PARTITION_COUNT;

    private final LocalCluster cluster;
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final AtomicLongArray visibleStartsMs = new AtomicLongArray(PARTITION_COUNT);
    private final AtomicLong maxWaitMs = new AtomicLong();
    private final CompletableFuture<?> termination;
    private volatile boolean isClosed;

    /** Returns once transactions are visible. */
    PlainClients(LocalCluster cluster) {
        this.cluster = cluster;
        new Topic(cluster, TOPIC, PARTITION_COUNT).createIfAbsent();
        termination = CompletableFuture.allOf(
                CompletableFuture.runAsync(this::commitTransactions, threads),
                CompletableFuture.runAsync(this::readTransactions, threads));
        takeMaxWaitMs();
    }

    /** Returns the median time of one replicated append outside a transaction. */
    static double measureAppendMs(LocalCluster cluster) {
        new Topic(cluster, TOPIC, PARTITION_COUNT).createIfAbsent();
        try (Producer<Long, Long> producer = createProducer(cluster, Map.of())) {
            return IntStream.range(0, APPEND_SAMPLE_COUNT)
                    .mapToDouble(index -> {
                        long startNanos = System.nanoTime();
                        var unused = producer.send(new ProducerRecord<>(TOPIC, index % PARTITION_COUNT, 0L, 0L));
                        producer.flush();
                        return (System.nanoTime() - startNanos) / 1e6;
                    })
                    .sorted()
                    .toArray()[APPEND_SAMPLE_COUNT / 2];
        }
    }

    /** Waits until a transaction that starts after this call is visible, and returns the longest wait since the last call. */
    long takeMaxWaitMs() {
        long nowMs = System.currentTimeMillis();
        ClusterAdmin.waitUntil(
                "a transaction of the plain producer",
                () -> IntStream.range(0, PARTITION_COUNT)
                        .allMatch(partition -> visibleStartsMs.get(partition) > nowMs));
        return maxWaitMs.getAndSet(0);
    }

    private static Producer<Long, Long> createProducer(LocalCluster cluster, Map<String, Object> overrides) {
        Map<String, Object> settings = FailoverSettings.addDefaults(overrides);
        settings.putAll(
                Map.of("bootstrap.servers", cluster.getBootstrapServers(), "linger.ms", 0, "retry.backoff.ms", 10));
        return new KafkaProducer<>(settings, new LongSerializer(), new LongSerializer());
    }

    private void commitTransactions() {
        while (!isClosed) {
            try (Producer<Long, Long> producer =
                    createProducer(cluster, Map.of("transactional.id", TOPIC + "-" + UUID.randomUUID()))) {
                producer.initTransactions();
                while (!isClosed) {
                    commitTransaction(producer);
                }
            } catch (KafkaException e) {
                System.err.println("replacing the plain producer: " + e);
            }
        }
    }

    private static void commitTransaction(Producer<Long, Long> producer) {
        long startMs = System.currentTimeMillis();
        producer.beginTransaction();
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            var unused = producer.send(new ProducerRecord<>(TOPIC, partition, 0L, startMs));
        }
        producer.commitTransaction();
        Host.sleep(Duration.ofMillis(Math.max(0, startMs + COMMIT_INTERVAL_MS - System.currentTimeMillis())));
    }

    private void readTransactions() {
        Map<String, Object> settings = FailoverSettings.addDefaults(Map.of(
                "bootstrap.servers",
                cluster.getBootstrapServers(),
                "isolation.level",
                "read_committed",
                "fetch.max.wait.ms",
                50));
        try (Consumer<Long, Long> consumer =
                new KafkaConsumer<>(settings, new LongDeserializer(), new LongDeserializer())) {
            consumer.assign(IntStream.range(0, PARTITION_COUNT)
                    .mapToObj(partition -> new TopicPartition(TOPIC, partition))
                    .toList());
            while (!isClosed) {
                for (ConsumerRecord<Long, Long> record : consumer.poll(Duration.ofMillis(COMMIT_INTERVAL_MS))) {
                    long previousStartMs = visibleStartsMs.get(record.partition());
                    if (previousStartMs > 0) {
                        maxWaitMs.accumulateAndGet(System.currentTimeMillis() - previousStartMs, Math::max);
                    }
                    visibleStartsMs.set(record.partition(), record.value());
                }
            }
        }
    }

    @Override
    public void close() {
        isClosed = true;
        threads.shutdown();
        termination.join();
    }
}
