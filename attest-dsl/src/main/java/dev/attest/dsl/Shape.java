package dev.attest.dsl;

import dev.attest.api.Topic;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.serialization.Serde;
import org.jspecify.annotations.Nullable;

/**
 * What the builder knows about the records of a stream.
 *
 * @param delayMs the longest stream time by which earlier windows and joins deliver a result after its timestamp
 */
record Shape<K, V>(@Nullable Serde<K> keySerde, @Nullable Serde<V> valueSerde, Set<Trait> traits, long delayMs) {
    enum Trait {
        /** Each key is in one task. */
        PARTITIONED,
        /** The timestamps advance the stream time of their calls. */
        TIMED,
        /** All calls are those of one operator, so a further store joins no operators. */
        ONE_OPERATOR
    }

    static final Set<Trait> ALL_TRAITS = Set.of(Trait.values());

    static <K, V> Shape<K, V> of(Topic<K, V> topic) {
        Shape<K, V> shape = new Shape<>(topic.keySerde(), topic.valueSerde(), ALL_TRAITS, 0);
        return topic.hasAnyPartitionCount() ? shape.without(Trait.PARTITIONED) : shape;
    }

    boolean has(Trait trait) {
        return traits.contains(trait);
    }

    <K2> Shape<K2, V> withKeySerde(@Nullable Serde<K2> serde) {
        return new Shape<>(serde, valueSerde, traits, delayMs);
    }

    <V2> Shape<K, V2> withValueSerde(@Nullable Serde<V2> serde) {
        return new Shape<>(keySerde, serde, traits, delayMs);
    }

    Shape<K, V> withTraits(Set<Trait> value) {
        return new Shape<>(keySerde, valueSerde, value, delayMs);
    }

    Shape<K, V> without(Trait removed) {
        return withTraits(traits.stream().filter(trait -> trait != removed).collect(Collectors.toSet()));
    }

    Shape<K, V> withDelayMs(long value) {
        return new Shape<>(keySerde, valueSerde, traits, value);
    }

    <K2> Shape<K2, V> withNewKeys() {
        return this.<K2>withKeySerde(null).without(Trait.PARTITIONED);
    }

    <K2, V2> Shape<K2, V2> withNewRecords() {
        return this.<K2>withNewKeys().withValueSerde(null);
    }

    Shape<K, V> merge(Shape<K, V> other) {
        return new Shape<>(
                        keySerde == null ? other.keySerde : keySerde,
                        valueSerde == null ? other.valueSerde : valueSerde,
                        traits.stream().filter(other::has).collect(Collectors.toSet()),
                        Math.max(delayMs, other.delayMs))
                .without(Trait.ONE_OPERATOR);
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
