package dev.attest.watermark;

import dev.attest.program.LogicalTime;
import dev.attest.program.TimeReport;
import java.util.List;

/**
 * Stops the calls of all tasks at one logical time, which empties the ordered stages and changes no result. First each task
 * stops where it is. Then all continue to the round after the highest time that any has reached. That repeats if a call has
 * emitted records on both sides of that time.
 */
public final class OrderedStop {
    private final WatermarkMailbox mailbox;

    public OrderedStop(WatermarkMailbox mailbox) {
        this.mailbox = mailbox;
    }

    /** Returns whether all {@code taskCount} tasks, which must run on this worker, have committed their last call. */
    public boolean pollStopped(int taskCount) {
        if (mailbox.getStopTime().equals(LogicalTime.MAX)) {
            mailbox.setStopTime(LogicalTime.MIN);
        }
        LogicalTime stopTime = mailbox.getStopTime();
        List<TimeReport> reports = mailbox.listTimeReports().stream()
                .filter(report -> report.reachedStopTime().equals(stopTime))
                .toList();
        if (reports.size() == taskCount && hasCallFrom(reports, stopTime)) {
            mailbox.setStopTime(reports.stream()
                    .map(report -> LogicalTime.max(report.highestTime(), report.lastCallTime()))
                    .reduce(LogicalTime.MIN, LogicalTime::max)
                    .toNextRound());
            return false;
        }
        return reports.size() == taskCount;
    }

    private static boolean hasCallFrom(List<TimeReport> reports, LogicalTime time) {
        return reports.stream().anyMatch(report -> !report.lastCallTime().isBefore(time));
    }

    public void resumeCalls() {
        mailbox.setStopTime(LogicalTime.MAX);
    }
}
