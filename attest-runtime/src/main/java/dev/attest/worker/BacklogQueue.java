package dev.attest.worker;

import dev.attest.log.Cursor;
import java.util.ArrayDeque;
import java.util.BitSet;

/**
 * Runs the tasks with a {@linkplain Cursor#MIN_BACKLOG_OFFSETS backlog} one at a time, each until its fetched input or
 * its quantum ends. The task's keys then stay in the CPU cache, and a commit has fewer and larger parts
 * (journal/backlog.md). Tasks without a backlog still run in every step.
 */
final class BacklogQueue {
    static final int STEPS_PER_QUANTUM = 16;

    /** Bounds the wait of the other tasks and of the committer. */
    static final int MAX_SLICES_PER_STEP = 8;

    private final ArrayDeque<Integer> partitions = new ArrayDeque<>();
    private final BitSet queued = new BitSet();
    private int headStepCount;
    private boolean hasHeadProcessed;

    void startStep() {
        if (!partitions.isEmpty() && (!hasHeadProcessed || ++headStepCount == STEPS_PER_QUANTUM)) {
            queued.clear(partitions.removeFirst());
            headStepCount = 0;
        }
        hasHeadProcessed = false;
    }

    /** Returns whether the task of {@code partition} must skip this step. */
    boolean isWaiting(int partition) {
        return queued.get(partition) && partitions.getFirst() != partition;
    }

    /** Returns the slices beyond the first that a task takes over from the waiting ones. Called after its first. */
    int countExtraSlices(int partition, long inputLag) {
        if (inputLag < Cursor.MIN_BACKLOG_OFFSETS) {
            return 0;
        }
        if (!queued.get(partition)) {
            queued.set(partition);
            partitions.addLast(partition);
        }
        if (isWaiting(partition)) {
            return 0;
        }
        hasHeadProcessed = true;
        return Math.min(MAX_SLICES_PER_STEP, 2 * partitions.size()) - 1;
    }
}
