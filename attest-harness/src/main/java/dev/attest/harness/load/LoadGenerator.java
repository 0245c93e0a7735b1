package dev.attest.harness.load;

import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.FailoverSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** Sends a workload to a topic, with Kafka's default partitioner. Runs on its own threads from construction. */
public final class LoadGenerator implements AutoCloseable {
    /**
     * The outcome of a run.
     *
     * @param committedCount the events that Kafka acknowledged, less those of aborted transactions
     * @param nextIndex the first index of a run that continues this one
     */
    public record Report(long committedCount, long abortedCount, long nextIndex, Duration elapsed) {}

    private static final int MAX_BLOCK_SIZE = 1000;
    private static final int MAX_TRANSACTION_ATTEMPT_COUNT = 5;

    private final LoadSettings settings;
    private final PaymentSource source;
    private final int blockSize;
    private final AtomicLong claimedCount = new AtomicLong();
    private final LongAdder acknowledgedCount = new LongAdder();
    private final LongAdder abortedCount = new LongAdder();
    private final AtomicReference<@Nullable Exception> failure = new AtomicReference<>();
    private final AtomicLong startNanos = new AtomicLong();
    private final List<CompletableFuture<Void>> senders = new ArrayList<>();
    private volatile boolean isStopRequested;

    private LoadGenerator(LoadSettings settings) {
        this.settings = settings;
        source = new PaymentSource(settings.workload);
        // Without transactions, a block is the traffic of at most 1 ms.
        blockSize = settings.transactionSize > 0
                ? settings.transactionSize
                : (int) Math.max(1, Math.min(MAX_BLOCK_SIZE, settings.eventsPerSecond / 1000));
    }

    public static LoadGenerator start(LoadSettings settings) {
        LoadGenerator generator = new LoadGenerator(settings);
        for (int index = 0; index < settings.threadCount; index++) {
            String name = "load-" + index;
            generator.senders.add(
                    CompletableFuture.runAsync(generator::runSender, task -> new Thread(task, name).start()));
        }
        return generator;
    }

    /** Sends the whole range of {@code settings}. */
    public static Report run(LoadSettings settings) {
        return start(settings).waitForCompletion();
    }

    /** Waits until the range is sent and acknowledged, and throws if any send failed. */
    public Report waitForCompletion() {
        senders.forEach(CompletableFuture::join);
        Exception error = failure.get();
        if (error != null) {
            throw new KafkaException("cannot send to topic " + settings.topic + ": " + error.getMessage(), error);
        }
        return new Report(
                acknowledgedCount.sum() - abortedCount.sum(),
                abortedCount.sum(),
                settings.firstIndex + Math.min(settings.eventCount, claimedCount.get()),
                Duration.ofNanos(System.nanoTime() - startNanos.get()));
    }

    /** Ends the run early, and waits until everything sent is acknowledged. */
    public Report stop() {
        isStopRequested = true;
        return waitForCompletion();
    }

    @Override
    public void close() {
        isStopRequested = true;
    }

    private void runSender() {
        try (Sender sender = new Sender()) {
            sender.initializeProducer();
            startNanos.compareAndSet(0, System.nanoTime());
            while (!isStopRequested && failure.get() == null) {
                long first = claimedCount.getAndAdd(blockSize);
                if (first >= settings.eventCount) {
                    break;
                }
                waitUntilDue(first);
                int count = (int) Math.min(blockSize, settings.eventCount - first);
                if (settings.transactionSize > 0) {
                    sender.sendTransaction(settings.firstIndex + first, count);
                } else {
                    sendEvents(sender.producer, settings.firstIndex + first, count, this::recordAcknowledgement);
                }
            }
        } catch (RuntimeException e) {
            failure.compareAndSet(null, e);
        }
    }

    /** The schedule is fixed at the start, so that a slow broker does not lower the offered rate. */
    private void waitUntilDue(long eventNumber) {
        long dueNanos = startNanos.get() + (long) (eventNumber * 1e9 / settings.eventsPerSecond);
        for (long now = System.nanoTime(); now < dueNanos; now = System.nanoTime()) {
            LockSupport.parkNanos(dueNanos - now);
        }
    }

    /** One thread's producer. Kafka's client cannot continue after some errors of a transaction, so it is then replaced. */
    private final class Sender implements AutoCloseable {
        private final String transactionalId = "load-" + UUID.randomUUID();
        private Producer<byte[], byte[]> producer = createProducer(transactionalId);

