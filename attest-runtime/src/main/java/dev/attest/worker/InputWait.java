package dev.attest.worker;

import java.util.ArrayDeque;

/**
 * Measures for how long a task's oldest uncommitted input has been available, from samples of the input's end. Records'
 * timestamps play no part. The result is a lower bound.
 */
final class InputWait {
    /** Samples are at least this fraction of the wait apart, so that their number grows with its logarithm. */
    private static final int RESOLUTION = 16;

    private record Sample(long timeMs, long endOffset) {}

    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

    /** Returns the wait in milliseconds. Both offsets are sums over the task's inputs. */
    long measureWaitMs(long committedOffset, long endOffset, long nowMs) {
        if (endOffset <= committedOffset) {
            reset();
            return 0;
        }
        while (!samples.isEmpty() && samples.getFirst().endOffset() <= committedOffset) {
            samples.removeFirst();
        }
        long waitMs = samples.isEmpty() ? 0 : nowMs - samples.getFirst().timeMs();
        if (samples.isEmpty()
                || (endOffset > samples.getLast().endOffset()
                        && nowMs - samples.getLast().timeMs() >= waitMs / RESOLUTION)) {
            samples.addLast(new Sample(nowMs, endOffset));
        }
        return waitMs;
    }

    void reset() {
        samples.clear();
    }
}
