package dev.attest.execution;

import dev.attest.api.ByteSlice;
import java.util.function.BiConsumer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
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
    private final boolean isSlice;
    private final boolean hasKeys;

    StoreCodec(String topic, String node, Serde<T> serde, boolean hasKeys, AccessScope access) {
        this.hasKeys = hasKeys;
        this.node = node;
        this.access = access;
        this.topic = topic;
        serializer = serde.serializer();
        deserializer = serde.deserializer();
        isSlice = serde.equals(ByteSlice.SERDE);
    }

    void beginUse() {
        access.beginUse(node);
    }

    /** Like {@link #beginUse}, for bytes that need no serializer. */
    void beginUseOfSlice(ByteSlice bytes) {
        beginUse();
        BiConsumer<String, byte[]> listener = access.findKeyListener();
        if (listener != null && hasKeys) {
            listener.accept(node, bytes.toByteArray());
        }
    }

    byte[] encode(T object) {
        // The serializer can reuse its array, or return one that the caller still changes.
        return serialize(object).clone();
    }

    /** Like {@link #encode}, without the copy. The result is valid until user code runs again. */
    ByteSlice encodeSlice(T object) {
        if (isSlice && object != null) {
            beginUseOfSlice((ByteSlice) object);
            return (ByteSlice) object;
        }
        return ByteSlice.wrap(serialize(object));
    }

    /** Like {@link #encodeSlice}, for a result that must outlast the call of {@code next}'s serializer. */
    ByteSlice encodeSliceBefore(T object, StoreCodec<?> next) {
        return next.isSlice || next.serializer.getClass() == ByteArraySerializer.class
                ? encodeSlice(object)
                : ByteSlice.wrap(encode(object));
    }

    private byte[] serialize(T object) {
        beginUse();
        byte[] bytes = serializer.serialize(topic, object);
        access.getRevocation().throwIfRevoked();
        if (bytes == null) {
            throw new NullPointerException("a key, member or value of store " + topic + " is null after serialization");
        }
        BiConsumer<String, byte[]> listener = access.findKeyListener();
        if (listener != null && hasKeys) {
            listener.accept(node, bytes);
        }
        return bytes;
    }

    /** Decodes {@code bytes}, which the result can share: the caller must not pass an array that the store holds. */
    T decode(byte[] bytes) {
        T object = deserializer.deserialize(topic, bytes);
        access.getRevocation().throwIfRevoked();
        return object;
    }
}
