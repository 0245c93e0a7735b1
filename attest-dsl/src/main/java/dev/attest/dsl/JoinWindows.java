package dev.attest.dsl;

import java.time.Duration;

/**
 * Matches a record of the left stream with those of the right one from {@code before} earlier to {@code after} later, inclusive.
 *
 * @param grace the stream time after a record's timestamp until which it finds all its matches
 */
public record JoinWindows(Duration before, Duration after, Duration grace) {
    public JoinWindows {
        Durations.checkRange("before", before, 0);
        Durations.checkRange("after", after, 0);
        Durations.checkRange("grace", grace, 0);
    }

    /** Returns windows that reach equally far in both directions. */
    public static JoinWindows ofTimeDifferenceAndGrace(Duration timeDifference, Duration grace) {
        return new JoinWindows(timeDifference, timeDifference, grace);
    }

    /** Returns these windows with another limit for an earlier record of the right stream. */
    public JoinWindows before(Duration timeDifference) {
        return new JoinWindows(timeDifference, after, grace);
    }

    /** Returns these windows with another limit for a later record of the right stream. */
    public JoinWindows after(Duration timeDifference) {
        return new JoinWindows(before, timeDifference, grace);
    }
}
