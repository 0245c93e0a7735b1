package dev.attest.dsl;

import java.time.Duration;

/**
 * Windows whose first and last milliseconds are {@code timeDifference} apart. One ends with each record of a key, and one starts
 * just after it, unless it would be empty. None starts before the epoch.
 *
 * @param grace the stream time after a window's end for which it still accepts records
 */
public record SlidingWindows(Duration timeDifference, Duration grace) {
    public SlidingWindows {
        Durations.checkRange("timeDifference", timeDifference, 0);
        Durations.checkRange("grace", grace, 0);
    }

    public static SlidingWindows ofTimeDifferenceAndGrace(Duration timeDifference, Duration grace) {
        return new SlidingWindows(timeDifference, grace);
    }
}
