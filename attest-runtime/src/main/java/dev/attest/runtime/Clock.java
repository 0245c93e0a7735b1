package dev.attest.runtime;

/** The runtime's only source of time. Safety never depends on it. */
public interface Clock {
    Clock SYSTEM = new Clock() {
        @Override
        public long getMonotonicMs() {
            return System.nanoTime() / 1_000_000;
        }

        @Override
        public long getEpochMs() {
            return System.currentTimeMillis();
        }
    };

    /** Returns milliseconds from an arbitrary origin, for intervals within one process. */
    long getMonotonicMs();

    long getEpochMs();
}
