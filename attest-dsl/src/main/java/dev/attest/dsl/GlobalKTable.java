package dev.attest.dsl;

import dev.attest.api.KeyValueSpec;

/** A table of which every task has all rows, so that a stream can join it by any key without a repartition. */
public final class GlobalKTable<K, V> {
    private final KTable<K, V> rows;

    GlobalKTable(KTable<K, V> rows) {
        this.rows = rows;
    }

    /** Returns the store, for queries and for {@link KStream#process}, which must not write to it. */
    public KeyValueSpec<K, V> getStore() {
        return rows.getStore();
    }

    KTable<K, V> getRows() {
        return rows;
    }
}
