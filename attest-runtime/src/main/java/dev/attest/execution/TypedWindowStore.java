package dev.attest.execution;

import dev.attest.api.Window;
import dev.attest.api.WindowHandler;
import dev.attest.api.WindowSpec;
import dev.attest.api.WindowStore;
import dev.attest.store.KeyValueBuffer;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A {@link WindowStore} as the entries of a {@link DueQueue}, each under the time at which its window closes. */
final class TypedWindowStore<K, V> implements WindowStore<K, V> {
    private final KeyValueBuffer queue;
    private final StoreCodec<K> keys;
    private final StoreCodec<V> values;
    private final long sizeMs;
    private final long advanceMs;
    private final long graceMs;
    private final StreamClocks.HandlerClock clock;

    TypedWindowStore(
            KeyValueBuffer queue,
            StoreCodec<K> keys,
            StoreCodec<V> values,
            WindowSpec<K, V> spec,
            StreamClocks.HandlerClock clock) {
        this.queue = queue;
        this.keys = keys;
        this.values = values;
        sizeMs = spec.size().toMillis();
        advanceMs = spec.advance().toMillis();
        graceMs = spec.grace().toMillis();
        this.clock = clock;
    }

    @Override
    public boolean update(K key, long timestampMs, Supplier<V> initialValue, UnaryOperator<V> updater) {
        byte[] keyBytes = keys.encode(key);
        clock.beginWrite();
        boolean isUpdated = false;
        for (long startMs = timestampMs - Math.floorMod(timestampMs, advanceMs);
                startMs >= 0 && startMs > timestampMs - sizeMs && getCloseMs(startMs) > clock.getHandlerTimeMs();
                startMs -= advanceMs) {
            byte[] queueKey = TimePrefix.prepend(getCloseMs(startMs), keyBytes);
            V value = readValue(queueKey);
            queue.put(queueKey, values.encode(updater.apply(value == null ? initialValue.get() : value)));
            isUpdated = true;
        }
        return isUpdated;
    }

    @Override
    public @Nullable V get(K key, long startMs) {
        return readValue(TimePrefix.prepend(getCloseMs(startMs), keys.encode(key)));
    }

    /** Removes a due window and passes it to {@code handler}. */
    void closeWindow(byte[] queueKey, WindowHandler<K, V> handler) throws Exception {
        V value = Objects.requireNonNull(readValue(queueKey));
        clock.beginWrite();
        queue.delete(queueKey);
        long endMs = TimePrefix.getTimeMs(queueKey) - graceMs;
        handler.onClose(keys.decode(TimePrefix.getPayload(queueKey)), new Window(endMs - sizeMs, endMs), value);
    }

    private long getCloseMs(long startMs) {
        return Math.addExact(startMs, sizeMs + graceMs);
    }

    private @Nullable V readValue(byte[] queueKey) {
        byte[] stored = queue.get(queueKey);
        return stored == null ? null : values.decode(stored.clone());
    }
}
