package dev.attest.faults.simulation;

import dev.attest.testkit.simulation.Scheduler;
import java.util.function.LongSupplier;

/** A thread of a simulated process. It can be paused between steps, and waits a random time for a processor. */
final class SimulatedThread {
    /** As a step's result: no step is due until the thread is woken. */
    static final long IDLE = Long.MAX_VALUE;

    private static final int MAX_STEPS_PER_MS = 10;

    private final Scheduler scheduler;
    private final long maxDelayMs;
    private final LongSupplier step;
    private long dueMs = IDLE;
    private long generation;
    private long stepCount;
    private int pauseCount;

    /** {@code step} does the work and returns the virtual time until the next step. */
    SimulatedThread(Scheduler scheduler, long maxDelayMs, LongSupplier step) {
        this.scheduler = scheduler;
        this.maxDelayMs = maxDelayMs;
        this.step = step;
    }

    long getStepCount() {
        return stepCount;
    }

    void wake() {
        scheduleStep(0);
    }

    boolean isPaused() {
        return pauseCount > 0;
    }

    void pause() {
        pauseCount++;
    }

    void resume() {
        pauseCount--;
        wake();
    }

    private void scheduleStep(long minDelayMs) {
        if (scheduler.getMonotonicMs() + minDelayMs >= dueMs) {
            return;
        }
        dueMs = scheduler.getMonotonicMs() + minDelayMs;
        long stepGeneration = ++generation;
        // Steps take time too, or a thread that always has work would stop the virtual clock.
        long stepMs = stepCount % MAX_STEPS_PER_MS == 0 ? 1 : 0;
        scheduler.schedule(minDelayMs + stepMs + scheduler.drawLogUniform(maxDelayMs), () -> {
            if (stepGeneration == generation) {
                runStep();
            }
        });
    }

    private void runStep() {
        dueMs = IDLE;
        if (pauseCount == 0) {
            stepCount++;
            long delayMs = step.getAsLong();
            if (delayMs != IDLE) {
                scheduleStep(delayMs);
            }
        }
    }
}
