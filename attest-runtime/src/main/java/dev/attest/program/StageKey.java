package dev.attest.program;

/**
 * The position of a record in the order of one partition of a stage.
 *
 * @param task the task that sent the record
 * @param callerIndex the {@link OrderKey#callerIndex} of the call that sent it
 */
public record StageKey(LogicalTime time, int task, int callerIndex, long offset) implements Comparable<StageKey> {
    /** Precedes the key of every record. */
    public static final StageKey MIN = new StageKey(LogicalTime.MIN, 0, 0, -1);

    public boolean isBefore(StageKey other) {
        return compareTo(other) < 0;
    }

    @Override
    public int compareTo(StageKey other) {
        int order = time.compareTo(other.time);
        order = order != 0 ? order : Integer.compare(task, other.task);
        order = order != 0 ? order : Integer.compare(callerIndex, other.callerIndex);
        return order != 0 ? order : Long.compare(offset, other.offset);
    }
}
