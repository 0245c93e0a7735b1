package dev.attest.faults.simulation;

import dev.attest.runtime.Clock;
import dev.attest.testkit.simulation.Scheduler;

/** One process's clock: it has its own origin and rate, and can jump. Its monotonic time only jumps forward. */
final class SkewedClock implements Clock {
    private final Scheduler scheduler;
    private final long ratePercent;
    private long monotonicOffsetMs;
    private long epochOffsetMs;

    SkewedClock(Scheduler scheduler) {
        this.scheduler = scheduler;
        ratePercent = scheduler.getRandom().nextLong(90, 111);
        monotonicOffsetMs = scheduler.getRandom().nextLong(-1_000_000_000, 1_000_000_000);
    }

    @Override
    public long getMonotonicMs() {
        return monotonicOffsetMs + scheduler.getMonotonicMs() * ratePercent / 100;
    }

    @Override
    public long getEpochMs() {
        return scheduler.getEpochMs() + epochOffsetMs;
    }

    /** Returns the virtual time in which this clock advances by at least {@code durationMs}. */
    long convertToVirtualMs(long durationMs) {
        return (durationMs * 100 + ratePercent - 1) / ratePercent;
    }

    void advanceMonotonicTime(long durationMs) {
        monotonicOffsetMs += durationMs;
    }

    void setEpochOffsetMs(long epochOffsetMs) {
        this.epochOffsetMs = epochOffsetMs;
    }
}
