package dev.attest.execution;

import dev.attest.program.EventTimeState;
import dev.attest.program.LogicalTime;
import dev.attest.program.Watermarks;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An ordered stage: the records that the task has received from it, and the task's promise as its writer. */
final class StageCaller extends InputCaller {
    private final StageInput input;
    private final @Nullable Duration feedbackDelay;
    private LogicalTime watermark = LogicalTime.MIN;
    private LogicalTime promise;

    StageCaller(
            StageInput input,
            int index,
            List<InputRunner<?, ?>> inputs,
            NodeClock clock,
            @Nullable Duration feedbackDelay,
            EventTimeState.@Nullable Stage committed) {
        super(input.getRunner(), index, inputs, clock);
        this.input = input;
        this.feedbackDelay = feedbackDelay;
        promise = committed == null ? LogicalTime.MIN : committed.promise();
    }

    @Override
    boolean findHead() {
        LogicalTime firstTime = input.getFirstTime();
        setHead(LogicalTime.min(firstTime, watermark));
        return firstTime.isBefore(watermark);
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
