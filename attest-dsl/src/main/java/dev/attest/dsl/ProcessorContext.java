package dev.attest.dsl;

import dev.attest.api.TaskContext;
import org.apache.kafka.common.header.Headers;

/** The current record or timer of a {@link StreamProcessor}, and its results of type {@code R}. */
public interface ProcessorContext<R> {
    /** Returns the task, in which the factory looks up the step's stores and outputs. */
    TaskContext getTask();

    /** Returns the record's timestamp, or the timer's time. */
    long getTimestampMs();

    /** Returns the record's headers, or none for a timer. Changes to them reach all later results of the call. */
    Headers getHeaders();

    /** Passes {@code result} to the following steps, with the current key, timestamp and headers. */
    void forward(R result);

    /**
     * Schedules a timer for the current key. Scheduling the same time again has no effect.
     *
     * @throws IllegalStateException unless the step was added by {@link KStream#processWithTimers}
     */
    void scheduleTimer(long timeMs);

    /** Cancels a timer of the current key, if it is scheduled. It throws what {@link #scheduleTimer} throws. */
    void cancelTimer(long timeMs);
}
