package dev.attest.dsl;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Like {@link Aggregator}, but {@code previous} is null for a first record. */
@FunctionalInterface
interface Update<K, V, A> {
    A computeValue(K key, V value, @Nullable A previous);

    static <K, V, A> Update<K, V, A> startWith(
            Supplier<A> initializer, Aggregator<? super K, ? super V, A> aggregator) {
        return (key, value, previous) ->
                aggregator.addValue(key, value, previous == null ? initializer.get() : previous);
    }
}
