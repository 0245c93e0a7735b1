package dev.attest.execution;

import dev.attest.store.KeyValueBuffer;
import java.util.function.LongSupplier;

/**
 * A key-value store with a time to live. Each value has its expiry time as a {@link TimePrefix}, and that alone decides
 * reads. An index by time reclaims the space. An overwrite leaves the index as it is: the entry is moved when it is due.
 */
final class ExpiringKeyValueStore<K, V> extends TypedKeyValueStore<K, V> {
    private static final byte[] NO_VALUE = new byte[0];

    private final KeyValueBuffer index;
    private final long timeToLiveMs;
    private final LongSupplier streamTimeMs;

    ExpiringKeyValueStore(
            KeyValueBuffer entries,
            KeyValueBuffer index,
            StoreCodec<K> keys,
            StoreCodec<V> values,
            long timeToLiveMs,
            LongSupplier streamTimeMs) {
        super(entries, keys, values);
        this.index = index;
        this.timeToLiveMs = timeToLiveMs;
        this.streamTimeMs = streamTimeMs;
    }

    /** Removes a due index entry, and its key unless that was written again. */
    void expireEntry(byte[] indexKey) {
        index.delete(indexKey);
        byte[] key = TimePrefix.getPayload(indexKey);
        byte[] stored = entries.get(key);
        if (stored == null) {
            return;
        }
        if (isLive(stored)) {
            index.put(TimePrefix.prepend(TimePrefix.getTimeMs(stored), key), NO_VALUE);
        } else {
            entries.delete(key);
        }
    }

    @Override
    boolean isLive(byte[] stored) {
        return streamTimeMs.getAsLong() < TimePrefix.getTimeMs(stored);
    }

    @Override
    byte[] extractValue(byte[] stored) {
        return TimePrefix.getPayload(stored);
    }

    @Override
    void writeValue(byte[] key, byte[] value) {
        long expiryMs = streamTimeMs.getAsLong() + timeToLiveMs;
        if (entries.get(key) == null) {
            index.put(TimePrefix.prepend(expiryMs, key), NO_VALUE);
        }
        entries.put(key, TimePrefix.prepend(expiryMs, value));
    }
}
