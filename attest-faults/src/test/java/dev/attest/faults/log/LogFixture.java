package dev.attest.faults.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.log.Log;
import dev.attest.log.LogException;
import dev.attest.log.LogReader;
import dev.attest.log.Topics;
import dev.attest.log.TransactionWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/** A log under test, with one input, one output and {@link #PARTITION_COUNT} tasks, and the calls that tests share. */
abstract class LogFixture implements AutoCloseable {
    static final int PARTITION_COUNT = 4;
    static final long TIMEOUT_MS = 120_000;

    final Topics topics;

    LogFixture(String applicationId) {
        topics = new Topics(applicationId, List.of(applicationId + "-in"), List.of(applicationId + "-out"), List.of());
    }

    /** Opens another client of the same application, which the fixture closes. */
    abstract Log openLog();

    /** Fails if {@code condition} is not true within {@link #TIMEOUT_MS}. */
    abstract void waitUntil(BooleanSupplier condition);

    /** Writes {@code record} in a transaction of another application. The result aborts it. */
    abstract Runnable beginForeignTransaction(ProducerRecord<byte[], byte[]> record);

    @Override
    public abstract void close();

    TopicPartition getInput(int partition) {
        return new TopicPartition(topics.inputs().get(0), partition);
    }

    TopicPartition getOutput(int partition) {
        return new TopicPartition(topics.outputs().get(0), partition);
    }

    TopicPartition getChangelog(int partition) {
        return new TopicPartition(topics.getChangelog(), partition);
    }

    /** Rethrows the future's failure without a wrapper. */
    <T> T waitFor(CompletableFuture<T> future) {
        waitUntil(future::isDone);
        Throwable failure = future.handle((value, error) -> error).join();
        if (failure instanceof CompletionException wrapper) {
            throw (RuntimeException) wrapper.getCause();
        } else if (failure != null) {
            throw (RuntimeException) failure;
        }
        return future.join();
    }

    /** Repeats a failed append, as the runtime does: the first appends to a new topic can precede its leader. */
    long append(Log log, TopicPartition partition, String value) {
        for (int attempt = 0; ; attempt++) {
            try {
                return waitFor(log.append(partition, encode("key"), encode(value)));
            } catch (LogException e) {
                if (attempt == 100) {
                    throw e;
                }
            }
        }
    }

    /** Commits {@code value} to partition 0 of the output and of the changelog. */
    CompletableFuture<long[]> commit(TransactionWriter writer, String value) {
        return writer.commit(List.of(createRecord(getOutput(0), value)), List.of(createRecord(getChangelog(0), value)));
    }

    /** Returns the committed values of {@code partition} before a new barrier, without barriers. */
    List<String> readThroughBarrier(Log log, TopicPartition partition) {
        long barrierOffset = append(log, partition, "barrier");
        try (LogReader reader = log.openReader(LogReader.Purpose.CHANGELOG)) {
            CursorProbe probe = new CursorProbe(reader, partition, LogReader.EARLIEST);
            waitUntil(() -> probe.drain().offset() > barrierOffset);
            return probe.values.stream()
                    .filter(value -> !value.equals("barrier"))
                    .toList();
        }
    }

    static ProducerRecord<byte[], byte[]> createRecord(TopicPartition partition, String value) {
        return new ProducerRecord<>(partition.topic(), partition.partition(), encode("key"), encode(value));
    }

    static byte[] encode(String text) {
        return text.getBytes(UTF_8);
    }
}
