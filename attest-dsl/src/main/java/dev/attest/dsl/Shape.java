package dev.attest.dsl;

import dev.attest.api.Topic;
import org.apache.kafka.common.serialization.Serde;
import org.jspecify.annotations.Nullable;

/**
 * What the builder knows about the records of a stream.
 *
 * @param isPartitioned whether each key is in one task, and the timestamps advance that task's time
 * @param delayMs the longest stream time by which earlier windows and joins deliver a result after its timestamp
 */
record Shape<K, V>(@Nullable Serde<K> keySerde, @Nullable Serde<V> valueSerde, boolean isPartitioned, long delayMs) {
    static <K, V> Shape<K, V> of(Topic<K, V> topic) {
        return new Shape<>(topic.keySerde(), topic.valueSerde(), true, 0);
    }

    <K2> Shape<K2, V> withKeySerde(@Nullable Serde<K2> serde) {
        return new Shape<>(serde, valueSerde, isPartitioned, delayMs);
    }

    <V2> Shape<K, V2> withValueSerde(@Nullable Serde<V2> serde) {
        return new Shape<>(keySerde, serde, isPartitioned, delayMs);
    }

    Shape<K, V> withPartitioned(boolean value) {
        return new Shape<>(keySerde, valueSerde, value, delayMs);
    }

    Shape<K, V> withDelayMs(long value) {
        return new Shape<>(keySerde, valueSerde, isPartitioned, value);
    }

    <K2, V2> Shape<K2, V2> withNewRecords() {
        return new Shape<>(null, null, false, delayMs);
    }

    Shape<K, V> merge(Shape<K, V> other) {
        return new Shape<>(
                keySerde == null ? other.keySerde : keySerde,
                valueSerde == null ? other.valueSerde : valueSerde,
                isPartitioned && other.isPartitioned,
                Math.max(delayMs, other.delayMs));
    }

    Serde<K> requireKeySerde(String label) {
        if (keySerde == null) {
            throw Graph.createError(label, "needs a Serde for its input's keys. Call withKeySerde() before it");
        }
        return keySerde;
    }

    Serde<V> requireValueSerde(String label) {
        if (valueSerde == null) {
            throw Graph.createError(label, "needs a Serde for its input's values. Call withValueSerde() before it");
        }
        return valueSerde;
    }
}
