package dev.attest.api;

import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * Writes to one topic, in the transaction that commits the current input record. Each call copies what it is given, so
 * the caller can use its arrays again.
 */
public interface Output<K, V> {
    /**
     * Writes a record with the timestamp and the headers of the current input record.
     *
     * @throws RecordTooLargeException if the topic cannot hold the record; nothing is written
     * @throws InvalidRecordException if {@code key} is null and the topic is compacted
     */
    void emit(@Nullable K key, @Nullable V value);

    /**
     * Writes a record with the given timestamp and only the given headers.
     *
     * @throws RecordTooLargeException if the topic cannot hold the record; nothing is written
     * @throws InvalidRecordException if {@code key} is null and the topic is compacted, or {@code timestampMs} is further
     *     ahead than the topic accepts
     */
    void emit(@Nullable K key, @Nullable V value, long timestampMs, Iterable<Header> headers);
}
