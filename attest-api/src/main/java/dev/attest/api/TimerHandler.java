package dev.attest.api;

/** Receives the timers of one task in time order. If it throws, the task halts and the timer stays scheduled. */
@FunctionalInterface
public interface TimerHandler<K> {
    /** Called once when stream time reaches {@code timeMs}, which is also the default timestamp of its outputs. */
    void onTimer(K key, long timeMs) throws Exception;
}
