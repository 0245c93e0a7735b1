package dev.attest.execution;

import dev.attest.store.KeyValueBuffer;

/**
 * A key-value store with a time to live. Each value has its expiry time as a {@link TimePrefix}, and that alone decides
 * reads. An index by time reclaims the space. An overwrite leaves the index as it is: the entry is moved when it is due.
 */
final class ExpiringKeyValueStore<K, V> extends TypedKeyValueStore<K, V> {
    private static final byte[] NO_VALUE = new byte[0];

    private final KeyValueBuffer index;
    private final long timeToLiveMs;
    private final TaskTime.StoreTime time;

    ExpiringKeyValueStore(
            KeyValueBuffer entries,
            KeyValueBuffer index,
            StoreCodec<K> keys,
            StoreCodec<V> values,
            long timeToLiveMs,
            TaskTime.StoreTime time,
            AccessScope access) {
        super(entries, keys, values, access);
        this.index = index;
        this.timeToLiveMs = timeToLiveMs;
        this.time = time;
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
    void beginRead() {
        time.beginRead();
    }

    @Override
    boolean isLive(byte[] stored) {
        return time.getTimeMs() < TimePrefix.getTimeMs(stored);
    }

    @Override
    byte[] extractValue(byte[] stored) {
        return TimePrefix.getPayload(stored);
    }

    @Override
    void writeValue(byte[] key, byte[] value) {
        time.beginWrite();
        long expiryMs = time.getStampMs() + timeToLiveMs;
        if (entries.get(key) == null) {
            index.put(TimePrefix.prepend(expiryMs, key), NO_VALUE);
        }
        entries.put(key, TimePrefix.prepend(expiryMs, value));
    }
}
