package dev.attest.dsl;

import dev.attest.api.KeyValueSpec;

/** The latest value of each key. A stream can {@linkplain KStream#join(String, KTable, java.util.function.BiFunction) join} it. */
public final class KTable<K, V> {
    private final KStream<K, V> updates;
    private final KeyValueSpec<K, V> store;

    KTable(KStream<K, V> updates, KeyValueSpec<K, V> store) {
        this.updates = updates;
        this.store = store;
    }

    /** Returns every update. A null value is a deletion. */
    public KStream<K, V> toStream() {
        return updates;
    }

    /** Returns the store, for queries. */
    public KeyValueSpec<K, V> getStore() {
        return store;
    }
}
