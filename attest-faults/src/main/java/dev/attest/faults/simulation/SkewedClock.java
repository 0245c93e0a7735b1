package dev.attest.faults.simulation;

import dev.attest.runtime.Clock;
import dev.attest.testkit.simulation.Scheduler;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/** One process's clock: it has its own origin and rate, and can jump. Its monotonic time only jumps forward. */
final class SkewedClock implements Clock {
    private static final long MAX_LEAD_MS = 5;

    /** By the slow clock, every timestamp of a workload is too far ahead; by the fast one, none is. */
    private static final List<Integer> EPOCH_OFFSETS_DAYS = List.of(0, 0, -60, 400);

    static final long MIN_EPOCH_OFFSET_MS =
            Duration.ofDays(Collections.min(EPOCH_OFFSETS_DAYS)).toMillis();

    private final Scheduler scheduler;
    private long ratePercent;
    private double tickProbability;
    private long lastMs;
    private long monotonicOffsetMs;
    private long epochOffsetMs;

    SkewedClock(Scheduler scheduler) {
        this.scheduler = scheduler;
        ratePercent = scheduler.getRandom().nextLong(90, 111);
        tickProbability = scheduler.drawElement(List.of(0.0, 0.05, 0.5));
        monotonicOffsetMs = scheduler.getRandom().nextLong(-1_000_000_000, 1_000_000_000);
        epochOffsetMs = Duration.ofDays(
                        EPOCH_OFFSETS_DAYS.get(Math.floorMod(monotonicOffsetMs, EPOCH_OFFSETS_DAYS.size())))
                .toMillis();
    }

    @Override
    public long getMonotonicMs() {
        long baseMs = scheduler.getMonotonicMs() * ratePercent / 100;
        lastMs = Math.max(lastMs, baseMs);
        // Virtual time stands still during a step, but a real clock does not.
        if (lastMs < baseMs + MAX_LEAD_MS && scheduler.drawChance(tickProbability)) {
            lastMs++;
        }
        return monotonicOffsetMs + lastMs;
    }

    @Override
    public long getEpochMs() {
        return scheduler.getEpochMs() + epochOffsetMs;
    }

    /** Returns the virtual time in which this clock advances by at least {@code durationMs}. */
    long convertToVirtualMs(long durationMs) {
        return (durationMs * 100 + ratePercent - 1) / ratePercent;
    }

    /** Gives the monotonic time the rate of virtual time, for a test that measures durations. Must precede the first read. */
    void removeSkew() {
        ratePercent = 100;
        tickProbability = 0;
    }

    void advanceMonotonicTime(long durationMs) {
        monotonicOffsetMs += durationMs;
    }

    void setEpochOffsetMs(long epochOffsetMs) {
        this.epochOffsetMs = epochOffsetMs;
    }
}
