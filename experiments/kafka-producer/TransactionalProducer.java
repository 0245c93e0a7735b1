package dev.attest.log.kafka;

import dev.attest.log.kafka.marker.MarkerGuard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** One transactional ID, initialized once. It never aborts: after any failure the caller closes it. */
final class TransactionalProducer implements AutoCloseable {
    private final Producer<byte[], byte[]> producer;
    private final AtomicReference<@Nullable Exception> sendError = new AtomicReference<>();
    private final Supplier<@Nullable MarkerGuard> guardSource;

    /** With a guard: the last offset of the latest transaction in each partition. */
    private final Map<TopicPartition, Long> writtenOffsets = new ConcurrentHashMap<>();

    private long transactionCount;

    /** {@code guardSource} returns null while no broker skips markers. */
    TransactionalProducer(Map<String, Object> settings, Supplier<@Nullable MarkerGuard> guardSource) {
        this.guardSource = guardSource;
        producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
    }

    /** Also loads the metadata of {@code topics}, so that the first commit does not wait for it. */
    void initialize(List<String> topics) {
        producer.initTransactions();
        topics.forEach(producer::partitionsFor);
    }

    /** Blocks until the transaction is committed, and returns the offsets of {@code changelogRecords}. */
    @SuppressWarnings("FutureReturnValueIgnored") // The callback receives the result.
    long[] commit(
            Iterable<ProducerRecord<byte[], byte[]>> outputs, List<ProducerRecord<byte[], byte[]>> changelogRecords)
            throws ExecutionException, InterruptedException {
        MarkerGuard guard = guardSource.get();
        transactionCount++;
        if (guard != null) {
            guard.waitForMarkers(writtenOffsets);
            writtenOffsets.clear();
            if (transactionCount > MarkerGuard.MAX_TRANSACTIONS_PER_SESSION) {
                throw new KafkaException("the session has used up its producer epochs, which is routine");
            }
        }
        Callback callback = (metadata, error) -> {
            if (error != null) {
                sendError.compareAndSet(null, error);
            } else if (guard != null) {
                writtenOffsets.put(new TopicPartition(metadata.topic(), metadata.partition()), requireOffset(metadata));
            }
        };
        producer.beginTransaction();
        for (ProducerRecord<byte[], byte[]> output : outputs) {
            producer.send(output, callback);
        }
        List<Future<RecordMetadata>> results = new ArrayList<>(changelogRecords.size());
        for (ProducerRecord<byte[], byte[]> record : changelogRecords) {
            results.add(producer.send(record, callback));
        }
        producer.flush();
        long[] offsets = new long[results.size()];
        for (int i = 0; i < offsets.length; i++) {
            offsets[i] = requireOffset(results.get(i).get());
        }
        Exception error = sendError.get();
        if (error != null) {
            throw new ExecutionException(error);
        }
        while (true) {
            try {
                producer.commitTransaction();
                return offsets;
            } catch (TimeoutException e) {
                // The producer keeps the request, and the next call waits for it again.
                LoggerFactory.getLogger(TransactionalProducer.class).warn("Retrying a commit: {}", e.getMessage());
            }
        }
    }

    private long requireOffset(RecordMetadata metadata) {
        if (!metadata.hasOffset()) {
            sendError.compareAndSet(
                    null, new KafkaException("the broker acknowledged " + metadata + " without an offset"));
        }
        return metadata.offset();
    }

    @Override
    public void close() {
        producer.close(Duration.ZERO);
    }
}
