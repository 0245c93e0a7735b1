package dev.attest.worker;

import dev.attest.control.ControlRecord.RecordDecision;
import dev.attest.control.ControlRecord.RecordDecision.Action;
import dev.attest.control.ControlView;
import dev.attest.control.Logged;
import dev.attest.control.Reconciler;
import dev.attest.log.LogDescription;
import dev.attest.program.Execution;
import dev.attest.program.ProcessingException;
import dev.attest.program.RecordId;
import dev.attest.runtime.Loop;
import dev.attest.runtime.Scheduling;
import dev.attest.task.DiscardableCall;
import dev.attest.task.WorkerContext;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Abandons calls of user code that hang, and publishes a hold so that their records do not hang each later owner. A
 * record whose call ends after all is retried, once. The control thread calls it.
 */
final class AbandonedCalls {
    private static final Logger LOGGER = LoggerFactory.getLogger(AbandonedCalls.class);

    /** {@code source} is an {@link Execution} or a {@link DiscardableCall}. */
    record CallId(Object source, long index) {}

    private record Call(RecordDecision hold, Thread thread, long controlPosition) {}

    private final WorkerContext context;
    private final TaskDispatcher dispatcher;
    private final ControlView control;
    private final Reconciler reconciler;
    private final List<Call> calls = new ArrayList<>();
    private final Set<RecordId> retriedRecords = new HashSet<>();

    AbandonedCalls(WorkerContext context, TaskDispatcher dispatcher, Scheduling scheduling) {
        this.context = context;
        this.dispatcher = dispatcher;
        control = context.ownership().control();
        reconciler = new Reconciler(context.ownership().writer(), control, scheduling);
    }

    /**
     * The tasks move after one progress timeout, so another worker passes a record that hangs only here. A discardable
     * call ends before that.
     */
    long getTimeoutMs(CallId call) {
        long progressTimeoutMs = context.settings().progressTimeoutMs();
        return call.source() instanceof DiscardableCall ? progressTimeoutMs / 2 : 2 * progressTimeoutMs;
    }

    /** Asks {@code thread} to end its slice, and returns the call of user code that it is in, or null. */
    @Nullable
    CallId requestYield(Loop loop, Thread thread) {
        for (TaskSlot slot : dispatcher.getSlots()) {
            DiscardableCall read = slot.getTask().findRead(thread);
            if (read != null) {
                return new CallId(read, 0);
            }
            Execution execution = slot.getTask().getReporter().getActivity().execution();
            long callIndex = execution == null ? -1 : execution.requestYield(thread);
            if (execution != null && callIndex >= 0) {
                return new CallId(execution, callIndex);
            }
        }
        DiscardableCall dryRun =
                loop instanceof TaskLoop taskLoop ? taskLoop.getWarmUp().findDryRun() : null;
        return dryRun == null ? null : new CallId(dryRun, 0);
    }

    /** Returns whether another thread must take over the loop of {@code thread}. */
    boolean abandonCall(CallId call, Thread thread) {
        if (!(call.source() instanceof DiscardableCall discardable)) {
            return abandonRecord(thread);
        }
        if (!discardable.tryAbandon(thread)) {
            return false;
        }
        TimeoutException timeout = new TimeoutException("it has not returned for " + getTimeoutMs(call) + " ms");
        timeout.setStackTrace(thread.getStackTrace());
        LOGGER.error("Abandoned a read of committed state or a dry run, and replaced its thread", timeout);
        return true;
    }

    private boolean abandonRecord(Thread thread) {
        for (TaskSlot slot : dispatcher.getSlots()) {
            Execution execution = slot.getTask().getReporter().getActivity().execution();
            ProcessingException timeout = execution == null ? null : execution.abandonCall(thread);
            if (timeout != null) {
                RecordId record = Objects.requireNonNull(timeout.getRecord());
                LOGGER.error("Task {}: abandoned a call, and replaced its thread", record.partition(), timeout);
                LogDescription.Topic topic = context.monitor()
                        .getDescription()
                        .topics()
                        .get(record.getInput().topic());
                RecordDecision hold =
                        new RecordDecision(record, topic == null ? new UUID(0, 0) : topic.id(), Action.HOLD);
                calls.add(new Call(hold, thread, control.getPosition()));
                return true;
            }
        }
        return false;
    }

    void publishHolds() {
        if (!calls.isEmpty() && reconciler.pollReady()) {
            calls.removeIf(this::reconcileHold);
        }
    }

    /** Returns whether nothing remains to be written for {@code call}. */
    private boolean reconcileHold(Call call) {
        RecordId record = call.hold().record();
        Logged<RecordDecision> current = control.getTask(record.partition()).decision();
        if (current == null
                || (current.offset() < call.controlPosition()
                        && (current.value().action() == Action.RETRY
                                || !current.value().record().equals(record)))) {
            reconciler.append(call.hold());
            return false;
        }
        if (!current.value().equals(call.hold())) {
            return true;
        }
        if (call.thread().isAlive()) {
            return false;
        }
        if (retriedRecords.add(record)) {
            reconciler.append(new RecordDecision(record, call.hold().topicId(), Action.RETRY));
        }
        return true;
    }
}
