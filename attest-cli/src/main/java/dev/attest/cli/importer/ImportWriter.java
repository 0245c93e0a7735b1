package dev.attest.cli.importer;

import dev.attest.payments.ImportBatch;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/** Collects rows in one batch per partition, and sends the batches to the import topic. */
final class ImportWriter implements RowDecoder.Router {
    private static final int MAX_BATCH_BYTES = 256 << 10;
    private static final int MIN_BATCH_BYTES = 4 << 10;
    /** With thousands of partitions, small batches make the request rate the limit of an import. */
    private static final long BUFFER_BYTES = Runtime.getRuntime().maxMemory() / 8;

    private final Producer<byte[], byte[]> producer;
    private final String topic;
    private final Partitioner partitioner;
    private final @Nullable String partitionerMismatch;
    private final @Nullable ImportBatch[] batches;
    private final int batchBytes;
    private final AtomicReference<Exception> failure = new AtomicReference<>();

    /** @param partitionerMismatch why rows without a partition field must be refused, or null */
    ImportWriter(
            Producer<byte[], byte[]> producer,
            String topic,
            int partitionCount,
            Partitioner partitioner,
            @Nullable String partitionerMismatch) {
        this.producer = producer;
        this.topic = topic;
        this.partitioner = partitioner;
        this.partitionerMismatch = partitionerMismatch;
        batches = new ImportBatch[partitionCount];
        batchBytes = (int) Math.max(MIN_BATCH_BYTES, Math.min(MAX_BATCH_BYTES, BUFFER_BYTES / partitionCount));
    }

    @Override
    public ImportBatch selectBatch(byte[] merchant, @Nullable Long partition) throws InvalidRowException {
        if (partition == null && partitionerMismatch != null) {
            throw new InvalidRowException(partitionerMismatch);
        }
        if (partition != null && partition >= batches.length) {
            throw new InvalidRowException(
                    Field.PARTITION + " is " + partition + "; expected 0 to " + (batches.length - 1));
        }
        int index = partition == null ? partitioner.selectPartition(merchant, batches.length) : partition.intValue();
        ImportBatch batch = batches[index];
        if (batch == null || batch.getSizeBytes() >= batchBytes) {
            sendBatch(index);
            batch = new ImportBatch();
            batches[index] = batch;
        }
        return batch;
    }

    /** Returns once Kafka has confirmed every row so far. */
    void flushBatches() {
        for (int index = 0; index < batches.length; index++) {
            sendBatch(index);
        }
        producer.flush();
        throwFailure();
    }

    private void sendBatch(int index) {
        throwFailure();
        ImportBatch batch = batches[index];
        batches[index] = null;
        if (batch != null) {
            var unused = producer.send(
                    new ProducerRecord<>(topic, index, batch.getTimestampMs(), null, batch.toByteArray()),
                    (metadata, error) -> failure.compareAndSet(null, error));
        }
    }

    private void throwFailure() {
        Exception error = failure.get();
        if (error != null) {
            throw new KafkaException("Cannot write to topic " + topic + ": " + error.getMessage(), error);
        }
    }
}
