package dev.attest.log.kafka;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** One transactional ID, initialised once. It never aborts: after any failure the caller closes it. */
final class TransactionalProducer implements AutoCloseable {
    private final Producer<byte[], byte[]> producer;
    private final AtomicReference<@Nullable Exception> sendError = new AtomicReference<>();
    private final Callback recordError = (metadata, error) -> {
        if (error != null) {
            sendError.compareAndSet(null, error);
        }
    };

    TransactionalProducer(Map<String, Object> settings) {
        producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
    }

    /** Also loads the metadata of {@code topics}, so that the first commit does not wait for it. */
    void initialise(List<String> topics) {
        producer.initTransactions();
        topics.forEach(producer::partitionsFor);
    }

    /** Blocks until the transaction is committed, and returns the offsets of {@code changelogRecords}. */
    @SuppressWarnings("FutureReturnValueIgnored") // recordError receives the result.
    long[] commit(List<ProducerRecord<byte[], byte[]>> outputs, List<ProducerRecord<byte[], byte[]>> changelogRecords)
            throws ExecutionException, InterruptedException {
        producer.beginTransaction();
        for (ProducerRecord<byte[], byte[]> output : outputs) {
            producer.send(output, recordError);
        }
        List<Future<RecordMetadata>> results = new ArrayList<>(changelogRecords.size());
        for (ProducerRecord<byte[], byte[]> record : changelogRecords) {
            results.add(producer.send(record, recordError));
        }
        producer.flush();
        Exception error = sendError.get();
        if (error != null) {
            throw new ExecutionException(error);
        }
        long[] offsets = new long[results.size()];
        for (int i = 0; i < offsets.length; i++) {
            offsets[i] = results.get(i).get().offset();
            if (offsets[i] < 0) {
                throw new KafkaException("the broker acknowledged a changelog record without its offset");
            }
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

    @Override
    public void close() {
        producer.close(Duration.ZERO);
    }
}
