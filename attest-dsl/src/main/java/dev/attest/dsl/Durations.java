package dev.attest.dsl;

import java.time.Duration;

/** The argument check that the kinds of windows share. */
final class Durations {
    private static final Duration MAX_DURATION = Duration.ofDays(36_500);

    private Durations() {}

    static void checkRange(String parameter, Duration value, long minimumMs) {
        if (value.compareTo(Duration.ofMillis(minimumMs)) < 0 || value.compareTo(MAX_DURATION) > 0) {
            throw new IllegalArgumentException(parameter + " is " + value + "; expected " + minimumMs + " ms to "
                    + MAX_DURATION.toDays() + " days");
        }
    }
}
