package dev.attest.execution;

import dev.attest.program.EventTimeState;
import dev.attest.program.LogicalTime;
import dev.attest.program.Watermarks;
import dev.attest.runtime.Request;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An ordered stage: the records that the task has received from it, and the task's promise as its writer. */
final class StageCaller extends InputCaller {
    private final StageInput input;
    private final @Nullable Duration feedbackDelay;
    private LogicalTime watermark = LogicalTime.MIN;
    private LogicalTime promise;

    /** The fetched records, whose position says from where on a floor applies. */
    private final InputQueue fetched;

    /** Other producers can write to a topic that is not managed. No watermark covers them, so it gets floors as a source does. */
    private LogicalTime floor;

    private LogicalTime requestedFloor = LogicalTime.MIN;
    private @Nullable Request<Long> floorOffset;

    StageCaller(
            StageInput input,
            InputQueue fetched,
            int index,
            List<InputRunner<?, ?>> inputs,
            NodeClock clock,
            @Nullable Duration feedbackDelay,
            EventTimeState.@Nullable Stage committed) {
        super(input.getRunner(), index, inputs, clock);
        this.input = input;
        this.feedbackDelay = feedbackDelay;
        this.fetched = fetched;
        floor = input.getRunner().isManaged() || isFeedback() ? LogicalTime.MAX : LogicalTime.MIN;
        promise = committed == null ? LogicalTime.MIN : committed.promise();
    }

    @Override
    boolean findHead() {
        if (floorOffset != null && floorOffset.poll() && input.getReadOffset() >= floorOffset.getResult()) {
            floor = requestedFloor;
            floorOffset = null;
        }
        LogicalTime firstTime = input.getFirstTime();
        LogicalTime limit = LogicalTime.min(watermark, floor);
        setHead(LogicalTime.min(firstTime, limit));
        return firstTime.isBefore(limit);
    }

    boolean isLimitedByFloor() {
        return floor.isBefore(watermark);
    }

    /** Returns whether {@link #requestFloor} could advance the floor towards {@code time}. */
    boolean needsFloor(LogicalTime time) {
        return floorOffset == null && floor.isBefore(time);
    }

    void requestFloor(LogicalTime time) {
        requestedFloor = time;
        floorOffset = fetched.requestEndOffset(null);
    }

    @Override
    boolean admitHead() {
        input.presentFirst();
        return super.admitHead();
    }

    @Override
    void completeCall() {
        input.removeFirst();
    }

    StageInput getInput() {
        return input;
    }

    LogicalTime getWatermark() {
        return watermark;
    }

    void pollWatermark(Watermarks watermarks) {
        watermark = LogicalTime.max(watermark, watermarks.pollWatermark(getTopic(), input.getReadOffset()));
    }

    LogicalTime getPromise() {
        return promise;
    }

    void raisePromise(LogicalTime time) {
        promise = LogicalTime.max(promise, time);
    }

    boolean isFeedback() {
        return feedbackDelay != null;
    }

    /** Returns the time of a record that a call with {@code time} sends to this stage. */
    LogicalTime addDelay(LogicalTime time) {
        if (feedbackDelay == null) {
            return time;
        }
        long delayMs = feedbackDelay.toMillis();
        if (time.ms() >= Long.MAX_VALUE - delayMs) {
            return LogicalTime.MAX;
        }
        return delayMs == 0
                ? new LogicalTime(time.ms(), time.round(), Math.incrementExact(time.pass()))
                : LogicalTime.fromTimestamp(time.ms() + delayMs);
    }

    EventTimeState.Stage getState() {
        return new EventTimeState.Stage(promise, input.getReadRange());
    }
}
