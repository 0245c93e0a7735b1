package dev.attest.api;

import java.util.Objects;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.Deserializer;
import org.jspecify.annotations.Nullable;

/** One committed record of a topic. A null key or value in Kafka is null here, and is not passed to the Serde. */
public final class InputRecord<K, V> {
    private final String topic;
    private final int partition;
    private final long offset;
    private final long timestampMs;
    private final Headers headers;
    private final @Nullable K key;
    private final @Nullable V value;

    /** Creates a record from a key and a value that are already deserialized. */
    public InputRecord(
            String topic,
            int partition,
            long offset,
            long timestampMs,
            Headers headers,
            @Nullable K key,
            @Nullable V value) {
        this.topic = topic;
        this.partition = partition;
        this.offset = offset;
        this.timestampMs = timestampMs;
        this.headers = headers;
        this.key = key;
        this.value = value;
    }

    /** Deserializes a Kafka record, and throws whatever the deserializers throw. */
    public static <K, V> InputRecord<K, V> deserialize(
            ConsumerRecord<byte[], byte[]> source, Deserializer<K> keys, Deserializer<V> values) {
        return new InputRecord<>(
                source.topic(),
                source.partition(),
                source.offset(),
                source.timestamp(),
                source.headers(),
                source.key() == null ? null : keys.deserialize(source.topic(), source.headers(), source.key()),
                source.value() == null ? null : values.deserialize(source.topic(), source.headers(), source.value()));
    }

    /** Returns the key, or null if the record has none. */
    public @Nullable K getKey() {
        return key;
    }

    /** Returns the value, or null for a tombstone. */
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

    /** Returns the Kafka timestamp, which is the event time. */
    public long getTimestampMs() {
        return timestampMs;
    }

    /** Returns the headers. Changes to them reach the record's later outputs. */
    public Headers getHeaders() {
        return headers;
    }

    /** Returns the topic's name in Kafka. */
    public String getTopic() {
        return topic;
    }

    /** Returns the partition number. It is the task's, unless the topic has more partitions than there are tasks. */
    public int getPartition() {
        return partition;
    }

    /** Returns the offset in the partition. */
    public long getOffset() {
        return offset;
    }
}
