package dev.attest.dsl;

/** A step of your own in one task. Its fields do not survive, and are not shared with {@link #onTimer}, so keep all state in stores. */
@FunctionalInterface
public interface StreamProcessor<K, V> {
    /** Processes one record. If it throws, the call that has caused the record has no effect. */
    void process(K key, V value);

    /** Called when stream time reaches a timer of {@code key}. */
    default void onTimer(K key, long timeMs) {}
}
