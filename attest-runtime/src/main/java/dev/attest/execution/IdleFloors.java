package dev.attest.execution;

import dev.attest.api.Application;
import dev.attest.program.ExecutionContext;
import dev.attest.program.LogQueries;
import dev.attest.program.LogicalTime;
import dev.attest.program.Watermarks;
import dev.attest.runtime.Clock;
import dev.attest.runtime.Request;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Requests the floors of a task's sources. A floor is the round after the highest source time of any task, but at most the
 * brokers' clock less the maximum delay. Both are read before the partition's end offset, so a floor applies only to records
 * that were written after them.
 */
final class IdleFloors {
    private static final long MIN_READING_INTERVAL_MS = 10;
    private static final int BATCHES_PER_STEP = 2;
    private static final long MAX_READING_INTERVAL_MS = 250;

    private final List<SourceCaller> sources;
    private final List<StageCaller> stages;
    private final long maxDelayMs;
    private final @Nullable IdleTime idleTime;
    private final LogQueries queries;
    private final Clock clock;

    /** The highest time of this task's own calls that wait for a floor. Those of other tasks arrive with the watermarks. */
    private LogicalTime awaitedTime = LogicalTime.MIN;

    /** The sources that have waited for a watermark. */
    private final List<SourceCaller> leadingSources = new ArrayList<>();

    private @Nullable Request<Long> reading;
    private long readingStartMs = Long.MIN_VALUE;
    private long brokerTimeMs;

    IdleFloors(Application application, Callers callers, TaskTime time, ExecutionContext context) {
        sources = callers.sources;
        stages = callers.stages;
        maxDelayMs = application.eventTime().getEffectiveMaxDelay().toMillis();
        idleTime = application.maxIdleDelay() == null
                ? null
                : new IdleTime(application.maxIdleDelay(), List.of(), null, time, context);
        queries = context.queries();
        clock = context.clock();
    }

    /** Notes that the head of {@code source} waits for a floor. One floor then covers all its fetched records. */
    void awaitFloor(SourceCaller source) {
        if (awaitedTime.isBefore(source.getCallKey().time())) {
            long fetchedTimeMs = source.findLatestFetchedTimeMs();
            awaitedTime = LogicalTime.max(source.getCallKey().time(), LogicalTime.fromTimestamp(fetchedTimeMs));
        }
    }

    /** Makes {@link #readAhead} include {@code source}. */
    void addLeadingSource(SourceCaller source) {
        if (!leadingSources.contains(source)) {
            leadingSources.add(source);
        }
    }

    /**
     * Requests the floors for up to {@code maxBytes} of a backlog before its records wait for them. A watermark takes several commits,
     * and would otherwise release one batch ({@code journal/stage-cpu.md}). Returns whether it has read any.
     */
    boolean readAhead(long maxBytes) {
        boolean hasRead = false;
        for (SourceCaller source : leadingSources) {
            for (int count = 0; count < BATCHES_PER_STEP; count++) {
                long timeMs = source.readAhead(maxBytes / leadingSources.size());
                if (timeMs < 0) {
                    break;
                }
                awaitedTime = LogicalTime.max(awaitedTime, LogicalTime.fromTimestamp(timeMs));
                hasRead = true;
            }
        }
        return hasRead;
    }

    /** With {@code advanceTimeWhenIdle}, lets the brokers' clock count as a source's time once it makes one of {@code callers} due. */
    void awaitIdleTime(List<Caller> callers) {
        if (idleTime == null) {
            return;
        }
        LogicalTime reachedTime =
                LogicalTime.max(awaitedTime, queries.getWatermarks().getHighestTime());
        long dueMs = Long.MAX_VALUE;
        for (Caller caller : callers) {
            LogicalTime time = caller instanceof StageCaller stage
                    ? stage.getInput().getFirstTime()
                    : caller.getHead().time();
            if (!(caller instanceof SourceCaller) && reachedTime.isBefore(time)) {
                dueMs = Math.min(dueMs, time.ms());
            }
        }
        awaitedTime = LogicalTime.max(awaitedTime, new LogicalTime(idleTime.pollTimeMs(dueMs), -1, 0));
    }

    LogicalTime getAwaitedTime() {
        return awaitedTime;
    }

    /** Starts the requests that are due. */
    void requestFloors(LogicalTime stopTime) {
        for (SourceCaller source : sources) {
            if (source.getBlockedTimestampMs() >= 0
                    && awaitedTime.isBefore(LogicalTime.fromTimestamp(source.getBlockedTimestampMs()))) {
                awaitedTime = LogicalTime.fromTimestamp(source.findLatestFetchedTimeMs());
            }
        }
        Watermarks watermarks = queries.getWatermarks();
        LogicalTime goal =
                LogicalTime.max(awaitedTime, watermarks.getHighestTime()).toNextRound();
        if (stopTime.isBefore(LogicalTime.MAX)) {
            goal = stopTime;
        }
        for (StageCaller stage : stages) {
            requestStageFloor(stage, LogicalTime.min(goal, stage.getWatermark()));
        }
        LogicalTime floor = null;
        for (SourceCaller source : sources) {
            if (!source.needsFloor(goal)) {
                continue;
            }
            floor = floor == null ? computeFloor(goal) : floor;
            if (!source.needsFloor(floor)) {
                continue;
            }
            if (!source.isHandoverPending()) {
                source.requestFloor(floor);
            } else if (!source.hasStartedHandover()
                    && !watermarks.listStartedHandovers().contains(source.getTopic())) {
                // Once one task has begun, time waits for all, or its backlog would make the others' records late.
                source.raiseFloor(floor);
                queries.scheduleWakeup(0);
            }
        }
    }

    /** The watermark limits a stage's time, so its floor need not stop at {@code goal}. */
    private void requestStageFloor(StageCaller stage, LogicalTime goal) {
        if (stage.needsFloor(goal)) {
            LogicalTime floor = LogicalTime.max(
                    computeFloor(goal),
                    LogicalTime.fromTimestamp(Math.max(0, queries.getBrokerTimeLowerBoundMs()) - maxDelayMs));
            if (stage.needsFloor(floor)) {
                stage.requestFloor(floor);
            }
        }
    }

    private LogicalTime computeFloor(LogicalTime goal) {
        if (Math.max(0, queries.getBrokerTimeLowerBoundMs()) - maxDelayMs > goal.ms()) {
            return goal;
        }
        pollBrokerTime(goal.ms() + maxDelayMs + 1);
        return LogicalTime.min(goal, LogicalTime.fromTimestamp(brokerTimeMs - maxDelayMs));
    }

    /** Renews {@link #brokerTimeMs} when it can have reached {@code requiredMs}, and at intervals until then. */
    private void pollBrokerTime(long requiredMs) {
        if (reading != null && !reading.poll()) {
            return;
        }
        if (reading != null) {
            reading = null;
            brokerTimeMs = Math.max(0, queries.getBrokerTimeLowerBoundMs());
        }
        long intervalMs = requiredMs <= brokerTimeMs
                ? MAX_READING_INTERVAL_MS
                : Math.max(MIN_READING_INTERVAL_MS, Math.min(MAX_READING_INTERVAL_MS, requiredMs - brokerTimeMs));
        long nowMs = clock.getMonotonicMs();
        if (nowMs >= readingStartMs + intervalMs) {
            readingStartMs = nowMs;
            reading = queries.requestBrokerTimeMs();
        } else {
            queries.scheduleWakeup(readingStartMs + intervalMs - nowMs);
        }
    }
}
