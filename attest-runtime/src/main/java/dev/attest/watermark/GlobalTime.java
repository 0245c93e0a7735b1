package dev.attest.watermark;

import dev.attest.program.LogicalTime;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;

/**
 * What follows from the reports of all tasks.
 *
 * @param maxClaimOffset the highest claim offset of the reports. All their claims were live at or after that offset
 * @param missingTask a task without a report, in which case {@code stages} is empty
 * @param startedHandovers the {@code HELD} topics whose handover any task has begun
 */
record GlobalTime(
        long maxClaimOffset,
        Optional<Integer> missingTask,
        SortedMap<String, Stage> stages,
        LogicalTime highestTime,
        List<String> startedHandovers,
        long probeId) {
    static final long NO_PROBE = 0;
    static final GlobalTime UNKNOWN =
            new GlobalTime(-1, Optional.empty(), Collections.emptySortedMap(), LogicalTime.MIN, List.of(), NO_PROBE);

    /** Every record of the stage below {@code watermark} is committed. {@code slowestTask} has the lowest promise. */
    record Stage(LogicalTime watermark, int slowestTask) {}
}
