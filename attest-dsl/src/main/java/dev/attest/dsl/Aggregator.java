package dev.attest.dsl;

/** Adds one record to an aggregate. It may change and return {@code aggregate}. */
@FunctionalInterface
public interface Aggregator<K, V, A> {
    A addValue(K key, V value, A aggregate);
}
