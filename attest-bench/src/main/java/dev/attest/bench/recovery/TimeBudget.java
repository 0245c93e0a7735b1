package dev.attest.bench.recovery;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;

/** Divides a run's time limit among its series. The time that a series leaves goes to the later ones. */
final class TimeBudget {
    /** Ends an injection that has not settled at the time limit. The values that it has reported stay valid. */
    static final class ExhaustedException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final InstantSource clock;
    private final Instant deadline;
    private int remainingSeriesCount;
    private int unmeasuredSeriesCount;

    TimeBudget(InstantSource clock, Duration limit, int seriesCount) {
        this.clock = clock;
        deadline = clock.instant().plus(limit);
        remainingSeriesCount = seriesCount;
        unmeasuredSeriesCount = seriesCount;
    }

    /** Returns the deadline of the next series. */
    Instant startSeries() {
        Instant now = clock.instant();
        return now.plus(Duration.between(now, deadline).dividedBy(remainingSeriesCount--));
    }

    void countMeasuredSeries() {
        unmeasuredSeriesCount--;
    }

    /** Returns the number of series without any injection. */
    int getUnmeasuredSeriesCount() {
        return unmeasuredSeriesCount;
    }

    boolean isExhausted() {
        return !clock.instant().isBefore(deadline);
    }
}
