package dev.attest.task;

import dev.attest.control.ControlRecord;
import dev.attest.control.ControlView;
import dev.attest.control.TaskControl;
import dev.attest.runtime.Request;
import dev.attest.runtime.Scheduling;
import org.jspecify.annotations.Nullable;

/** A halted copy: saves what it holds, since that can be the last copy, publishes its finding and waits. */
final class Halt {
    private final int partition;
    private final Fault fault;
    private final long retryAtMs;
    private final WorkerContext context;
    private final @Nullable Request<Long> publication;

    Halt(int partition, Fault fault, long retryAtMs, WorkerContext context, Scheduling scheduling) {
        this.partition = partition;
        this.fault = fault;
        this.retryAtMs = retryAtMs;
        this.context = context;
        publication = fault.kind() == Fault.Kind.LOG_DAMAGE ? publish(partition, fault, context, scheduling) : null;
    }

    /** Appends the record that stops every copy of the task. */
    static Request<Long> publish(int partition, Fault fault, WorkerContext context, Scheduling scheduling) {
        ControlRecord record = new ControlRecord.Halt(partition, fault.reason(), fault.cause());
        return new Request<>(
                "publish the halt of task " + partition,
                scheduling,
                () -> context.ownership().writer().append(record));
    }

    Fault getFault() {
        return fault;
    }

    /** Returns the published halt or the failed check on Kafka that stops every copy of the task, or null. */
    static @Nullable String findSharedCause(TaskControl control, WorkerContext context) {
        return control.halt() != null
                ? control.halt().reason()
                : context.monitor().getFault();
    }

    /** Returns whether the copy may be verified again. */
    boolean pollEnd(FailedRecords failures, Scheduling scheduling) {
        ControlView view = context.ownership().control();
        if (publication != null && !(publication.poll() && view.getPosition() > publication.getResult())) {
            return false;
        }
        TaskControl control = view.getTask(partition);
        return switch (fault.kind()) {
            case LOG_DAMAGE, PUBLISHED -> {
                // After the recovery, another record can have the offset of the failed one.
                failures.forgetFailure();
                yield findSharedCause(control, context) == null;
            }
            case PROCESSOR ->
                !control.isOwner(context.ownership().worker())
                        || failures.hasNewDecision()
                        || failures.pollAttempt(scheduling);
            case COPY -> scheduling.hasReached(retryAtMs);
        };
    }
}
