package dev.attest.api;

import java.time.Duration;
import org.apache.kafka.common.serialization.Serde;

/**
 * Defines a {@link WindowedSet}.
 *
 * @param window a whole number of seconds. It can be changed on existing state; a longer one revives no expired pair
 */
public record WindowedSetSpec<K, M>(String name, Serde<K> keySerde, Serde<M> memberSerde, Duration window)
        implements StoreSpec {
    public WindowedSetSpec {
        Arguments.checkName("store", name);
        Arguments.checkDuration("window", window, 1000);
        if (!window.equals(Duration.ofSeconds(window.toSeconds()))) {
            throw new IllegalArgumentException("window is " + window + "; expected a whole number of seconds");
        }
    }

    /** Defines a set whose pairs expire {@code window} after they were added. */
    public static <K, M> WindowedSetSpec<K, M> of(
            String name, Serde<K> keySerde, Serde<M> memberSerde, Duration window) {
        return new WindowedSetSpec<>(name, keySerde, memberSerde, window);
    }
}
