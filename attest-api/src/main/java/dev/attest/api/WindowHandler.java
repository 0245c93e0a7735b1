package dev.attest.api;

/** Receives the final value of each window of one task. If it throws, the task halts and the window is kept. */
@FunctionalInterface
public interface WindowHandler<K, V> {
    /**
     * Called once when stream time reaches the window's end plus the grace period. The default timestamp of its outputs
     * is the window's last millisecond.
     */
    void onClose(K key, Window window, V value) throws Exception;
}
