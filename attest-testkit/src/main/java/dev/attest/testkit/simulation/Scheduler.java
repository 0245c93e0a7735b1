package dev.attest.testkit.simulation;

import dev.attest.runtime.Clock;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** A virtual clock, its event queue and the random source of one simulation. One thread calls it. */
public final class Scheduler implements Clock {
    /** The epoch time at virtual time 0. */
    public static final long START_EPOCH_MS = 1_800_000_000_000L;

    private record Event(long timeMs, long sequence, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return timeMs != other.timeMs ? Long.compare(timeMs, other.timeMs) : Long.compare(sequence, other.sequence);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final SplittableRandom random;
    private long nowMs;
    private long scheduledCount;

    public Scheduler(long seed) {
        random = new SplittableRandom(seed);
    }

    public SplittableRandom getRandom() {
        return random;
    }

    /** Returns true with the given probability. */
    public boolean drawChance(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    /** Returns a value from 0 to {@code maximum}, with each order of magnitude equally likely. */
    public long drawLogUniform(long maximum) {
        return Math.min(maximum, (long) StrictMath.pow(maximum + 2.0, random.nextDouble()) - 1);
    }

    /** Returns a uniformly drawn element of {@code elements}, which must not be empty. */
    public <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    @Override
    public long getMonotonicMs() {
        return nowMs;
    }

    @Override
    public long getEpochMs() {
        return START_EPOCH_MS + nowMs;
    }

    /** Runs {@code action} after {@code delayMs}. Events with equal times run in the order of their scheduling. */
    public void schedule(long delayMs, Runnable action) {
        events.add(new Event(nowMs + delayMs, scheduledCount++, action));
    }

    /** Runs the next event if it is due by {@code deadlineMs}. Otherwise advances to the deadline and returns false. */
    public boolean runNextEvent(long deadlineMs) {
        Event event = events.peek();
        if (event == null || event.timeMs() > deadlineMs) {
            nowMs = Math.max(nowMs, deadlineMs);
            return false;
        }
        events.remove();
        nowMs = event.timeMs();
        event.action().run();
        return true;
    }

    /** Runs events until {@code condition} holds or {@code timeoutMs} has elapsed, and returns whether it holds. */
    public boolean runUntil(BooleanSupplier condition, long timeoutMs) {
        long deadlineMs = nowMs + timeoutMs;
        while (!condition.getAsBoolean()) {
            if (!runNextEvent(deadlineMs)) {
                return false;
            }
        }
        return true;
    }

    /** Runs all events of the next {@code durationMs}. */
    public void runFor(long durationMs) {
        runUntil(() -> false, durationMs);
    }
}
