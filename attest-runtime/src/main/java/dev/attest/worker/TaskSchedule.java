package dev.attest.worker;

import dev.attest.runtime.Scheduling;

/** One task's wakeups and deadlines. They also reach its loop, which skips the task until one of them is due. */
class TaskSchedule implements Scheduling {
    /** The steps without an event run the stores' maintenance and refresh the reports. */
    private static final int IDLE_STEPS_PER_MS = 2;

    /** Up to this many tasks, an idle step of all is too cheap to be worth skipping. */
    private static final int MAX_POLLED_TASK_COUNT = 32;

    private static final long MAX_IDLE_INTERVAL_MS = 1_000;

    private final Scheduling loop;
    private volatile boolean isWoken;
    private long nextStepMs = Long.MIN_VALUE;

    TaskSchedule(Scheduling loop) {
        this.loop = loop;
    }

    final boolean isDue(long nowMs) {
        return nowMs >= nextStepMs || isWoken;
    }

    /** Precedes each step of the task, whose loop has {@code taskCount} tasks. */
    final void startStep(int taskCount) {
        isWoken = false;
        nextStepMs =
                getNowMs() + Math.min(MAX_IDLE_INTERVAL_MS, (taskCount - MAX_POLLED_TASK_COUNT) / IDLE_STEPS_PER_MS);
    }

    /** Includes the task in the loop's next step, without scheduling one. */
    final void joinNextStep() {
        nextStepMs = Long.MIN_VALUE;
    }

    @Override
    public final long getNowMs() {
        return loop.getNowMs();
    }

    @Override
    public final void scheduleStep(long delayMs) {
        nextStepMs = Math.min(nextStepMs, getNowMs() + Math.min(delayMs, MAX_IDLE_INTERVAL_MS));
        loop.scheduleStep(delayMs);
    }

    @Override
    public final void wake() {
        isWoken = true;
        loop.wake();
    }
}
