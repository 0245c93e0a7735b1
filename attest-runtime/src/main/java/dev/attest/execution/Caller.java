package dev.attest.execution;

import dev.attest.program.EventTimeState;
import dev.attest.program.LogicalTime;
import dev.attest.program.OrderKey;
import dev.attest.runtime.Clock;
import dev.attest.runtime.Stall;
import org.jspecify.annotations.Nullable;

/** A source, a stage or a handler in a job with ordered stages. Its <em>head</em> is the lowest key that it can still supply. */
abstract class Caller {
    private final String node;
    private final int index;
    private final NodeClock clock;
    private OrderKey head = OrderKey.MIN;
    private boolean isReady;
    private @Nullable PendingAnswerException wait;
    private @Nullable PendingAnswerException answeredWait;
    private long waitStartMs;

    Caller(String node, int index, NodeClock clock) {
        this.node = node;
        this.index = index;
        this.clock = clock;
    }

    /** Calls {@link #setHead}, and returns whether the call with that key is available. */
    abstract boolean findHead();

    /** Returns whether the head stands still until another caller advances a handover. */
    boolean isAwaitingHandover() {
        return false;
    }

    /** Returns whether a further call is known to exist, and can run without a floor or a later record. */
    boolean hasBacklog() {
        return false;
    }

    /** Returns whether this is a handler whose first entry was due before the operator's latest call, or together with it. */
    boolean isOverdue() {
        return false;
    }

    /** Returns the name in {@link EventTimeState}. */
    final String getNode() {
        return node;
    }

    final int getIndex() {
        return index;
    }

    final NodeClock getClock() {
        return clock;
    }

    final OrderKey getHead() {
        return head;
    }

    /** Returns the key with which the head runs. It exceeds the head for an overdue timer, or after a change of the graph. */
    final OrderKey getCallKey() {
        return OrderKey.max(head, clock.getKey());
    }

    final boolean isReady() {
        return isReady;
    }

    final void setHead(LogicalTime time) {
        if (head.callerIndex() != index || head.time().compareTo(time) != 0) {
            head = new OrderKey(time, index);
        }
    }

    final void refreshHead(Clock workerClock) {
        isReady = false;
        if (wait != null && wait.pollAnswer()) {
            answeredWait = wait;
            wait = null;
        }
        try {
            isReady = findHead() && wait == null;
        } catch (PendingAnswerException e) {
            beginWait(e, workerClock);
        }
    }

    final boolean isWaiting() {
        return wait != null;
    }

    /** Withholds the head until the next {@link #refreshHead}. */
    final void deferCall() {
        isReady = false;
    }

    final void beginWait(PendingAnswerException cause, Clock workerClock) {
        isReady = false;
        wait = cause;
        waitStartMs = workerClock.getMonotonicMs();
    }

    /** Returns the wait that has ended the previous attempt of the next call, or null. */
    final @Nullable PendingAnswerException takeAnsweredWait() {
        PendingAnswerException answered = answeredWait;
        answeredWait = null;
        return answered;
    }

    final @Nullable Stall findStall(long nowMs) {
        return wait == null ? null : wait.toStall(nowMs - waitStartMs);
    }
}
