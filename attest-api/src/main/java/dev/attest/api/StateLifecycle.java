package dev.attest.api;

import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.apache.kafka.common.serialization.Serde;
import org.jspecify.annotations.Nullable;

/**
 * How state leaves an application, apart from its processors' deletions and from expiry.
 *
 * @param erasures see {@link ApplicationBuilder#addErasure(KeyValueSpec, Function)}
 * @param droppedStores see {@link ApplicationBuilder#dropStore}
 * @param droppedTopics see {@link ApplicationBuilder#dropTopic}
 * @param descriptions see {@link ApplicationBuilder#describeStore}
 * @param acceptedFormats see {@link ApplicationBuilder#acceptStoreFormat}
 */
public record StateLifecycle(
        List<Erasure<?>> erasures,
        List<String> droppedStores,
        List<Topic<?, ?>> droppedTopics,
        List<Migration> migrations,
        List<StoreDescription> descriptions,
        List<AcceptedFormat> acceptedFormats) {
    /** That of an application that declares nothing. */
    public static final StateLifecycle NONE = new StateLifecycle(List.of(), List.of(), List.of(), List.of());

    /** Describes a lifecycle without descriptions or accepted formats. */
    public StateLifecycle(
            List<Erasure<?>> erasures,
            List<String> droppedStores,
            List<Topic<?, ?>> droppedTopics,
            List<Migration> migrations) {
        this(erasures, droppedStores, droppedTopics, migrations, List.of(), List.of());
    }

    /** The arguments of {@link ApplicationBuilder#acceptStoreFormat}. */
    public record AcceptedFormat(String storeName, String format) {}

    /** A store whose entries an erasure deletes, and the function that gives the subject of a key, or null. */
    public record Erasure<K>(StoreSpec store, Serde<K> keySerde, Function<K, byte @Nullable []> toSubject) {}

    /**
     * Moves the entries of {@code former} to {@code current}, which has the same name.
     *
     * @param converter null if the values stay as they are
     */
    public record Migration(
            StoreSpec former, StoreSpec current, @Nullable Converter<?, ?, ?> converter) {}

    /** The function of a {@link Migration}, with the Serdes of its arguments and of its result. */
    public record Converter<K, U, V>(
            Serde<K> keySerde, Serde<U> formerSerde, Serde<V> valueSerde, BiFunction<K, U, @Nullable V> function) {}
}
