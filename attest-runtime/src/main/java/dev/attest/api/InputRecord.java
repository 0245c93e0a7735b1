package dev.attest.api;

import java.util.Objects;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Headers;
import org.jspecify.annotations.Nullable;

/** One committed input record. A null key or value in Kafka is null here, and is not passed to the Serde. */
public final class InputRecord<K, V> {
    private final ConsumerRecord<byte[], byte[]> source;
    private final @Nullable K key;
    private final @Nullable V value;

    /** Pairs a Kafka record with its deserialized key and value. */
    public InputRecord(ConsumerRecord<byte[], byte[]> source, @Nullable K key, @Nullable V value) {
        this.source = source;
        this.key = key;
        this.value = value;
    }

    public @Nullable K getKey() {
        return key;
    }

    public @Nullable V getValue() {
        return value;
    }

    /**
     * Returns the key.
     *
     * @throws NullPointerException if it is null, which makes this a bad record
     */
    public K requireKey() {
        return Objects.requireNonNull(key, "the record's key is null");
    }

    /**
     * Returns the value.
     *
     * @throws NullPointerException if it is null, which makes this a bad record
     */
    public V requireValue() {
        return Objects.requireNonNull(value, "the record's value is null");
    }

    public long getTimestampMs() {
        return source.timestamp();
    }

    public Headers getHeaders() {
        return source.headers();
    }

    public String getTopic() {
        return source.topic();
    }

    public int getPartition() {
        return source.partition();
    }

    public long getOffset() {
        return source.offset();
    }
}
