package dev.attest.execution;

import dev.attest.program.ExecutionContext;
import dev.attest.program.LogQueries;
import dev.attest.runtime.Clock;
import dev.attest.runtime.Request;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the stream time of a task without input. It takes a reading of the brokers' clock and only then requests the
 * ends of the inputs, so a task that has reached them has processed every record from before that reading. The worker's clocks
 * only select when it asks ({@code journal/idle-timers.md}).
 */
final class IdleTime {
    static final long NONE = -1;

    /** Limits the requests of a task with dense timers. */
    private static final long MIN_CHECK_INTERVAL_MS = 250;

    private record Check(
            long brokerTimeMs,
            List<Request<Long>> endOffsets,
            @Nullable Request<Boolean> probe) {}

    private final long maxDelayMs;
    private final List<InputQueue> queues;
    private final @Nullable InputLayout layout;
    private final TaskTime time;
    private final LogQueries queries;
    private final Clock clock;
    private @Nullable Request<Long> timeRequest;
    private long requestMonotonicMs;
    private long requestEpochMs;
    private long readingMs = NONE;
    private @Nullable Check check;
    private long nextCheckMs = Long.MIN_VALUE;

    /** {@code layout} is that of {@code queues}, or null if there are none. */
    IdleTime(
            Duration maxDelay,
            List<InputQueue> queues,
            @Nullable InputLayout layout,
            TaskTime time,
            ExecutionContext context) {
        maxDelayMs = maxDelay.toMillis();
        this.queues = queues;
        this.layout = layout;
        this.time = time;
        queries = context.queries();
        clock = context.clock();
    }

    /** Returns a time to which stream time may advance, or {@link #NONE}. Asks nothing until that could reach {@code dueMs}. */
    long pollTimeMs(long dueMs) {
        if (!queues.stream().allMatch(InputQueue::isCaughtUp)) {
            return NONE;
        }
        if (check == null && clock.getMonotonicMs() >= nextCheckMs) {
            long brokerTimeMs = pollBrokerTimeMs(dueMs);
            if (brokerTimeMs - maxDelayMs >= dueMs) {
                check = new Check(
                        brokerTimeMs,
                        queues.stream()
                                .map(queue -> queue.requestEndOffset(null))
                                .toList(),
                        layout == null ? null : layout.requestProbe());
            }
        }
        if (check == null
                || !hasReachedEnds(check.endOffsets())
                || (check.probe() != null && !check.probe().poll())) {
            return NONE;
        }
        long timeMs =
                TimeJumpCheck.limitIdleTimeMs(check.brokerTimeMs(), maxDelayMs, time, queries.getWorkerTimeMs(clock));
        check = null;
        nextCheckMs = clock.getMonotonicMs() + MIN_CHECK_INTERVAL_MS;
        return TimeJumpCheck.limitBySettings(timeMs, time, queries);
    }

    private boolean hasReachedEnds(List<Request<Long>> endOffsets) {
        for (int index = 0; index < queues.size(); index++) {
            Request<Long> endOffset = endOffsets.get(index);
            if (!endOffset.poll() || !queues.get(index).hasReached(endOffset.getResult())) {
                return false;
            }
        }
        return true;
    }

    /** Returns a time that the brokers' clock has passed. */
    private long pollBrokerTimeMs(long dueMs) {
        if (timeRequest != null && timeRequest.poll()) {
            readingMs = timeRequest.getResult();
            timeRequest = null;
        }
        long lowerBoundMs = Math.max(0, queries.getBrokerTimeLowerBoundMs());
        if (timeRequest == null && lowerBoundMs - maxDelayMs < dueMs && mayBeDue(dueMs)) {
            requestMonotonicMs = clock.getMonotonicMs();
            requestEpochMs = clock.getEpochMs();
            timeRequest = queries.requestBrokerTimeMs();
        }
        return lowerBoundMs;
    }

    /** The monotonic clock stops while a machine is suspended, and the other one can step back. */
    private boolean mayBeDue(long dueMs) {
        long elapsedMs = Math.max(clock.getMonotonicMs() - requestMonotonicMs, clock.getEpochMs() - requestEpochMs);
        return readingMs == NONE ? dueMs != Long.MAX_VALUE : readingMs + elapsedMs - maxDelayMs >= dueMs;
    }
}
