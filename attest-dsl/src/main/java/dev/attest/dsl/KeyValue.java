package dev.attest.dsl;

import org.jspecify.annotations.Nullable;

/** A result of {@link KStream#map} or {@link KStream#flatMap}. Either part can be null. */
public record KeyValue<K extends @Nullable Object, V extends @Nullable Object>(K key, V value) {
    public static <K extends @Nullable Object, V extends @Nullable Object> KeyValue<K, V> pair(K key, V value) {
        return new KeyValue<>(key, value);
    }
}
