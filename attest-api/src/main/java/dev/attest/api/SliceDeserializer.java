package dev.attest.api;

import org.apache.kafka.common.serialization.Deserializer;
import org.jspecify.annotations.Nullable;

/** A deserializer that reads an input's value in the fetched batch, which saves a copy of each record. */
@FunctionalInterface
public interface SliceDeserializer<T> extends Deserializer<T> {
    /** Deserializes the bytes from index {@code start} up to {@code end}. It must neither change nor keep {@code array}. */
    T deserializeSlice(byte[] array, int start, int end);

    /**
     * Returns whether no call changes the result of an earlier one. If not, a record that {@link Processor#prefetch}
     * has seen is deserialized again.
     */
    default boolean createsIndependentObjects() {
        return false;
    }

    @Override
    default @Nullable T deserialize(String topic, byte @Nullable [] data) {
        return data == null ? null : deserializeSlice(data, 0, data.length);
    }
}
