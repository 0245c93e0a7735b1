package dev.attest.api;

import java.time.Duration;
import org.apache.kafka.common.serialization.Serde;
import org.jspecify.annotations.Nullable;

/**
 * Defines a {@link KeyValueStore}.
 *
 * @param timeToLive the stream time for which an entry stays readable after its last write, or null for no limit. A
 *     changed duration applies to later writes; adding or removing the limit needs a {@linkplain ApplicationBuilder#migrateStore(KeyValueSpec, KeyValueSpec) migration}
 * @param version names the format of the values. It is 1 at first, and a change needs a migration
 */
public record KeyValueSpec<K, V>(
        String name,
        Serde<K> keySerde,
        Serde<V> valueSerde,
        @Nullable Duration timeToLive,
        int version) implements StoreSpec {
    public KeyValueSpec {
        Arguments.checkName("store", name);
        Arguments.checkVersion(version);
        if (timeToLive != null) {
            Arguments.checkDuration("timeToLive", timeToLive, 1);
        }
    }

    /** Defines a store of version 1. */
    public KeyValueSpec(String name, Serde<K> keySerde, Serde<V> valueSerde, @Nullable Duration timeToLive) {
        this(name, keySerde, valueSerde, timeToLive, 1);
    }

    /** Defines a store whose entries never expire. */
    public static <K, V> KeyValueSpec<K, V> of(String name, Serde<K> keySerde, Serde<V> valueSerde) {
        return new KeyValueSpec<>(name, keySerde, valueSerde, null);
    }

    /** Returns this definition with a time to live. */
    public KeyValueSpec<K, V> withTimeToLive(Duration duration) {
        return new KeyValueSpec<>(name, keySerde, valueSerde, duration, version);
    }

    /** Returns this definition with another version. */
    public KeyValueSpec<K, V> withVersion(int number) {
        return new KeyValueSpec<>(name, keySerde, valueSerde, timeToLive, number);
    }
}
