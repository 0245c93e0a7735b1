package dev.attest.program;

/**
 * The position of a call in the order of its operator.
 *
 * @param callerIndex the index of an input, with the merged sources first, or {@link #FIRST_HANDLER_INDEX} plus that of a handler
 */
public record OrderKey(LogicalTime time, int callerIndex) implements Comparable<OrderKey> {
    /** Handlers follow the records of their time: first those of windows, and then those of timers. */
    public static final int FIRST_HANDLER_INDEX = 1 << 13;

    public static final OrderKey MIN = new OrderKey(LogicalTime.MIN, 0);
    public static final OrderKey MAX = new OrderKey(LogicalTime.MAX, 0);

    public static OrderKey min(OrderKey first, OrderKey second) {
        return second.isBefore(first) ? second : first;
    }

    public static OrderKey max(OrderKey first, OrderKey second) {
        return first.isBefore(second) ? second : first;
    }

    /** A handler's record precedes the receiver's handlers of the same time, so it sees their windows open. */
    public long getStreamTimeMs() {
        boolean precedesHandlers = time.round() < 0 && time.pass() == 0 && callerIndex < FIRST_HANDLER_INDEX;
        return precedesHandlers ? Math.max(0, time.ms() - 1) : time.ms();
    }

    public boolean isBefore(OrderKey other) {
        return compareTo(other) < 0;
    }

    @Override
    public int compareTo(OrderKey other) {
        int order = time.compareTo(other.time);
        return order != 0 ? order : Integer.compare(callerIndex, other.callerIndex);
    }
}
