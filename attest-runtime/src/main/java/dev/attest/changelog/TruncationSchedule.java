package dev.attest.changelog;

import dev.attest.store.CommitHeader;
import org.jspecify.annotations.Nullable;

/**
 * The truncation delay of one partition as a task attribute, so that it continues across restarts and moves.
 *
 * @param dueOffset a first needed offset whose delay has passed
 * @param sampledOffset the first needed offset at {@code sampleTimeMs} of the brokers' clock
 * @param sampleWorkerTimeMs the workers' clock at that time, or 0 if unknown
 */
record TruncationSchedule(long dueOffset, long sampledOffset, long sampleTimeMs, long sampleWorkerTimeMs) {
    private static final String VERSION_PREFIX = "1;";

    /** Each change of an attribute repeats the schema in the changelog. */
    private static final long MIN_INTERVAL_MS = 10_000;

    static @Nullable TruncationSchedule parseAttribute(CommitHeader commit, String name) {
        String value = commit.progress().attributes().get(name);
        if (value == null || !value.startsWith(VERSION_PREFIX)) {
            return null;
        }
        String[] fields = value.split(";", -1);
        return new TruncationSchedule(
                Long.parseLong(fields[1]),
                Long.parseLong(fields[2]),
                Long.parseLong(fields[3]),
                fields.length > 4 ? Long.parseLong(fields[4]) : 0);
    }

    String formatAttribute() {
        return VERSION_PREFIX + dueOffset + ";" + sampledOffset + ";" + sampleTimeMs + ";" + sampleWorkerTimeMs;
    }

    TruncationSchedule advanceTo(long firstNeededOffset, long timeMs, long workerTimeMs, long delayMs) {
        long intervalMs = Math.max(MIN_INTERVAL_MS, delayMs);
        if (firstNeededOffset < sampledOffset || sampleTimeMs - timeMs > intervalMs) {
            // The topic was replaced, or the position or the clock was moved back.
            return new TruncationSchedule(0, firstNeededOffset, timeMs, workerTimeMs);
        }
        // A step of one clock does not shorten the delay, and an owner with a far slower clock does not stop it.
        long elapsedMs = Math.min(timeMs - sampleTimeMs, Math.abs(workerTimeMs - sampleWorkerTimeMs));
        return elapsedMs < intervalMs || firstNeededOffset == dueOffset
                ? this
                : new TruncationSchedule(sampledOffset, firstNeededOffset, timeMs, workerTimeMs);
    }
}
