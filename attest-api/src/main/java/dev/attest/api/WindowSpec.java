package dev.attest.api;

import java.time.Duration;
import org.apache.kafka.common.serialization.Serde;

/**
 * Defines a {@link WindowStore}. Windows start at non-negative multiples of {@code advance} since the epoch. The size and the
 * advance of existing windows cannot change. Their grace period and version can, through a {@linkplain ApplicationBuilder#migrateWindows(WindowSpec, WindowSpec) migration}.
 *
 * @param advance at least 1/1,000 of {@code size}, because a record updates each of its windows
 * @param grace the stream time after a window's end for which it still accepts records
 * @param version names the format of the values, and is 1 at first
 */
public record WindowSpec<K, V>(
        String name,
        Serde<K> keySerde,
        Serde<V> valueSerde,
        Duration size,
        Duration advance,
        Duration grace,
        int version)
        implements StoreSpec {
    private static final int MAX_OVERLAP = 1_000;

    public WindowSpec {
        Arguments.checkName("store", name);
        Arguments.checkVersion(version);
        Arguments.checkDuration("size", size, 1);
        Arguments.checkDuration("advance", advance, 1);
        Arguments.checkDuration("grace", grace, 0);
        if (advance.compareTo(size) > 0 || advance.multipliedBy(MAX_OVERLAP).compareTo(size) < 0) {
            throw new IllegalArgumentException(
                    "advance is " + advance + "; expected 1/" + MAX_OVERLAP + " of the size to the size, " + size);
        }
    }

    /** Defines windows of version 1. */
    public WindowSpec(
            String name, Serde<K> keySerde, Serde<V> valueSerde, Duration size, Duration advance, Duration grace) {
        this(name, keySerde, valueSerde, size, advance, grace, 1);
    }

    /** Defines adjacent windows that do not overlap. */
    public static <K, V> WindowSpec<K, V> tumbling(
            String name, Serde<K> keySerde, Serde<V> valueSerde, Duration size, Duration grace) {
        return new WindowSpec<>(name, keySerde, valueSerde, size, size, grace);
    }

    /** Returns hopping windows of the same size, one of which starts every {@code interval}. */
    public WindowSpec<K, V> withAdvance(Duration interval) {
        return new WindowSpec<>(name, keySerde, valueSerde, size, interval, grace, version);
    }

    /** Returns this definition with another version. */
    public WindowSpec<K, V> withVersion(int number) {
        return new WindowSpec<>(name, keySerde, valueSerde, size, advance, grace, number);
    }
}
