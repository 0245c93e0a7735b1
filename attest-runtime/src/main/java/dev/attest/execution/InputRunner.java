package dev.attest.execution;

import dev.attest.api.Application;
import dev.attest.api.InputMode;
import dev.attest.api.InputRecord;
import dev.attest.api.Processor;
import dev.attest.log.PackedRecords;
import dev.attest.program.ProcessingException;
import java.util.ArrayDeque;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.serialization.Deserializer;
import org.jspecify.annotations.Nullable;

/** Passes one input's records to its processor. A group of records is deserialized and prefetched ahead of that. */
final class InputRunner<K, V> {
    private static final int MAX_GROUP_RECORDS = 512;
    private static final int MAX_GROUP_BYTES = 128 * 1024;
    private static final int RELOAD_RECORDS = 32;

    private final Application.InputBinding<K, V> binding;
    private final String topic;
    private final InputQueue queue;
    private final TaskScope scope;
    private final @Nullable DeadLetters deadLetters;
    /** For each of the queue's first records, its {@link InputRecord} or the {@link Throwable} that makes it bad. */
    private final ArrayDeque<Object> prepared = new ArrayDeque<>();

    private @Nullable Processor<K, V> processor;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing loads that only fill the cache.
    private long loadedSum;

    InputRunner(
            Application.InputBinding<K, V> binding,
            String topic,
            InputQueue queue,
            TaskScope scope,
            @Nullable DeadLetters deadLetters) {
        this.binding = binding;
        this.topic = topic;
        this.queue = queue;
        this.scope = scope;
        this.deadLetters = deadLetters;
    }

    String getTopic() {
        return topic;
    }

    InputMode getMode() {
        return binding.mode();
    }

    InputQueue getQueue() {
        return queue;
    }

    /**
     * Processes and removes the first record of the queue.
     *
     * @throws ProcessingException if the record is bad and cannot be dead-lettered; it then has no effect
     */
    void processFirst() {
        Processor<K, V> current = getProcessor();
        if (prepared.isEmpty()) {
            prepareGroup(current);
        } else if (prepared.size() % RELOAD_RECORDS == 0) {
            reloadRecords();
        }
        ConsumerRecord<byte[], byte[]> source = queue.peek(0);
        Object outcome = prepared.removeFirst();
        Throwable failure = outcome instanceof Throwable cause ? cause : callProcessor(current, source, outcome);
        if (failure != null) {
            rejectRecord(source, failure);
        }
        scope.getTransaction().commit();
        queue.removeFirst();
    }

    private Processor<K, V> getProcessor() {
        if (processor == null) {
            processor = scope.callFactory(binding.factory(), "processor of topic " + topic);
        }
        return processor;
    }

    private void prepareGroup(Processor<K, V> current) {
        Deserializer<K> keys = binding.topic().keySerde().deserializer();
        Deserializer<V> values = binding.topic().valueSerde().deserializer();
        int recordCount = loadGroup();
        for (int index = 0; index < recordCount; index++) {
            ConsumerRecord<byte[], byte[]> source = queue.peek(index);
            try {
                InputRecord<K, V> record = InputRecord.deserialize(source, keys, values);
                current.prefetch(record);
                prepared.addLast(record);
            } catch (Throwable cause) {
                scope.getTransaction().abort(cause);
                prepared.addLast(cause);
            }
        }
    }

    /**
     * Returns the size of the next group, and loads its records into the CPU cache. Another thread decoded them, and in
     * a loop this short the cache misses of many records overlap.
     */
    private int loadGroup() {
        int maxCount = Math.min(queue.size(), MAX_GROUP_RECORDS);
        int recordCount = 0;
        long groupBytes = 0;
        long sum = 0;
        while (recordCount < maxCount && groupBytes < MAX_GROUP_BYTES) {
            ConsumerRecord<byte[], byte[]> source = queue.peek(recordCount++);
            byte[] value = source.value();
            groupBytes += PackedRecords.getLength(value);
            sum += loadRecord(source);
            sum += value == null || value.length == 0 ? 0 : value[value.length / 2] + value[value.length - 1];
        }
        loadedSum = sum;
        return recordCount;
    }

    /** The stores' lookups for a whole group evict its records from the CPU cache again. */
    private void reloadRecords() {
        long sum = 0;
        for (int index = 0; index < RELOAD_RECORDS; index++) {
            sum += loadRecord(queue.peek(index));
        }
        loadedSum = sum;
    }

    private static long loadRecord(ConsumerRecord<byte[], byte[]> source) {
        byte[] key = source.key();
        return (key == null || key.length == 0 ? 0 : key[key.length - 1])
                + PackedRecords.getLength(source.value())
                + source.timestamp()
                + source.headers().toArray().length;
    }

    @SuppressWarnings("unchecked") // prepareGroup() adds no other InputRecord.
    private @Nullable Throwable callProcessor(
            Processor<K, V> current, ConsumerRecord<byte[], byte[]> source, Object record) {
        scope.getOutputs().setDefaults(source.timestamp(), source.headers());
        scope.getTransaction().begin();
        try {
            current.process((InputRecord<K, V>) record);
            return null;
        } catch (Throwable cause) {
            scope.getTransaction().abort(cause);
            // The processor's fields can reflect the writes that were just discarded.
            processor = null;
            return cause;
        }
    }

    private void rejectRecord(ConsumerRecord<byte[], byte[]> source, Throwable cause) {
        Throwable haltCause = cause;
        if (deadLetters != null) {
            scope.getOutputs().setDefaults(source.timestamp(), source.headers());
            scope.getTransaction().begin();
            try {
                deadLetters.addRecord(source, cause);
                return;
            } catch (RecordTooLargeException | InvalidRecordException e) {
                scope.getTransaction().abort(e);
                e.addSuppressed(cause);
                haltCause = e;
            }
        }
        throw new ProcessingException(
                "processing failed for topic " + topic + ", partition " + source.partition() + ", offset "
                        + source.offset() + ": " + haltCause,
                haltCause);
    }
}
