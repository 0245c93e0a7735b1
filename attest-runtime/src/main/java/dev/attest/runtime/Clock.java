package dev.attest.runtime;

import java.util.concurrent.ThreadLocalRandom;

/** The runtime's only source of time. Safety never depends on it. */
public interface Clock {
    Clock SYSTEM = new Clock() {
        /** Keeps the ticks of the processes on one machine apart. */
        private final long phaseMs = ThreadLocalRandom.current().nextInt(1_000);

        @Override
        public long getMonotonicMs() {
            return System.nanoTime() / 1_000_000 + phaseMs;
        }

        @Override
        public long getEpochMs() {
            return System.currentTimeMillis();
        }
    };

    /**
     * Returns the first multiple of {@code intervalMs} after {@code timeMs}. Periodic work on such ticks runs together,
     * and shares one wake-up of the core and its caches ({@code journal/steady-cpu.md}).
     */
    static long computeNextTickMs(long timeMs, long intervalMs) {
        return timeMs + intervalMs - Math.floorMod(timeMs, intervalMs);
    }

    /** Returns milliseconds from an arbitrary origin, for intervals within one process. */
    long getMonotonicMs();

    long getEpochMs();
}
