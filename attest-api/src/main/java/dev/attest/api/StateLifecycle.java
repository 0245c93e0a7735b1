package dev.attest.api;

import java.util.List;
import java.util.function.Function;
import org.apache.kafka.common.serialization.Serde;
import org.jspecify.annotations.Nullable;

/**
 * How state leaves an application, apart from its processors' deletions and from expiry.
 *
 * @param erasures see {@link ApplicationBuilder#addErasure(KeyValueSpec, Function)}
 */
public record StateLifecycle(List<Erasure<?>> erasures) {
    /** That of an application that declares nothing. */
    public static final StateLifecycle NONE = new StateLifecycle(List.of());

    /** A store whose entries an erasure deletes, and the function that gives the subject of a key, or null. */
    public record Erasure<K>(StoreSpec store, Serde<K> keySerde, Function<K, byte @Nullable []> toSubject) {}
}
