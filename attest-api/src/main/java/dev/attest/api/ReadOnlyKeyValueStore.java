package dev.attest.api;

import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads one task's share of a key-value store. Scans are lazy, and ordered by the unsigned bytes of serialized keys. */
public interface ReadOnlyKeyValueStore<K, V> {
    /** Returns the value of {@code key}, or null if it is absent or expired. */
    @Nullable
    V get(K key);

    /** Returns the entries with {@code from <= key < to}. A null bound is unbounded. */
    Stream<Map.Entry<K, V>> scan(@Nullable K from, @Nullable K to);

    /** Returns the entries whose serialized key starts with the serialized {@code prefix}. */
    Stream<Map.Entry<K, V>> scanPrefix(K prefix);
}
