package dev.attest.execution;

import dev.attest.program.LogQueries;
import dev.attest.program.SettingsGate;
import dev.attest.runtime.Clock;
import dev.attest.runtime.Request;
import dev.attest.runtime.Stall;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Delays an advance of a task's time that the brokers' clock permits and the workers' does not. Either can be wrong, and the
 * advance would expire entries for good. The brokers' clock still decides the result ({@code journal/fast-broker-clock.md}).
 * It also applies the limit of the {@link SettingsGate}.
 */
final class TimeJumpCheck {
    private static final long READING_INTERVAL_MS = 1_000;
    private static final long SETTINGS_POLL_INTERVAL_MS = 100;

    /** The workers' time can decrease by this much without changing the verdict on a task's time. */
    private static final long HYSTERESIS_MS = 600_000;

    private final TaskTime time;
    private final LogQueries queries;
    private final Clock clock;
    private long limitMs;
    private @Nullable Request<Long> reading;
    private long nextReadingMs = Long.MIN_VALUE;

    TimeJumpCheck(TaskTime time, LogQueries queries, Clock clock) {
        this.time = time;
        this.queries = queries;
        this.clock = clock;
    }

    /**
     * Returns the highest time that needs no wait. A task's time passes the workers' limit only with its first timestamp, or
     * under other workers. That is the ordinary input of slow workers, so from then on only a jump or the limit of the {@link
     * ClockLead} waits, unless a {@link ClockDispute} is open.
     */
    static long computeLimitMs(TaskTime time, long workerTimeMs) {
        long latestMs = time.getLatestTimeMs();
        time.getClockLead().update(workerTimeMs, latestMs);
        if (latestMs == 0) {
            return Long.MAX_VALUE;
        }
        long workerLimitMs = workerTimeMs + TaskTime.MAX_LEAD_MS;
        return latestMs > workerLimitMs + HYSTERESIS_MS && !time.isClockDisputed()
                ? Math.max(
                        latestMs,
                        Math.min(
                                latestMs + TaskTime.MAX_LEAD_MS,
                                time.getClockLead().computeLimitMs(workerTimeMs)))
                : Math.max(latestMs, workerLimitMs);
    }

    /** Returns the time {@code delayMs} before {@code brokerTimeMs} or, if that must wait, one that has passed by either clock. */
    static long limitIdleTimeMs(long brokerTimeMs, long delayMs, TaskTime time, long workerTimeMs) {
        return (brokerTimeMs - delayMs > computeLimitMs(time, workerTimeMs) ? workerTimeMs : brokerTimeMs) - delayMs;
    }

    /** Returns the latest time up to {@code timeMs} that the {@link SettingsGate} permits. */
    static long limitBySettings(long timeMs, TaskTime time, LogQueries queries) {
        SettingsGate.Limit limit = queries.getSettingsGate().findLimit(time.getStreamTimeMs());
        return limit == null ? timeMs : Math.min(timeMs, limit.timeMs() - 1);
    }

    /** Returns whether {@code timestampMs}, which is valid by the brokers' clock, must wait. */
    boolean isDisputed(long timestampMs) {
        if (timestampMs > limitMs || limitMs == Long.MAX_VALUE) {
            limitMs = limitBySettings(computeLimitMs(time, queries.getWorkerTimeMs(clock)), time, queries);
        }
        return timestampMs > limitMs;
    }

    /** Makes the next record read the worker's clock again. */
    void resetLimit() {
        limitMs = 0;
    }

    /** Returns a wait that ends once either clock is corrected, or the worker's has advanced far enough. */
    PendingAnswerException createWait(long timestampMs) {
        SettingsGate.Limit limit = queries.getSettingsGate().findLimit(time.getStreamTimeMs());
        if (limit != null && timestampMs >= limit.timeMs()) {
            return createSettingsWait(limit);
        }
        reading = null;
        return new PendingAnswerException(
                "a correction of the brokers' clock or the workers': its timestamp "
                        + Instant.ofEpochMilli(timestampMs) + " is valid by the former, but the latter was at "
                        + Instant.ofEpochMilli(queries.getWorkerTimeMs(clock)),
                () -> !isDisputed(timestampMs) || pollInvalid(timestampMs),
                Stall.Cause.CLOCK_DISAGREEMENT);
    }

    private PendingAnswerException createSettingsWait(SettingsGate.Limit limit) {
        queries.scheduleWakeup(SETTINGS_POLL_INTERVAL_MS);
        return new PendingAnswerException(
                "task " + limit.task() + " to accept the change of a setting at " + Instant.ofEpochMilli(limit.timeMs())
                        + ". If it has passed that time, follow the advice of its halt",
                () -> {
                    queries.scheduleWakeup(SETTINGS_POLL_INTERVAL_MS);
                    return !limit.equals(queries.getSettingsGate().findLimit(time.getStreamTimeMs()));
                },
                Stall.Cause.UPGRADE_PENDING);
    }

    private boolean pollInvalid(long timestampMs) {
        if (reading == null && clock.getMonotonicMs() >= nextReadingMs) {
            nextReadingMs = clock.getMonotonicMs() + READING_INTERVAL_MS;
            reading = queries.requestBrokerTimeMs();
        }
        if (reading == null || !reading.poll()) {
            return false;
        }
        long brokerTimeMs = reading.getResult();
        reading = null;
        return timestampMs > brokerTimeMs + TaskTime.MAX_LEAD_MS;
    }
}
