package dev.attest.api;

import org.apache.kafka.common.serialization.Serde;

/** Defines a set of {@link Timers}. */
public record TimerSpec<K>(String name, Serde<K> keySerde) implements StoreSpec {
    public TimerSpec {
        Arguments.checkName("store", name);
    }

    /** Defines timers whose keys are stored with {@code keySerde}. */
    public static <K> TimerSpec<K> of(String name, Serde<K> keySerde) {
        return new TimerSpec<>(name, keySerde);
    }
}
