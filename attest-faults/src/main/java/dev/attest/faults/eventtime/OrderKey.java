package dev.attest.faults.eventtime;

import java.util.Comparator;

/**
 * The position of a call among those of its operator. Handlers have higher indexes than all inputs.
 *
 * @param sequence increases with the offset among the records of one sender
 */
record OrderKey(CallTime time, int callerIndex, int sendingTask, int sendingCallerIndex, long sequence)
        implements Comparable<OrderKey> {
    private static final Comparator<OrderKey> ORDER = Comparator.comparing(OrderKey::time)
            .thenComparingInt(OrderKey::callerIndex)
            .thenComparingInt(OrderKey::sendingTask)
            .thenComparingInt(OrderKey::sendingCallerIndex)
            .thenComparingLong(OrderKey::sequence);

    @Override
    public int compareTo(OrderKey other) {
        return ORDER.compare(this, other);
    }
}
