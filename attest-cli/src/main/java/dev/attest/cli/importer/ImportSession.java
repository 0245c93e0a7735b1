package dev.attest.cli.importer;

import dev.attest.execution.HandoverState;
import dev.attest.payments.ImportBatch;
import dev.attest.payments.ImportMarker;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Writes batches to the import topic between an opening and a closing {@link ImportMarker}. No row is sent until every
 * task has committed the opening one, so no payment can overtake a row (journal/import.md). Thread-safe.
 */
final class ImportSession implements AutoCloseable {
    private final Producer<byte[], byte[]> producer;
    private final String topic;
    private final ImportProgress progress;
    private final AtomicReference<Exception> failure = new AtomicReference<>();

    ImportSession(Producer<byte[], byte[]> producer, String topic, ImportProgress progress) {
        this.producer = producer;
        this.topic = topic;
        this.progress = progress;
    }

    int getPartitionCount() {
        return progress.getPartitionCount();
    }

    /**
     * Returns once the workers have committed all batches that {@code sender} has passed to {@link #sendBatch}.
     *
     * @return for each partition, the offset after the opening marker
     */
    long[] runImport(long importId, Jobs.Job sender) throws IOException, InterruptedException {
        broadcastMarker(ImportMarker.createOpening(importId, System.currentTimeMillis()));
        long[] startOffsets = IntStream.range(0, getPartitionCount())
                .mapToLong(progress::getEndOffset)
                .toArray();
        try {
            progress.waitUntilApplied("This run has sent no rows");
            sender.run();
        } finally {
            // Both throw after a failed write, whose batch could still arrive behind the marker.
            flushBatches();
            broadcastMarker(ImportMarker.createClosing(importId));
        }
        progress.waitUntilApplied("All rows are in topic " + topic);
        return startOffsets;
    }

    /** Sends the closing marker of another run. */
    void closeImport(long importId) {
        broadcastMarker(ImportMarker.createClosing(importId));
    }

    /** Returns once every task has committed its {@link ImportLedger} again. The marker closes no import. */
    void requestLedgers() {
        broadcastMarker(ImportMarker.createClosing(0));
        waitForAllTasks();
    }

    /** Needs feature level 3. The properties are spread over the tasks, which keeps each ledger small. */
    void sendProperties(Map<String, String> properties) {
        properties.forEach((name, value) -> {
            ImportBatch batch = new ImportBatch();
            batch.addProperty(name, value);
            sendRecord(Math.floorMod(name.hashCode(), getPartitionCount()), null, batch);
        });
    }

    void sendBatch(int partition, ImportBatch batch) {
        Jobs.checkCancelled();
        progress.waitForCapacity(partition);
        sendRecord(partition, null, batch);
    }

    /** Also advances the task's stream time to {@code streamTimeMs}. */
    void sendHandover(int partition, HandoverState state, long streamTimeMs) {
        ImportBatch batch = new ImportBatch();
        batch.addHandover(state.startOffset(), state.endOffset(), state.isFinal(), streamTimeMs);
        sendRecord(partition, null, batch);
    }

    /** Returns once every task has made a commit that covers all batches so far. */
    void waitForAllTasks() {
        for (int partition = 0; partition < getPartitionCount(); partition++) {
            if (progress.getEndOffset(partition) == 0) {
                sendRecord(partition, null, new ImportBatch());
            }
        }
        flushBatches();
        progress.waitUntilApplied("The request is in topic " + topic);
    }

    boolean isAppliedBy(int partition, InputProgress commit) {
        InputPosition position = commit.positions().get(topic);
        return position != null && position.offset() >= progress.getEndOffset(partition);
    }

    /** Returns once Kafka has confirmed every batch so far. */
    void flushBatches() {
        throwFailure();
        producer.flush();
        throwFailure();
    }

    @Override
    public void close() {
        producer.close(Duration.ZERO);
    }

    private void broadcastMarker(ImportMarker marker) {
        for (int partition = 0; partition < getPartitionCount(); partition++) {
            sendRecord(partition, marker.encodeKey(), new ImportBatch());
        }
        flushBatches();
    }

    private void sendRecord(int partition, byte @Nullable [] key, ImportBatch batch) {
        throwFailure();
        var unused = producer.send(
                new ProducerRecord<>(topic, partition, batch.getTimestampMs(), key, batch.toByteArray()),
                (metadata, error) -> {
                    if (error == null) {
                        progress.recordWrite(partition, metadata.offset());
                    } else {
                        failure.compareAndSet(null, error);
                    }
                });
    }

    private void throwFailure() {
        Exception error = failure.get();
        if (error instanceof TimeoutException) {
            throw new KafkaException(
                    "Kafka has stopped confirming writes to topic " + topic
                            + ". Check the brokers, then run this command again. The client reported: "
                            + error.getMessage(),
                    error);
        }
        if (error != null) {
            throw new KafkaException("Cannot write to topic " + topic + ": " + error.getMessage(), error);
        }
    }
}
