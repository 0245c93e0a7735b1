package dev.attest.program;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.TopicPartition;

/**
 * The timestamp above which the sources of all tasks stop while their worker empties the ordered stages. It decreases in
 * rounds. A round ends once each source has stopped, or has reached an end offset from after the round's start. The highest
 * timestamp that it has admitted is the next limit, so the next round admits the records that must precede that one
 * ({@code journal/drain-order.md}). Thread-safe.
 */
public final class DrainLimit {
    private static final long NO_TIME = Long.MIN_VALUE;

    /** How long a round waits for records that producers write out of timestamp order. */
    private static final long ROUND_DELAY_MS = 1_000;

    /** Each distinct timestamp lag takes one round, so a delay in every round would exceed the drain's timeout. */
    private static final int MAX_DELAYED_ROUNDS = 2;

    private final Map<TopicPartition, Long> stopOffsets = new ConcurrentHashMap<>();

    /** A task that restarts repeats its admitted records, whatever the limit is by then. */
    private final Map<TopicPartition, Long> admittedOffsets = new HashMap<>();

    private final Set<Integer> completedTasks = new HashSet<>();
    private long limitMs = Long.MAX_VALUE;
    private long maxAdmittedMs = NO_TIME;
    private int round;
    private int lastResetRound;
    private boolean isStarted;
    private volatile int resetCount;

    /** Starts the first round if necessary, and returns the number of the current one. */
    public synchronized int joinRound() {
        isStarted = true;
        return round;
    }

    /** Returns how long a task waits in the current round before it requests the end offsets of its sources. */
    public synchronized long getRoundDelayMs() {
        return round == 0 || round - lastResetRound > MAX_DELAYED_ROUNDS ? 0 : ROUND_DELAY_MS;
    }

    public synchronized void completeRound(int completedRound, int task, int taskCount) {
        if (completedRound == round
                && isConverging()
                && completedTasks.add(task)
                && completedTasks.size() == taskCount) {
            startRound(Math.min(limitMs, maxAdmittedMs));
        }
    }

    /** Returns whether the rounds have started, and a source can still admit a new record. */
    public synchronized boolean isConverging() {
        return isStarted && limitMs != NO_TIME;
    }

    /** Returns whether the record at {@code offset} may be processed. Otherwise its source stops at {@code position}. */
    public synchronized boolean admitRecord(TopicPartition source, long position, long offset, long mergeTimeMs) {
        if (offset > admittedOffsets.getOrDefault(source, -1L) && (limitMs == NO_TIME || mergeTimeMs > limitMs)) {
            stopOffsets.put(source, position);
            return false;
        }
        admittedOffsets.merge(source, offset, Math::max);
        maxAdmittedMs = Math.max(maxAdmittedMs, mergeTimeMs);
        return true;
    }

    /** Makes the sources continue at least up to {@code timeMs}. */
    public synchronized void requireTime(long timeMs) {
        if (timeMs > limitMs) {
            resetLimit();
        }
        maxAdmittedMs = Math.max(maxAdmittedMs, timeMs);
    }

    /** Returns the lower of {@code timeMs} and the limit, and makes the sources continue up to that time. */
    public synchronized long admitTime(long timeMs) {
        long admittedMs = Math.min(timeMs, limitMs);
        requireTime(admittedMs);
        return admittedMs;
    }

    /** Resumes all sources. */
    public synchronized void resetLimit() {
        stopOffsets.clear();
        startRound(Long.MAX_VALUE);
        lastResetRound = round;
        resetCount++;
    }

    public int getResetCount() {
        return resetCount;
    }

    /** Returns a view of the positions of the stopped sources. */
    public Map<TopicPartition, Long> getStopOffsets() {
        return Collections.unmodifiableMap(stopOffsets);
    }

    private void startRound(long nextLimitMs) {
        limitMs = nextLimitMs;
        maxAdmittedMs = NO_TIME;
        completedTasks.clear();
        round++;
    }
}
