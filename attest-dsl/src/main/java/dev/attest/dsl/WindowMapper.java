package dev.attest.dsl;

import dev.attest.api.Window;

/** Turns the final aggregate of a window into a value. */
@FunctionalInterface
public interface WindowMapper<K, A, R> {
    R mapResult(K key, Window window, A aggregate);
}
