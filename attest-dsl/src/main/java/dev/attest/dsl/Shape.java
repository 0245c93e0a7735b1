package dev.attest.dsl;

import dev.attest.api.Topic;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.serialization.Serde;
import org.jspecify.annotations.Nullable;

/**
 * What the builder knows about the records of a stream.
 *
 * @param delayMs the part of the longest stream time from a result's timestamp to its delivery that the stores of later steps have
 *     in their names and times. Its calculation must never change
 * @param extraDelayMs the remainder, by which their handlers are delayed. It is known once the graph is complete
 * @param sources the topics whose producers have selected the tasks, unless it is {@link Trait#STAGED}
 */
record Shape<K, V>(
        @Nullable Serde<K> keySerde,
        @Nullable Serde<V> valueSerde,
        Set<Trait> traits,
        long delayMs,
        LongSupplier extraDelayMs,
        List<Topic<?, ?>> sources) {
    enum Trait {
        /** Each key is in one task. */
        PARTITIONED,
        /** Like {@link #PARTITIONED}, if all merged streams have used one hash. Release 0.4.0 assumed that, and added no stage. */
        PARTITIONED_BY_EACH_HASH,
        /** A stage of the job has selected the tasks, and not a producer, whose hash can be another. */
        STAGED,

        /** The timestamps advance the stream time of their calls. */
        TIMED,
        /** All calls are those of one operator, so a further store joins no operators. */
        ONE_OPERATOR
    }

    static final Set<Trait> ALL_TRAITS = Set.of(Trait.values());

    static <K, V> Shape<K, V> of(Topic<K, V> topic, LongSupplier extraDelayMs) {
        Shape<K, V> shape = new Shape<>(
                        topic.keySerde(), topic.valueSerde(), ALL_TRAITS, 0, extraDelayMs, List.of(topic))
                .without(Trait.STAGED);
        return topic.hasAnyPartitionCount() ? shape.withoutPartitioning() : shape;
    }

    boolean has(Trait trait) {
        return traits.contains(trait);
    }

    <K2> Shape<K2, V> withKeySerde(@Nullable Serde<K2> serde) {
        return new Shape<>(serde, valueSerde, traits, delayMs, extraDelayMs, sources);
    }

    <V2> Shape<K, V2> withValueSerde(@Nullable Serde<V2> serde) {
        return new Shape<>(keySerde, serde, traits, delayMs, extraDelayMs, sources);
    }

    Shape<K, V> withTraits(Set<Trait> value) {
        return new Shape<>(keySerde, valueSerde, value, delayMs, extraDelayMs, sources);
    }

    Shape<K, V> without(Trait removed) {
        return withTraits(traits.stream().filter(trait -> trait != removed).collect(Collectors.toSet()));
    }

    Shape<K, V> withoutPartitioning() {
        return without(Trait.PARTITIONED).without(Trait.PARTITIONED_BY_EACH_HASH);
    }

    Shape<K, V> withDelayMs(long value) {
        return new Shape<>(keySerde, valueSerde, traits, value, extraDelayMs, sources);
    }

    long computeTotalDelayMs() {
        return delayMs + extraDelayMs.getAsLong();
    }

    /** Returns the {@link #extraDelayMs} of a step that receives both streams, and has the larger {@link #delayMs}. */
    LongSupplier combineExtraDelays(Shape<?, ?> other) {
        return () -> Math.max(computeTotalDelayMs(), other.computeTotalDelayMs()) - Math.max(delayMs, other.delayMs);
    }

    <K2> Shape<K2, V> withNewKeys() {
        return this.<K2>withKeySerde(null).withoutPartitioning();
    }

    <K2, V2> Shape<K2, V2> withNewRecords() {
        return this.<K2>withNewKeys().withValueSerde(null);
    }

    Shape<K, V> merge(Shape<K, V> other) {
        Shape<K, V> merged = new Shape<>(
                        keySerde == null ? other.keySerde : keySerde,
                        valueSerde == null ? other.valueSerde : valueSerde,
                        traits.stream().filter(other::has).collect(Collectors.toSet()),
                        Math.max(delayMs, other.delayMs),
                        combineExtraDelays(other),
                        Stream.concat(sources.stream(), other.sources.stream())
                                .distinct()
                                .toList())
                .without(Trait.ONE_OPERATOR);
        return has(Trait.STAGED) == other.has(Trait.STAGED) ? merged : merged.without(Trait.PARTITIONED);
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
