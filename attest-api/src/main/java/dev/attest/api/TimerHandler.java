package dev.attest.api;

/** Receives the timers of one task in time order. If it throws, the task halts and the timer stays scheduled. */
@FunctionalInterface
public interface TimerHandler<K> {
    /** Called once when stream time reaches {@code timeMs}, which is also the default timestamp of its outputs. */
    void onTimer(K key, long timeMs) throws Exception;

    /**
     * Called instead of {@link #onTimer} when an operator skips the timer, to remove the state that depends on it. If it throws, it has
     * no effect, and the timer is still removed.
     */
    default void onSkip(K key, long timeMs) throws Exception {}
}