        void initializeProducer() {
            producer.partitionsFor(settings.topic);
            if (settings.transactionSize > 0) {
                producer.initTransactions();
            }
        }

        void sendTransaction(long firstIndex, int count) {
            boolean isAborted =
                    new SplittableRandom(settings.workload.seed() + firstIndex).nextDouble() < settings.abortShare;
            for (int attemptCount = 1; ; attemptCount++) {
                RecordMetadata record = null;
                try {
                    record = writeTransaction(firstIndex, count);
                    if (isAborted) {
                        producer.abortTransaction();
                    } else {
                        producer.commitTransaction();
                    }
                    break;
                } catch (KafkaException e) {
                    if (attemptCount == MAX_TRANSACTION_ATTEMPT_COUNT) {
                        throw e;
                    }
                }
                // The initialization ends the transaction of the former producer.
                producer.close(Duration.ZERO);
                producer = createProducer(transactionalId);
                initializeProducer();
                if (record != null && (isAborted || isCommitted(record))) {
                    break;
                }
            }
            acknowledgedCount.add(count);
            abortedCount.add(isAborted ? count : 0);
        }

        /** Begins a transaction, and returns one of its records once Kafka has acknowledged all of them. */
        private RecordMetadata writeTransaction(long firstIndex, int count) {
            AtomicReference<@Nullable RecordMetadata> record = new AtomicReference<>();
            AtomicReference<@Nullable Exception> sendFailure = new AtomicReference<>();
            producer.beginTransaction();
            sendEvents(producer, firstIndex, count, (metadata, error) -> {
                record.set(metadata);
                sendFailure.compareAndSet(null, error);
            });
            producer.flush();
            Exception error = sendFailure.get();
            if (error != null) {
                throw new KafkaException(error.getMessage(), error);
            }
            return Objects.requireNonNull(record.get());
        }

        @Override
        public void close() {
            producer.close();
        }
    }

    /** Waits for the marker of the transaction that has written {@code record}. */
    private boolean isCommitted(RecordMetadata record) {
        Map<String, Object> properties = FailoverSettings.addDefaults(settings.clientProperties);
        properties.put("isolation.level", "read_committed");
        properties.put("auto.offset.reset", "none");
        TopicPartition partition = new TopicPartition(record.topic(), record.partition());
        AtomicBoolean isVisible = new AtomicBoolean();
        try (var consumer = new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            consumer.assign(List.of(partition));
            consumer.seek(partition, record.offset());
            ClusterAdmin.waitUntil("the transaction marker after " + record, () -> {
                for (var fetched : consumer.poll(Duration.ofMillis(100))) {
                    isVisible.compareAndSet(false, fetched.offset() == record.offset());
                }
                return consumer.position(partition) > record.offset();
            });
        }
        return isVisible.get();
    }

    private void recordAcknowledgement(RecordMetadata metadata, @Nullable Exception error) {
        if (error == null) {
            acknowledgedCount.increment();
        } else {
            failure.compareAndSet(null, error);
        }
    }

    private void sendEvents(Producer<byte[], byte[]> producer, long firstIndex, int count, Callback callback) {
        for (long index = firstIndex; index < firstIndex + count; index++) {
            PaymentSource.Event event = source.createEvent(index);
            long timestampMs = settings.eventTime.applyAsLong(index);
            var unused = producer.send(
                    new ProducerRecord<>(settings.topic, null, timestampMs, event.key(), event.value()), callback);
        }
    }

    private Producer<byte[], byte[]> createProducer(String transactionalId) {
        boolean isRateLimited = Double.isFinite(settings.eventsPerSecond);
        Map<String, Object> properties = new HashMap<>();
        properties.put("linger.ms", isRateLimited ? 5 : 50);
        // A request has one batch per partition, so small batches would limit a single merchant's rate.
        properties.put("batch.size", isRateLimited && settings.workload.merchantCount() > 1 ? 16 << 10 : 128 << 10);
        // Each partition holds a whole batch, so thousands of partitions need far more than the default.
        properties.put(
                "buffer.memory", Math.max(64L << 20, Runtime.getRuntime().maxMemory() / 4 / settings.threadCount));
        properties.put("max.request.size", 8 << 20);
        properties.put("retry.backoff.ms", 10);
        properties.put("retry.backoff.max.ms", 100);
        properties.put("delivery.timeout.ms", 300_000);
        if (settings.transactionSize > 0) {
            properties.put("transactional.id", transactionalId);
        }
        properties.putAll(FailoverSettings.addDefaults(settings.clientProperties));
        return new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
    }
}
