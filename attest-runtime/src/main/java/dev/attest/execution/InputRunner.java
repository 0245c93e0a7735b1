package dev.attest.execution;

import dev.attest.api.Application;
import dev.attest.api.InputMode;
import dev.attest.api.InputRecord;
import dev.attest.api.Processor;
import dev.attest.api.SliceDeserializer;
import dev.attest.log.FetchedRecords;
import dev.attest.program.ProcessingException;
import java.util.ArrayDeque;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.Deserializer;
import org.jspecify.annotations.Nullable;

/** Passes one input's records to its processor. A group of records is deserialized and prefetched ahead of that. */
final class InputRunner<K, V> {
    private static final int MAX_GROUP_RECORDS = 512;
    private static final int MAX_GROUP_BYTES = 128 * 1024;

    private final Application.InputBinding<K, V> binding;
    private final String topic;
    private final InputQueue queue;
    private final TaskScope scope;
    private final @Nullable DeadLetters deadLetters;
    /** For each of the queue's first records, its {@link InputRecord} or the {@link Throwable} that makes it bad. */
    private final ArrayDeque<Object> prepared = new ArrayDeque<>();

    private @Nullable Processor<K, V> processor;
    private boolean isPriorityDeclined;

    /** Starts small: in a new JVM, a full group of every task would delay the first results by 0.3 s. */
    private int maxGroupRecords = 16;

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
        }
        Object outcome = prepared.removeFirst();
        Throwable failure =
                outcome instanceof InputRecord<?, ?> record ? callProcessor(current, record) : (Throwable) outcome;
        if (failure != null) {
            rejectRecord(queue.getRecords().get(queue.getFirstIndex()), failure);
        }
        scope.getTransaction().commit();
        queue.removeFirst();
        isPriorityDeclined = false;
    }

    /** Returns the result of {@link Processor#hasPriority}. */
    boolean hasPriority() {
        if (!isPriorityDeclined) {
            Processor<K, V> current = getProcessor();
            isPriorityDeclined = !scope.callReadOnly(current::hasPriority, () -> "hasPriority() of topic " + topic);
        }
        return !isPriorityDeclined;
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
        FetchedRecords records = queue.getRecords();
        int endIndex = Math.min(records.size(), queue.getFirstIndex() + maxGroupRecords);
        maxGroupRecords = Math.min(MAX_GROUP_RECORDS, 2 * maxGroupRecords);
        long groupBytes = 0;
        for (int index = queue.getFirstIndex(); index < endIndex && groupBytes < MAX_GROUP_BYTES; index++) {
            groupBytes += records.getValueLength(index);
            try {
                InputRecord<K, V> record = deserializeRecord(records, index, keys, values);
                current.prefetch(record);
                prepared.addLast(record);
            } catch (Throwable cause) {
                scope.getTransaction().abort(cause);
                prepared.addLast(cause);
            }
        }
    }

    private InputRecord<K, V> deserializeRecord(
            FetchedRecords records, int index, Deserializer<K> keys, Deserializer<V> values) {
        Headers headers = records.readHeaders(index);
        byte[] key = records.copyKey(index);
        return new InputRecord<>(
                topic,
                scope.getPartition(),
                records.getOffset(index),
                records.getTimestamp(index),
                headers,
                key == null ? null : keys.deserialize(topic, headers, key),
                deserializeValue(records, index, headers, values));
    }

    private @Nullable V deserializeValue(FetchedRecords records, int index, Headers headers, Deserializer<V> values) {
        int length = records.getValueLength(index);
        if (length == FetchedRecords.NULL_LENGTH) {
            return null;
        }
        int start = records.getValueStart(index);
        return values instanceof SliceDeserializer<V> slices
                ? slices.deserializeSlice(records.getArray(), start, start + length)
                : values.deserialize(topic, headers, records.copyValue(index));
    }

    @SuppressWarnings("unchecked") // prepareGroup() adds no other InputRecord.
    private @Nullable Throwable callProcessor(Processor<K, V> current, InputRecord<?, ?> record) {
        scope.getOutputs().setDefaults(record.getTimestampMs(), record.getHeaders());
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
