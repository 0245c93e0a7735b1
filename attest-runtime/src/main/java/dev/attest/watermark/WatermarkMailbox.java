package dev.attest.watermark;

import dev.attest.program.LogicalTime;
import dev.attest.program.TimeReport;
import dev.attest.program.Watermarks;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/** What a worker's task threads and its control thread tell each other about logical time. Thread-safe. */
public final class WatermarkMailbox {
    private record Subscriber(TaskReport report, Runnable wakeup) {}

    private final Map<Integer, Subscriber> subscribers = new ConcurrentSkipListMap<>();
    private final Set<Integer> runningTasks = ConcurrentHashMap.newKeySet();
    private final AtomicLong executionCount = new AtomicLong();
    private final AtomicBoolean haveReportsChanged = new AtomicBoolean();
    private volatile Runnable controlWakeup = () -> {};
    private volatile GlobalTime globalTime = GlobalTime.UNKNOWN;
    private volatile LogicalTime stopTime = LogicalTime.MAX;

    /** Counts {@code task} as running until {@link #closeExecution}, and returns a new ID. */
    long openExecution(int task) {
        runningTasks.add(task);
        return executionCount.incrementAndGet();
    }

    void setControlWakeup(Runnable wakeup) {
        controlWakeup = wakeup;
    }

    /** Until {@link #closeExecution}, each change of the global time or the stop time calls {@code wakeup}. */
    void putReport(TaskReport report, Runnable wakeup) {
        if (subscribers.put(report.task(), new Subscriber(report, wakeup)) == null) {
            wakeup.run();
        }
        haveReportsChanged.set(true);
        controlWakeup.run();
    }

    void closeExecution(int task) {
        runningTasks.remove(task);
        subscribers.remove(task);
    }

    /** Returns whether a report has been put since the last call. */
    boolean takeReportChange() {
        return haveReportsChanged.getAndSet(false);
    }

    public int countRunningTasks() {
        return runningTasks.size();
    }

    /** Returns a view of the running tasks that have a report. */
    Set<Integer> getReportingTasks() {
        return subscribers.keySet();
    }

    Optional<TaskReport> findReport(int task) {
        return Optional.ofNullable(subscribers.get(task)).map(Subscriber::report);
    }

    /** Returns the last confirmed report of each running task. */
    List<TimeReport> listTimeReports() {
        return subscribers.values().stream()
                .map(subscriber -> subscriber.report().time())
                .toList();
    }

    GlobalTime getGlobalTime() {
        return globalTime;
    }

    void setGlobalTime(GlobalTime time) {
        if (!time.equals(globalTime)) {
            globalTime = time;
            wakeTasks();
        }
    }

    LogicalTime getStopTime() {
        return stopTime;
    }

    /** Sets the result of {@link Watermarks#getStopTime}. Only the control thread calls it. */
    void setStopTime(LogicalTime time) {
        if (!time.equals(stopTime)) {
            stopTime = time;
            wakeTasks();
        }
    }

    private void wakeTasks() {
        subscribers.values().forEach(subscriber -> subscriber.wakeup().run());
    }
}
