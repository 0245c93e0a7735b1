package dev.attest.program;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one execution knows of the {@link TimeReport}s of all tasks. Every change wakes the task, whose thread calls it. */
public interface Watermarks {
    /** For an execution that must not advance an ordered stage. */
    Watermarks NONE = new Watermarks() {};

    /**
     * Returns a time that no record of {@code stage} at or after {@code readOffset} is below.
     *
     * @param readOffset the offset below which the task has processed or buffered all records of its partition
     */
    default LogicalTime pollWatermark(String stage, long readOffset) {
        return LogicalTime.MIN;
    }

    /** Returns the highest time that any task has reported under {@code key}, or null until all have reported one. */
    default @Nullable LogicalTime findCommonTime(String key) {
        return null;
    }

    /** Returns the largest {@link TimeReport#highestTime} of any task. */
    default LogicalTime getHighestTime() {
        return LogicalTime.MIN;
    }

    /** Returns the {@link TimeReport#startedHandovers} of all tasks, from reports no older than those of the last {@link #getHighestTime}. */
    default List<String> listStartedHandovers() {
        return List.of();
    }

    /** Returns the time from which no call may begin. It is {@link LogicalTime#MAX} unless the worker drains the stages. */
    default LogicalTime getStopTime() {
        return LogicalTime.MAX;
    }

    /** Names the task for which the watermark of {@code stage} waits. */
    default String describeWait(String stage) {
        return "stage " + stage + " waits for the coordinator's first watermark";
    }
}
