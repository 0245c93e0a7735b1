package dev.attest.worker;

import dev.attest.runtime.Scheduling;
import dev.attest.runtime.Speed;
import dev.attest.task.CopyReport;
import dev.attest.task.Task;
import dev.attest.task.TaskReporter;
import dev.attest.task.WorkerContext;
import org.jspecify.annotations.Nullable;

/** A task and the loop that should step it. The control thread chooses; the current loop hands the task over. */
final class TaskSlot {
    private final Task task;
    private final ProgressWatch watch;
    private volatile TaskLoop target;
    private volatile Scheduling host;

    TaskSlot(Task task, TaskLoop host, WorkerContext context) {
        watch = new ProgressWatch(task.getPartition(), context);
        this.task = task;
        this.host = host;
        target = host;
    }

    Task getTask() {
        return task;
    }

    TaskLoop getTarget() {
        return target;
    }

    void setTarget(TaskLoop loop) {
        target = loop;
        wakeHost();
    }

    void setHost(Scheduling newHost) {
        host = newHost;
    }

    void wakeHost() {
        host.wake();
    }

    /** Returns the task's report with its stall. Thread-safe. */
    CopyReport getReport() {
        return watch.completeReport(task.getReporter().getReport());
    }

    long getWaitMs() {
        return watch.getWaitMs();
    }

    void watchProgress(@Nullable Speed bottleneck, long nowMs) {
        TaskReporter reporter = task.getReporter();
        watch.update(reporter.getReport(), reporter.getActivity(), bottleneck, host.getNowMs(), nowMs);
    }
}
