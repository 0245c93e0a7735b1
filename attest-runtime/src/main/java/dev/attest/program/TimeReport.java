package dev.attest.program;

import java.util.List;
import java.util.SortedMap;

/**
 * What one commit of a task says about logical time. The maps are immutable, and their keys are topic names.
 *
 * @param promises for each ordered stage, the lowest time of a record that the task can still send to it. A key with
 *     {@link #COMMON_TIME_PREFIX} instead has the task's part of a {@linkplain Watermarks#findCommonTime common time}
 * @param highestTime the task's largest source time
 * @param cycles an entry for each feedback stage that is in a cycle
 * @param reachedStopTime the result of {@link Watermarks#getStopTime} once the task has no call below it left, and otherwise
 *     {@link LogicalTime#MAX}
 * @param lastCallTime an upper bound of the times of the task's calls so far
 * @param startedHandovers the {@code HELD} topics whose handover the task has begun
 */
public record TimeReport(
        SortedMap<String, LogicalTime> promises,
        LogicalTime highestTime,
        SortedMap<String, Cycle> cycles,
        LogicalTime reachedStopTime,
        LogicalTime lastCallTime,
        List<String> startedHandovers) {
    /** Begins the name of no topic. */
    public static final String COMMON_TIME_PREFIX = "#";

    public static boolean isCommonTime(String key) {
        return key.startsWith(COMMON_TIME_PREFIX);
    }

    /**
     * One task's part of a cycle.
     *
     * @param pendingTime the promise for the feedback stage, with its delay, if no stage of the cycle delivers a further record
     * @param sentCount the number of records that this execution's operators in the cycle have sent to its stages
     */
    public record Cycle(LogicalTime pendingTime, long sentCount) {}
}
