package dev.attest.api;

import org.jspecify.annotations.Nullable;

/**
 * One task's share of a key-value store. Reads see all earlier writes. A scan may or may not see writes that are made
 * while it is consumed. Byte arrays that are passed in must not be modified afterwards.
 */
public interface KeyValueStore<K, V> extends ReadOnlyKeyValueStore<K, V> {
    /**
     * Returns the value that {@code key} had at {@code timestampMs}, if {@link ApplicationBuilder#retainRows} covers that time. Otherwise it
     * is like {@link #get}.
     */
    default @Nullable V getAt(K key, long timestampMs) {
        return get(key);
    }

    /** Announces a {@code get}, so that the lookups of many records overlap. It never changes an answer. */
    void prefetch(K key);

    /** Sets the value of {@code key} and restarts its time to live. A null value deletes the key. */
    void put(K key, @Nullable V value);

    /** Removes {@code key}, if it is present. */
    void delete(K key);
}
