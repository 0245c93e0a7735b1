package dev.attest.execution;

import dev.attest.api.ByteSlice;
import dev.attest.api.KeyValueStore;
import dev.attest.store.KeyValueBuffer;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link KeyValueStore} over serialized entries. */
class TypedKeyValueStore<K, V> implements KeyValueStore<K, V> {
    final KeyValueBuffer entries;
    private final StoreCodec<K> keys;
    private final StoreCodec<V> values;
    private final AccessScope access;
    private final Scans scans = new Scans();
    private RowHistory.@Nullable Table history;

    TypedKeyValueStore(KeyValueBuffer entries, StoreCodec<K> keys, StoreCodec<V> values, AccessScope access) {
        this.access = access;
        this.entries = entries;
        this.keys = keys;
        this.values = values;
    }

    @Override
    public @Nullable V get(K key) {
        byte[] stored = entries.get(keys.encode(key));
        return stored == null || !isLive(stored) ? null : values.decode(extractValue(stored));
    }

    @Override
    public final @Nullable V getAt(K key, long timestampMs) {
        if (history == null) {
            return get(key);
        }
        byte[] keyBytes = keys.encode(key);
        byte[] stored = history.findRow(keyBytes, timestampMs, entries.get(keyBytes));
        return stored == null || !isLive(stored) ? null : values.decode(extractValue(stored));
    }

    final void setHistory(RowHistory.@Nullable Table value) {
        history = value;
    }

    @Override
    public final Stream<Map.Entry<K, V>> scan(@Nullable K from, @Nullable K to) {
        return scanRange(from == null ? Scans.FIRST_KEY : keys.encode(from), to == null ? null : keys.encode(to));
    }

    @Override
    public final Stream<Map.Entry<K, V>> scanPrefix(K prefix) {
        byte[] from = keys.encode(prefix);
        return scanRange(from, Scans.getPrefixEnd(from));
    }

    @Override
    public final void prefetch(K key) {
        ByteSlice bytes = keys.encodeSlice(key);
        entries.prefetch(bytes.getArray(), bytes.getStart(), bytes.getLength());
    }

    @Override
    public void put(K key, @Nullable V value) {
        if (value == null) {
            delete(key);
        } else {
            writeValue(keys.encode(key), values.encode(value));
        }
    }

    @Override
    public final void delete(K key) {
        entries.delete(keys.encode(key));
    }

    boolean isLive(byte[] stored) {
        return true;
    }

    /** Returns the serialized value, which can be {@code stored} itself. */
    byte[] extractValue(byte[] stored) {
        return stored;
    }

    void writeValue(byte[] key, byte[] value) {
        entries.put(key, value);
    }

    private Stream<Map.Entry<K, V>> scanRange(byte[] from, byte @Nullable [] to) {
        keys.beginUse();
        Runnable accessCheck = access.createCallCheck();
        return scans.streamRange(
                entries,
                from,
                to,
                accessCheck,
                entry -> isLive(entry.getValue())
                        ? Map.entry(keys.decode(entry.getKey()), values.decode(extractValue(entry.getValue())))
                        : null);
    }
}
