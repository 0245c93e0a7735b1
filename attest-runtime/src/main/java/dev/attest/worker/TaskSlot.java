package dev.attest.worker;

import dev.attest.runtime.Scheduling;
import dev.attest.task.Task;

/** A task and the loop that should step it. The control thread chooses; the current loop hands the task over. */
final class TaskSlot {
    private final Task task;
    private volatile TaskLoop target;
    private volatile Scheduling host;

    TaskSlot(Task task, TaskLoop host) {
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
}
