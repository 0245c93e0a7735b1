package dev.attest.api;

/**
 * One task's durable event-time timers. A timer is a (key, time) pair. It fires before the first record that advances
 * stream time to its time, or directly after the current record if stream time is there already.
 */
public interface Timers<K> {
    /** Schedules a timer at a non-negative time. Scheduling the same pair again has no effect. */
    void schedule(K key, long timeMs);

    /** Cancels a timer, if it is scheduled. */
    void cancel(K key, long timeMs);
}
