package dev.attest.worker;

/**
 * Divides one thread's steps between applying changelogs and processing input. The copies without a claim also have a
 * time limit, because a new JVM applies some 30 times more slowly than a warm one (journal/handover.md).
 */
final class RestoreBudget {
    /** About two milliseconds of applying. */
    private static final long BYTES_PER_STEP = 256 << 10;

    /** Without a running task to delay, longer slices keep a task's keys in the CPU cache (journal/rebuild.md). */
    private static final long UNSHARED_BYTES_PER_STEP = 4 << 20;

    private static final long STANDBY_MS_PER_STEP = 2;
    private static final long UNSHARED_STANDBY_MS_PER_STEP = 30;

    /** The time that claimed tasks with pending work get for each millisecond that the other copies took. */
    private static final int OWNER_TIME_FACTOR = 2;

    private long remainingBytes;
    private long remainingStandbyMs;
    private long standbyResumeMs = Long.MIN_VALUE;
    private boolean hasOwnerWorked;
    private boolean isOwner;
    private boolean hasApplied;
    private long taskStartMs;

    void startStep(boolean hasRunningTask, long nowMs) {
        remainingBytes = hasRunningTask ? BYTES_PER_STEP : UNSHARED_BYTES_PER_STEP;
        if (hasOwnerWorked && nowMs < standbyResumeMs) {
            remainingStandbyMs = 0;
        } else {
            remainingStandbyMs = hasRunningTask ? STANDBY_MS_PER_STEP : UNSHARED_STANDBY_MS_PER_STEP;
            standbyResumeMs = nowMs;
        }
        hasOwnerWorked = false;
    }

    void startTask(boolean holdsLease, long nowMs) {
        isOwner = holdsLease;
        hasApplied = false;
        taskStartMs = nowMs;
    }

    boolean isAvailable(long nowMs) {
        return remainingBytes > 0 && (isOwner || nowMs - taskStartMs < remainingStandbyMs);
    }

    void charge(long byteCount) {
        remainingBytes -= byteCount;
        hasApplied |= byteCount > 0;
    }

    void recordProcessing() {
        hasOwnerWorked = true;
    }

    /** Returns whether the task has used up a limit, so that the next step should start with the task after it. */
    boolean finishTask(long nowMs) {
        hasOwnerWorked |= isOwner && hasApplied;
        if (hasApplied && !isOwner) {
            remainingStandbyMs -= nowMs - taskStartMs;
            standbyResumeMs += (1 + OWNER_TIME_FACTOR) * (nowMs - taskStartMs);
            return remainingBytes <= 0 || remainingStandbyMs <= 0;
        }
        return remainingBytes <= 0;
    }
}
