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

    /** The highest head so far. */
    private LogicalTime passedTime = LogicalTime.MIN;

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
        floor = hasFloors() ? LogicalTime.MIN : LogicalTime.MAX;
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
        passedTime = LogicalTime.max(passedTime, getHead().time());
        return firstTime.isBefore(limit);
    }

    boolean hasFloors() {
        return !input.getRunner().isManaged() && !isFeedback();
    }

    /** The tasks' own records have a header, and never fall below a watermark. */
    @Override
    boolean isHeadDelayed() {
        InputQueue queue = getRunner().getQueue();
        return getHead().time().isBefore(passedTime)
                && hasFloors()
                && StageHeader.findValue(queue.getRecords(), queue.getFirstIndex()) == null;
    }

    @Override
    LogicalTime getPassedTime() {
        return passedTime;
    }

    /** The commit has the passed time among those of the sources. */
    void restorePassedTime(EventTimeState.@Nullable Source committed) {
        passedTime = committed == null ? LogicalTime.MIN : committed.floor();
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
