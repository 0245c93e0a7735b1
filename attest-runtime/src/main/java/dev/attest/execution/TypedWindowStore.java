package dev.attest.execution;

import dev.attest.api.Window;
import dev.attest.api.WindowHandler;
import dev.attest.api.WindowSpec;
import dev.attest.api.WindowStore;
import dev.attest.store.KeyValueBuffer;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A {@link WindowStore} as the entries of a {@link DueQueue}, each under the time at which its window closes. */
final class TypedWindowStore<K, V> implements WindowStore<K, V> {
    /** Receives each update that has missed a window. */
    interface LateListener {
        /** For committed state, which is never updated. */
        LateListener NONE = new LateListener() {};

        default <K> void onLateUpdate(WindowSpec<K, ?> windows, K key, long timestampMs, List<Window> closedWindows) {}
    }

    private final KeyValueBuffer queue;
    private final StoreCodec<K> keys;
    private final StoreCodec<V> values;
    private final long sizeMs;
    private final long advanceMs;
    private final long graceMs;
    private final long closedEndMs;
    private final WindowSpec<K, V> spec;
    private final TaskTime.StoreTime time;

    private final LateListener lateListener;

    TypedWindowStore(
            KeyValueBuffer queue,
            StoreCodec<K> keys,
            StoreCodec<V> values,
            WindowSpec<K, V> spec,
            long closedEndMs,
            TaskTime.StoreTime time,
            LateListener lateListener) {

        this.closedEndMs = closedEndMs;
        this.queue = queue;
        this.keys = keys;
        this.values = values;
        sizeMs = spec.size().toMillis();
        advanceMs = spec.advance().toMillis();
        graceMs = spec.grace().toMillis();
        this.spec = spec;
        this.time = time;
        this.lateListener = lateListener;
    }

    @Override
    public boolean update(K key, long timestampMs, Supplier<V> initialValue, UnaryOperator<V> updater) {
        return update(key, timestampMs, initialValue, updater, Integer.MAX_VALUE, value -> {});
    }

    @Override
    public boolean update(
            K key,
            long timestampMs,
            Supplier<V> initialValue,
            UnaryOperator<V> updater,
            int maxValueBytes,
            Consumer<V> overflow) {
        byte[] keyBytes = keys.encode(key);
        long lastStartMs = timestampMs < 0 ? -1 : timestampMs - timestampMs % advanceMs;
        long minStartMs = Math.max(sizeMs - 1, timestampMs) - sizeMs + 1;
        long startMs = lastStartMs;
        for (long timeMs = time.getHandlerTimeMs();
                startMs >= minStartMs && getCloseMs(startMs) > timeMs && startMs + sizeMs > closedEndMs;
                startMs -= advanceMs) {
            byte[] queueKey = TimePrefix.prepend(getCloseMs(startMs), keyBytes);
            V value = readValue(queueKey);
            V updated = updater.apply(value == null ? initialValue.get() : value);
            byte[] bytes = values.encode(updated);
            if (bytes.length <= maxValueBytes) {
                queue.put(queueKey, bytes);
            } else {
                queue.delete(queueKey);
                overflow.accept(updated);
            }
        }
        if (startMs >= minStartMs || timestampMs < 0) {
            lateListener.onLateUpdate(spec, key, timestampMs, listWindows(startMs, minStartMs));
        }
        return startMs != lastStartMs;
    }

    private List<Window> listWindows(long maxStartMs, long minStartMs) {
        return LongStream.iterate(maxStartMs, startMs -> startMs >= minStartMs, startMs -> startMs - advanceMs)
                .mapToObj(startMs -> new Window(startMs, startMs + sizeMs))
                .toList();
    }

    @Override
    public @Nullable V get(K key, long startMs) {
        return readValue(TimePrefix.prepend(getCloseMs(startMs), keys.encode(key)));
    }

    /** Removes a due window and passes it to {@code handler}. */
    void closeWindow(byte[] queueKey, WindowHandler<K, V> handler) throws Exception {
        V value = Objects.requireNonNull(readValue(queueKey));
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
