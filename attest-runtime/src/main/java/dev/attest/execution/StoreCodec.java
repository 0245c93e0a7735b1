package dev.attest.execution;

import org.apache.kafka.common.serialization.Deserializer;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serializer;

/** A Serde bound to one store. Every access by key starts with {@link #encode}, which therefore checks the scope. */
final class StoreCodec<T> {
    private final String topic;
    private final String node;
    private final AccessScope access;
    private final Serializer<T> serializer;
    private final Deserializer<T> deserializer;

    StoreCodec(String topic, String node, Serde<T> serde, AccessScope access) {
        this.node = node;
        this.access = access;
        this.topic = topic;
        serializer = serde.serializer();
        deserializer = serde.deserializer();
    }

    void beginUse() {
        access.beginUse(node);
    }

    byte[] encode(T object) {
        beginUse();
        byte[] bytes = serializer.serialize(topic, object);
        if (bytes == null) {
            throw new NullPointerException("a key, member or value of store " + topic + " is null after serialization");
        }
        // The serializer can reuse its array, or return one that the caller still changes.
        byte[] copy = bytes.clone();
        access.getRevocation().throwIfRevoked();
        return copy;
    }

    /** Decodes {@code bytes}, which the result can share: the caller must not pass an array that the store holds. */
    T decode(byte[] bytes) {
        T object = deserializer.deserialize(topic, bytes);
        access.getRevocation().throwIfRevoked();
        return object;
    }
}
