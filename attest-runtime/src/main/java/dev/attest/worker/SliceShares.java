package dev.attest.worker;

/**
 * Shares a thread in proportion to its tasks' input lags. After an outage the lags are in proportion to the input
 * rates, so with equal shares the wait of a busy task would keep growing until all others had caught up.
 */
final class SliceShares {
    private static final int MAX_EXTRA_SLICE_COUNT = 3;

    private long previousMeanLag;
    private long totalLag;
    private int taskCount;

    void startStep() {
        previousMeanLag = taskCount == 0 ? 0 : totalLag / taskCount;
        totalLag = 0;
        taskCount = 0;
    }

    /** Returns the slices beyond the first for a task with {@code inputLag}. Called once per step for each busy task. */
    int countExtraSlices(long inputLag) {
        totalLag += inputLag;
        taskCount++;
        // A task with the mean lag gets two slices, so that the lighter ones can get less than their equal share.
        return previousMeanLag == 0 ? 0 : (int) Math.min(MAX_EXTRA_SLICE_COUNT, 3 * inputLag / (2 * previousMeanLag));
    }
}
