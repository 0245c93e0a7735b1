package dev.attest.membership;

import dev.attest.runtime.Speed;
import org.jspecify.annotations.Nullable;

/**
 * How fast a worker is, and how long its input waits. A worker has none before its first measurement.
 *
 * @param isRecent whether {@code speed} was measured in the last seconds, and twice in a row if it is slow
 * @param isBottleneck whether input has waited while its speed was slow, and the worker has not recovered since
 * @param waitMs the longest time for which uncommitted input of a running task has been available
 * @param recordsPerSecond the rate at which it has processed input in the last second
 */
public record SpeedReport(Speed speed, boolean isRecent, boolean isBottleneck, long waitMs, long recordsPerSecond) {
    /** The wait from which a worker measures its speed, and pauses its new copies. */
    public static final long MIN_SUSPECT_WAIT_MS = 500;

    /** The wait from which a worker is lagging. */
    public static final long MIN_LAGGING_WAIT_MS = 1_000;

    /** The wait from which a worker is compared with others, whatever its speed. */
    static final long MIN_COMPARED_WAIT_MS = 2_000;

    /** A worker has recovered after this long with normal results. */
    public static final long RECOVERY_MS = 10_000;

    public boolean isLagging() {
        return waitMs >= MIN_LAGGING_WAIT_MS;
    }

    /** Returns {@code speed} if it is a bottleneck and still slow, and else null. */
    public @Nullable Speed findBottleneck() {
        return isBottleneck && speed.isSlow() ? speed : null;
    }

    /** Returns whether the workers that could take its tasks should measure their speed. */
    boolean needsComparison() {
        return isBottleneck || waitMs >= MIN_COMPARED_WAIT_MS || (speed.isSlow() && waitMs >= MIN_SUSPECT_WAIT_MS);
    }

    /** Returns whether {@code next} starts a comparison or answers one. */
    static boolean hasUrgentChange(@Nullable SpeedReport previous, @Nullable SpeedReport next) {
        return next != null
                && hasStateChanged(previous, next)
                && (previous == null || next.needsComparison() || (next.isRecent && !previous.isRecent));
    }

    /** Returns whether {@code next} differs in more than its wait and its rate. */
    static boolean hasStateChanged(@Nullable SpeedReport previous, @Nullable SpeedReport next) {
        return next != null
                && (previous == null
                        || !previous.speed.equals(next.speed)
                        || previous.isRecent != next.isRecent
                        || previous.isBottleneck != next.isBottleneck
                        || previous.isLagging() != next.isLagging());
    }
}
