package dev.attest.dsl;

import java.time.Duration;

/**
 * Tumbling or hopping windows, which start at non-negative multiples of {@code advance} since the epoch.
 *
 * @param advance at least 1/1,000 of {@code size}, and at most {@code size}
 * @param grace the stream time after a window's end for which it still accepts records
 */
public record TimeWindows(Duration size, Duration advance, Duration grace) {
    public TimeWindows {
        Durations.checkRange("size", size, 1);
        Durations.checkRange("advance", advance, 1);
        Durations.checkRange("grace", grace, 0);
    }

    /** Returns tumbling windows. */
    public static TimeWindows ofSizeAndGrace(Duration size, Duration grace) {
        return new TimeWindows(size, size, grace);
    }

    /** Returns hopping windows of the same size, one of which starts every {@code interval}. */
    public TimeWindows advanceBy(Duration interval) {
        return new TimeWindows(size, interval, grace);
    }
}
