package dev.attest.execution;

import dev.attest.api.TimerHandler;
import dev.attest.api.Timers;
import dev.attest.store.KeyValueBuffer;

/** {@link Timers} as the keys of a {@link DueQueue}. */
final class TypedTimers<K> implements Timers<K> {
    private static final byte[] NO_VALUE = new byte[0];

    private final KeyValueBuffer queue;
    private final StoreCodec<K> keys;

    TypedTimers(KeyValueBuffer queue, StoreCodec<K> keys) {
        this.queue = queue;
        this.keys = keys;
    }

    @Override
    public void schedule(K key, long timeMs) {
        queue.put(encodeTimer(key, timeMs), NO_VALUE);
    }

    @Override
    public void cancel(K key, long timeMs) {
        queue.delete(encodeTimer(key, timeMs));
    }

    /** Removes a due timer and passes it to {@code handler}. */
    void fireTimer(byte[] queueKey, TimerHandler<K> handler) throws Exception {
        queue.delete(queueKey);
        handler.onTimer(keys.decode(TimePrefix.getPayload(queueKey)), TimePrefix.getTimeMs(queueKey));
    }

    private byte[] encodeTimer(K key, long timeMs) {
        if (timeMs < 0) {
            throw new IllegalArgumentException("timeMs is " + timeMs + "; expected 0 or more");
        }
        return TimePrefix.prepend(timeMs, keys.encode(key));
    }
}
