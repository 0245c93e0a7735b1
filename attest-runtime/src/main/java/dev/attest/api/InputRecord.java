package dev.attest.api;

import java.util.Objects;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.Deserializer;
import org.jspecify.annotations.Nullable;

/** One committed record of a topic. A null key or value in Kafka is null here, and is not passed to the Serde. */
public final class InputRecord<K, V> {
    private final ConsumerRecord<byte[], byte[]> source;
    private final @Nullable K key;
    private final @Nullable V value;

    private InputRecord(ConsumerRecord<byte[], byte[]> source, @Nullable K key, @Nullable V value) {
        this.source = source;
        this.key = key;
        this.value = value;
    }

    /** Deserializes a Kafka record, and throws whatever the deserializers throw. */
    public static <K, V> InputRecord<K, V> deserialize(
            ConsumerRecord<byte[], byte[]> source, Deserializer<K> keys, Deserializer<V> values) {
        return new InputRecord<>(
                source,
                source.key() == null ? null : keys.deserialize(source.topic(), source.headers(), source.key()),
                source.value() == null ? null : values.deserialize(source.topic(), source.headers(), source.value()));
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
