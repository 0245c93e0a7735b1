package dev.attest.migration;

import dev.attest.payments.ImportBatch;
import dev.attest.payments.ImportMarker;
import dev.attest.payments.Payments;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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
public final class ImportSession implements AutoCloseable {
    /** How long the workers may make no progress. */
    public static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(2);

    private static final int MAX_PROPERTY_BATCH_BYTES = 255 << 10;

    private final Producer<byte[], byte[]> producer;
    private final String topic;
    private final ImportProgress progress;
    private final UnconfirmedWrites writes;
    private final AtomicReference<Exception> failure = new AtomicReference<>();

    ImportSession(Producer<byte[], byte[]> producer, String topic, ImportProgress progress) {
        this.producer = producer;
        this.topic = topic;
        this.progress = progress;
        writes = new UnconfirmedWrites(
                progress.getPartitionCount(), computeKafkaTimeout(progress.getTimeout()), progress.getClock());
    }

    /** Returns how long Kafka may make no progress, given the {@code timeout} of the workers. An election must fit in it. */
    public static Duration computeKafkaTimeout(Duration timeout) {
        return Collections.max(List.of(timeout, DEFAULT_TIMEOUT));
    }

    /** @param timeout how long the workers may make no progress */
    public static ImportSession openSession(
            Cluster cluster, String applicationId, Duration timeout, PrintWriter output) {
        TopicView topic = requireImportTopic(cluster, applicationId);
        return new ImportSession(
                cluster.openProducer(topic),
                topic.name(),
                new ImportProgress(
                        topic.partitionCount(),
                        () -> ImportProgress.fetchPositions(topic, applicationId),
                        timeout,
                        cluster.getClock(),
                        cluster::sleepMs,
                        output));
    }

    public static TopicView requireImportTopic(Cluster cluster, String applicationId) {
        return TopicView.requireTopic(
                cluster,
                Payments.IMPORTS.resolveName(applicationId),
                "check --application-id, and start a worker of the application first");
    }

    int getPartitionCount() {
        return progress.getPartitionCount();
    }

    /** Returns, for each partition, the offset after this session's last confirmed record. */
    long[] getEndOffsets() {
        return IntStream.range(0, getPartitionCount())
                .mapToLong(progress::getEndOffset)
                .toArray();
    }

    /** Returns once the workers have committed all batches that {@code sender} has passed to {@link #sendBatch}. */
    public void runImport(long importId, Jobs.Job sender) throws IOException, InterruptedException {
        runImport(importId, Map.of(), sender);
    }

    /** Like {@link #runImport(long, Jobs.Job)}. The ledgers have {@code properties} whenever the import is open. */
    void runImport(long importId, Map<String, String> properties, Jobs.Job sender)
            throws IOException, InterruptedException {
        sendProperties(properties);
        broadcastMarker(ImportMarker.createOpening(importId, progress.getClock().getEpochMs()));
        try {
            progress.waitUntilApplied("This run has sent no rows");
            sender.run();
        } finally {
            // Both throw after a failed write, whose batch could still arrive behind the marker.
            flushBatches();
            broadcastMarker(ImportMarker.createClosing(importId));
            sendProperties(ImportReceipts.clearProperties(properties.keySet()));
        }
        progress.waitUntilApplied("All rows are in topic " + topic);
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

    /** Returns once Kafka has confirmed {@code properties}. They are spread over the tasks, which rewrite their ledgers once for each batch. */
    void sendProperties(Map<String, String> properties) {
        Map<Integer, ImportBatch> batches = new TreeMap<>();
        properties.forEach((name, value) -> {
            int partition = Math.floorMod(name.hashCode(), getPartitionCount());
            ImportBatch batch = batches.computeIfAbsent(partition, absent -> new ImportBatch());
            batch.addProperty(name, value);
            if (batch.getSizeBytes() >= MAX_PROPERTY_BATCH_BYTES) {
                sendRequest(partition, batch);
                batches.remove(partition);
            }
        });
        batches.forEach(this::sendRequest);
        flushBatches();
    }

    void sendBatch(int partition, ImportBatch batch) {
        Jobs.checkCancelled();
        progress.waitForCapacity(partition);
        sendRecord(partition, null, batch);
    }

    /** Unlike {@link #sendBatch}, does not wait for the task. */
    void sendRequest(int partition, ImportBatch batch) {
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
        try {
            writes.waitForAnswers();
        } catch (TimeoutException e) {
            failure.compareAndSet(null, e);
        }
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
        try {
            writes.recordSend(partition);
        } catch (TimeoutException e) {
            failure.compareAndSet(null, e);
            throwFailure();
        }
        boolean isQueued = false;
        try {
            var unused = producer.send(
                    new ProducerRecord<>(topic, partition, batch.getTimestampMs(), key, batch.toByteArray()),
                    (metadata, error) -> {
                        if (error == null) {
                            progress.recordWrite(partition, metadata.offset());
                        } else {
                            failure.compareAndSet(null, error);
                        }
                        writes.recordAnswer(partition);
                    });
            isQueued = true;
        } finally {
            if (!isQueued) {
                writes.cancelSend(partition);
            }
        }
    }

    private void throwFailure() {
        Exception error = failure.get();
        if (error instanceof TimeoutException) {
            throw new KafkaException(
                    "Kafka has stopped confirming writes to topic " + topic
                            + ". Check the brokers, then run this command again. Cause: "
                            + error.getMessage(),
                    error);
        }
        if (error != null) {
            throw new KafkaException("Cannot write to topic " + topic + ": " + error.getMessage(), error);
        }
    }
}
