package dev.attest.execution;

import dev.attest.program.LogicalTime;
import dev.attest.program.OrderKey;

/** The handler of one store of timers or windows. */
final class HandlerCaller extends Caller {
    private final Scheduler.Schedule schedule;

    HandlerCaller(Scheduler.Schedule schedule, int handlerIndex, NodeClock clock) {
        super(schedule.getNode(), OrderKey.FIRST_HANDLER_INDEX + handlerIndex, clock);
        this.schedule = schedule;
    }

    Scheduler.Schedule getSchedule() {
        return schedule;
    }

    @Override
    boolean isOverdue() {
        OrderKey last = getClock().getKey();
        // Once a handler of this time has run, every further record sees that time.
        return getHead().isBefore(last)
                || (last.callerIndex() >= OrderKey.FIRST_HANDLER_INDEX
                        && last.time().equals(getHead().time()));
    }

    @Override
    boolean findHead() {
        long dueMs = schedule.peekDueMs();
        if (dueMs != getHead().time().ms() || dueMs == 0) {
            setHead(dueMs == Long.MAX_VALUE ? LogicalTime.MAX : new LogicalTime(dueMs, -1, 0));
        }
        return dueMs != Long.MAX_VALUE;
    }
}
