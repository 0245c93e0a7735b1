package dev.attest.execution;

import dev.attest.store.KeyValueBuffer;

/**
 * A key-value store with a time to live. Each value has its expiry time as a {@link TimePrefix}, and that alone decides
 * reads. An {@link ExpiryPurge} reclaims the space.
 */
final class ExpiringKeyValueStore<K, V> extends TypedKeyValueStore<K, V> {

    private final long timeToLiveMs;
    private final TaskTime.StoreTime time;

    ExpiringKeyValueStore(
            KeyValueBuffer entries,
            StoreCodec<K> keys,
            StoreCodec<V> values,
            long timeToLiveMs,
            TaskTime.StoreTime time,
            AccessScope access) {
        super(entries, keys, values, access);
        this.timeToLiveMs = timeToLiveMs;
        this.time = time;
    }

    @Override
    boolean isLive(byte[] stored) {
        long readTimeMs = time.getReadTimeMs();
        long expiryMs = TimePrefix.getTimeMs(stored);
        if (readTimeMs <= expiryMs) {
            return true;
        }
        EpochCorrection correction = time.findCorrection(readTimeMs);
        return correction != null && correction.retainsEntry(expiryMs, timeToLiveMs, readTimeMs);
    }

    @Override
    byte[] extractValue(byte[] stored) {
        return TimePrefix.getPayload(stored);
    }

    @Override
    void writeValue(byte[] key, byte[] value) {
        time.beginWrite(time.startsOwnTime()
                && entries.scan(Scans.FIRST_KEY, null, 1, 0).isEmpty());
        entries.put(key, TimePrefix.prepend(time.getTimestampMs() + timeToLiveMs, value));
    }
}
