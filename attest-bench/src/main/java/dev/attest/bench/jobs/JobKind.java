package dev.attest.bench.jobs;

import java.util.Locale;

/** The timed jobs. An event has a card as its key and {@code amount,merchant} as its value. */
public enum JobKind {
    /** Emits the number of the card's events in the last window, up to {@link #MAX_SCANNED_COUNT}. */
    SCANS,
    /** A card's event starts a timeout of one window, and its next event cancels it. Emits both outcomes. */
    TIMERS,
    /** Emits the sum of each card's amounts when its tumbling window closes. */
    WINDOWS,
    /** Like {@link #WINDOWS}, with four overlapping windows. */
    HOPPING,
    /** Appends the card's owner, from a table of {@code owner,version} that a fifth of all events update. */
    JOINS,
    /** Repartitions by merchant, and emits the merchant's event count. */
    REPARTITION;

    public static final int MAX_SCANNED_COUNT = 20;

    /** Deadlines are multiples of this, so that a punctuator of Kafka Streams can fire many at once. */
    public static final long TIMER_RESOLUTION_MS = 1_000;

    public long getAdvanceMs(long windowMs) {
        return this == HOPPING ? windowMs / 4 : windowMs;
    }

    public static long computeDeadlineMs(long timestampMs, long windowMs) {
        return (timestampMs + windowMs) / TIMER_RESOLUTION_MS * TIMER_RESOLUTION_MS;
    }

    public static String getFirstField(String value) {
        return value.substring(0, value.indexOf(','));
    }

    public static String getSecondField(String value) {
        return value.substring(value.indexOf(',') + 1);
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
