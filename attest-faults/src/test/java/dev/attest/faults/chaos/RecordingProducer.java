package dev.attest.faults.chaos;

import dev.attest.faults.chaos.ClientHistory.Outcome;
import dev.attest.faults.chaos.ClientHistory.Send;
import dev.attest.harness.load.PaymentSource;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Sends payments with Kafka's own producer, and records what it was told about each. One thread calls it. */
final class RecordingProducer implements AutoCloseable {
    private static final AtomicLong NEXT_SEND_ID = new AtomicLong();
    private static final int TIMEOUT_MS = 180_000;
    private static final double ABORT_SHARE = 0.2;

    private final Map<String, Object> properties = new HashMap<>();
    private final String topic;
    private final PaymentSource source;
    private final RandomGenerator abortRandom;
    private final List<Send> sends = new ArrayList<>();
    private KafkaProducer<byte[], byte[]> producer;

    /** Unless {@code abortRandom} is null, each batch is a transaction, and some are aborted after their records. */
    RecordingProducer(String bootstrapServers, String topic, PaymentSource source, RandomGenerator abortRandom) {
        this.topic = topic;
        this.source = source;
        this.abortRandom = abortRandom;
        properties.putAll(Map.of(
                "bootstrap.servers", bootstrapServers,
                "request.timeout.ms", 2_000,
                "socket.connection.setup.timeout.ms", 1_000,
                "retry.backoff.ms", 10,
                "retry.backoff.max.ms", 100,
                "reconnect.backoff.max.ms", 100,
                "delivery.timeout.ms", TIMEOUT_MS,
                "max.block.ms", TIMEOUT_MS));
        if (abortRandom != null) {
            properties.putAll(Map.of("transactional.id", "history-" + topic, "transaction.timeout.ms", TIMEOUT_MS));
        }
        openProducer();
    }

    List<Send> getSends() {
        return sends;
    }

    /** Sends the source's events from {@code firstIndex}, and waits for their outcome. */
    void sendBatch(long firstIndex, int eventCount) throws InterruptedException {
        long firstId = NEXT_SEND_ID.getAndAdd(eventCount);
        List<RecordMetadata> acknowledgements = new ArrayList<>();
        Outcome outcome = Outcome.COMMITTED;
        try {
            if (abortRandom != null) {
                producer.beginTransaction();
            }
            List<Future<RecordMetadata>> futures = new ArrayList<>();
            for (int index = 0; index < eventCount; index++) {
                futures.add(producer.send(createRecord(firstIndex + index, firstId + index)));
            }
            for (Future<RecordMetadata> future : futures) {
                acknowledgements.add(future.get());
            }
            if (abortRandom != null && abortRandom.nextDouble() < ABORT_SHARE) {
                producer.abortTransaction();
                outcome = Outcome.ABORTED;
            } else if (abortRandom != null) {
                producer.commitTransaction();
            }
        } catch (ExecutionException | KafkaException e) {
            System.out.println("The outcome of " + eventCount + " sends is unknown: " + e);
            outcome = Outcome.UNKNOWN;
            close();
            openProducer();
        }
        for (int index = 0; index < eventCount; index++) {
            RecordMetadata position = index < acknowledgements.size() ? acknowledgements.get(index) : null;
            sends.add(
                    position == null
                            ? new Send(firstId + index, -1, -1, outcome)
                            : new Send(firstId + index, position.partition(), position.offset(), outcome));
        }
    }

    @Override
    public void close() {
        producer.close(Duration.ZERO);
    }

    private void openProducer() {
        producer = new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
        if (abortRandom != null) {
            producer.initTransactions();
        }
    }

    private ProducerRecord<byte[], byte[]> createRecord(long eventIndex, long sendId) {
        PaymentSource.Event event = source.createEvent(eventIndex);
        ProducerRecord<byte[], byte[]> record = new ProducerRecord<>(topic, event.key(), event.value());
        record.headers()
                .add(
                        ClientHistory.SEND_ID_HEADER,
                        ByteBuffer.allocate(Long.BYTES).putLong(sendId).array());
        return record;
    }
}
