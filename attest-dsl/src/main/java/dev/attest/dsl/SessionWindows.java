package dev.attest.dsl;

import java.time.Duration;

/**
 * Sessions: the records of a key of which each is at most {@code inactivityGap} from the next.
 *
 * @param grace the stream time after that gap for which a session still accepts records
 */
public record SessionWindows(Duration inactivityGap, Duration grace) {
    public SessionWindows {
        Durations.checkRange("inactivityGap", inactivityGap, 1);
        Durations.checkRange("grace", grace, 0);
    }

    public static SessionWindows ofInactivityGapAndGrace(Duration inactivityGap, Duration grace) {
        return new SessionWindows(inactivityGap, grace);
    }
}
