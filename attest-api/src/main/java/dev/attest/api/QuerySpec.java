package dev.attest.api;

import java.util.function.BiFunction;
import org.apache.kafka.common.serialization.Serde;
import org.jspecify.annotations.Nullable;

/**
 * Defines a read of one key's committed state that any worker can answer. The Serdes must be thread-safe.
 *
 * @param keySerde serializes a key as the input does
 * @param function returns null if the task has no state for the key. It runs on the task's thread, so it must be quick
 */
public record QuerySpec<K, V>(
        String name, Serde<K> keySerde, Serde<V> valueSerde, BiFunction<CommittedState, K, @Nullable V> function) {
    public QuerySpec {
        Arguments.checkName("query", name);
    }
}
