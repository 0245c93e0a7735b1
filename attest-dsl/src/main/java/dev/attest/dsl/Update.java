package dev.attest.dsl;

import org.jspecify.annotations.Nullable;

/** Like {@link Aggregator}, but {@code previous} is null for a first record. */
@FunctionalInterface
interface Update<K, V, A> {
    A computeValue(K key, V value, @Nullable A previous);
}
