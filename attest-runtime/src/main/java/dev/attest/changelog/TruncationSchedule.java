package dev.attest.changelog;

import dev.attest.store.CommitHeader;
import org.jspecify.annotations.Nullable;

/**
 * The truncation delay of one partition as a task attribute, so that it continues across restarts and moves.
 *
 * @param dueOffset a first needed offset whose delay has passed
 * @param sampledOffset the first needed offset at {@code sampleTimeMs} of the brokers' clock
 */
record TruncationSchedule(long dueOffset, long sampledOffset, long sampleTimeMs) {
    private static final String VERSION_PREFIX = "1;";

    /** Each change of an attribute repeats the schema in the changelog. */
    private static final long MIN_INTERVAL_MS = 10_000;

    static @Nullable TruncationSchedule parseAttribute(CommitHeader commit, String name) {
        String value = commit.progress().attributes().get(name);
        if (value == null || !value.startsWith(VERSION_PREFIX)) {
            return null;
        }
        String[] fields = value.split(";", -1);
        return new TruncationSchedule(Long.parseLong(fields[1]), Long.parseLong(fields[2]), Long.parseLong(fields[3]));
    }

    String formatAttribute() {
        return VERSION_PREFIX + dueOffset + ";" + sampledOffset + ";" + sampleTimeMs;
    }

    TruncationSchedule advanceTo(long firstNeededOffset, long timeMs, long delayMs) {
        long intervalMs = Math.max(MIN_INTERVAL_MS, delayMs);
        if (firstNeededOffset < sampledOffset || sampleTimeMs - timeMs > intervalMs) {
            // The topic was replaced, or the position or the clock was moved back.
            return new TruncationSchedule(0, firstNeededOffset, timeMs);
        }
        return timeMs - sampleTimeMs < intervalMs || firstNeededOffset == dueOffset
                ? this
                : new TruncationSchedule(sampledOffset, firstNeededOffset, timeMs);
    }
}
