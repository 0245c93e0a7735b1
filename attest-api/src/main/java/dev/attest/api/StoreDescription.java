package dev.attest.api;

import java.util.List;
import org.apache.kafka.common.serialization.Serde;
import org.jspecify.annotations.Nullable;

/**
 * What the entries of a store mean, for a library such as the DSL that builds steps from stores. The workers agree on it.
 *
 * @param name that of the store
 * @param operation what computes the values. With the Serdes it forms the {@linkplain ApplicationBuilder#acceptStoreFormat format}
 * @param keySerde the application's own Serde, if that of the store wraps it
 * @param valueSerde likewise
 * @param layout how the step arranges the entries, or empty if it stores plain values. It can never change
 * @param tableInput the input whose latest rows the store holds, or null
 * @param origins the inputs whose records it holds, if no other store may take those over in exchange for its own
 * @param isPartitioned whether each of its keys must be in one task, unlike those of partial aggregates and of a global table
 */
public record StoreDescription(
        String name,
        String operation,
        Serde<?> keySerde,
        Serde<?> valueSerde,
        String layout,
        @Nullable Topic<?, ?> tableInput,
        List<Topic<?, ?>> origins,
        boolean isPartitioned) {}
