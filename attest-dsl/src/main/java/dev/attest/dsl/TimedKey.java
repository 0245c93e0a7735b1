package dev.attest.dsl;

import java.nio.ByteBuffer;
import java.util.Objects;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;
import org.jspecify.annotations.Nullable;

/**
 * A store key that sorts the entries of one record key by time, and then by sequence number.
 *
 * @param key null in the result of a scan, whose caller knows it
 * @param timeMs not negative
 */
record TimedKey<K>(@Nullable K key, long timeMs, long sequence) {
    private static final int SUFFIX_BYTES = 2 * Long.BYTES;

    /** Returns the lowest key of {@code timeMs}, or of the epoch if that is later. */
    static <K> TimedKey<K> createBound(K key, long timeMs) {
        return new TimedKey<>(key, Math.max(0, timeMs), 0);
    }

    TimedKey<K> withKey(K recordKey) {
        return new TimedKey<>(recordKey, timeMs, sequence);
    }

    /** The length precedes the record key, so that no key's entries lie between those of another. */
    static <K> Serde<TimedKey<K>> createSerde(Serde<K> keySerde) {
        var keys = keySerde.serializer();
        return Serdes.serdeFrom(
                (topic, timed) -> {
                    byte[] key = Objects.requireNonNull(keys.serialize(topic, timed.key()), "a serialized key is null");
                    return ByteBuffer.allocate(Integer.BYTES + key.length + SUFFIX_BYTES)
                            .putInt(key.length)
                            .put(key)
                            .putLong(timed.timeMs())
                            .putLong(timed.sequence())
                            .array();
                },
                (topic, bytes) -> {
                    ByteBuffer suffix = ByteBuffer.wrap(bytes, bytes.length - SUFFIX_BYTES, SUFFIX_BYTES);
                    return new TimedKey<>(null, suffix.getLong(), suffix.getLong());
                });
    }
}
