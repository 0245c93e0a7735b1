package dev.attest.dsl;

import dev.attest.api.TimerHandler;

/** Updates a step's stores for each timer, and omits only the results of one that an operator skips. */
record SkippableHandler<K>(Action<K> action) implements TimerHandler<K> {
    @FunctionalInterface
    interface Action<K> {
        void handleTimer(K key, long timeMs, boolean hasResults);
    }

    @Override
    public void onTimer(K key, long timeMs) {
        action.handleTimer(key, timeMs, /* hasResults= */ true);
    }

    @Override
    public void onSkip(K key, long timeMs) {
        action.handleTimer(key, timeMs, /* hasResults= */ false);
    }
}
