package dev.attest.api;

import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One task's open windows, with one value for each key and window. */
public interface WindowStore<K, V> {
    /**
     * Applies {@code updater} to the value of each open window that contains {@code timestampMs}. An update that
     * misses a window is counted, and passed to the {@link LateRecordHandler}.
     *
     * @param initialValue supplies the updater's argument for a window that has no value yet
     * @return false if the record is late: all its windows have closed, and nothing was updated
     */
    boolean update(K key, long timestampMs, Supplier<V> initialValue, UnaryOperator<V> updater);

    /**
     * Like {@link #update(Object, long, Supplier, UnaryOperator)}, for partial aggregates: a result of more than {@code maxValueBytes} is
     * passed to {@code overflow} instead of being stored, and its window then has no value.
     */
    default boolean update(
            K key,
            long timestampMs,
            Supplier<V> initialValue,
            UnaryOperator<V> updater,
            int maxValueBytes,
            Consumer<V> overflow) {
        return update(key, timestampMs, initialValue, updater);
    }

    /** Returns the value so far of the open window that starts at {@code startMs}, or null. */
    @Nullable
    V get(K key, long startMs);
}
