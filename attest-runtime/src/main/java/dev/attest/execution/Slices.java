package dev.attest.execution;

import dev.attest.runtime.Clock;
import java.util.function.LongSupplier;

/** Repeats a step until a task has used its share of the thread. */
final class Slices {
    /** The work of a slice, in units of one small record or one timer. */
    private static final int SLICE_UNITS = 512;

    private static final int VALUE_BYTES_PER_UNIT = 256;

    /** Ends the slice of a slow processor early. */
    private static final long SLICE_TIMEOUT_MS = 2;

    private static final int UNITS_PER_CLOCK_READ = 32;

    private final TaskScope scope;
    private final Clock clock;
    private boolean hasUndrainedWork;

    Slices(TaskScope scope, Clock clock) {
        this.scope = scope;
        this.clock = clock;
    }

    static long computeUnits(int valueBytes) {
        return 1L + valueBytes / VALUE_BYTES_PER_UNIT;
    }

    /** Returns whether {@code step}, which returns its units of work, did any. */
    boolean runSlice(LongSupplier step) {
        // The clock is first read after the first step, because most calls on a worker with many tasks find no work.
        long deadlineMs = Long.MAX_VALUE;
        long units = 0;
        long nextClockRead = 1;
        while (units < SLICE_UNITS && !scope.isRemovalApplied()) {
            long stepUnits = step.getAsLong();
            if (stepUnits == 0) {
                break;
            }
            hasUndrainedWork = true;
            units += stepUnits;
            if (scope.getAccess().isOverdue()) {
                break;
            }
            if (units >= nextClockRead) {
                long nowMs = clock.getMonotonicMs();
                if (nowMs >= deadlineMs) {
                    break;
                }
                deadlineMs = Math.min(deadlineMs, nowMs + SLICE_TIMEOUT_MS);
                nextClockRead = Math.min(2 * units, units + UNITS_PER_CLOCK_READ);
            }
        }
        return units > 0;
    }

    boolean hasUndrainedWork() {
        return hasUndrainedWork;
    }

    void setUndrainedWork(boolean value) {
        hasUndrainedWork = value;
    }
}
