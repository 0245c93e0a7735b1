package dev.attest.store.engine;

import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** Slows one merge to about a twentieth of its speed while tasks need the CPU to recover (journal/failover.md). */
final class MergePacer {
    private static final long WORK_NANOS = 2_000_000;
    private static final long SLEEP_NANOS = 4_000_000;
    private static final int SLEEPS_PER_PAUSE = 10;

    private final BooleanSupplier shouldYield;
    private final LongSupplier clock;
    private final LongConsumer sleep;
    private boolean hasStarted;
    private long resumedNanos;

    MergePacer(BooleanSupplier shouldYield) {
        this(shouldYield, System::nanoTime, LockSupport::parkNanos);
    }

    MergePacer(BooleanSupplier shouldYield, LongSupplier clock, LongConsumer sleep) {
        this.shouldYield = shouldYield;
        this.clock = clock;
        this.sleep = sleep;
    }

    /** The job calls this between two units of work. */
    void pauseIfDue() {
        if (hasStarted && clock.getAsLong() - resumedNanos < WORK_NANOS) {
            return;
        }
        for (int count = 0; hasStarted && count < SLEEPS_PER_PAUSE && shouldYield.getAsBoolean(); count++) {
            sleep.accept(SLEEP_NANOS);
        }
        hasStarted = true;
        resumedNanos = clock.getAsLong();
    }
}
