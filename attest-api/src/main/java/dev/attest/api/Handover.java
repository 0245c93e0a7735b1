package dev.attest.api;

/**
 * Takes one task's {@link InputMode#HELD} input over from another system. Its progress commits with the task's state. A
 * call takes effect even if the calling processor then throws, and repeating it changes nothing.
 */
public interface Handover {
    /**
     * Starts the input at {@code startOffset} unless it has started, and admits the records below {@code endOffset}, which
     * the other system has committed. It waits for feature level 2, and has no effect after {@link #takeOver}.
     */
    void replayRecords(long startOffset, long endOffset);

    /** Like {@link #replayRecords}, for a system that has stopped for good. It also admits all later records. */
    void takeOver(long startOffset, long endOffset);

    /**
     * Makes the next {@link #replayRecords} or {@link #takeOver} a step of the plan {@code planId}. Until the task has taken over
     * and has reached {@code replayEndOffset}, it then keeps the windows and the named partitioner of the first step. From the
     * takeover to that offset, it reads no {@link InputMode#PRIORITY} input. Call it only at feature level 4 or higher.
     */
    default void setPlan(String planId, long replayEndOffset) {}

    /** Returns whether the other system has written the outputs of the admitted record at {@code offset}. */
    boolean isReplayed(long offset);

    /**
     * Reports the result that the processor has suppressed for the replayed record at {@code offset}, so that it can be
     * compared with the committed one. It has no effect if the calling processor then throws.
     *
     * @param decision the part of the result that determines the record's effect on the state
     * @param value the part that reports the state
     */
    default void reportReplayedResult(long offset, byte[] decision, byte[] value) {}
}
