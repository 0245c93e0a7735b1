package dev.attest.api;

/** How an input's timestamps are used. Each input is always processed in offset order. */
public enum InputMode {
    /**
     * Advances stream time, and is interleaved with the other merged inputs by timestamp. The task waits for a merged
     * input that has unfetched records. On a tie, the input that was added first goes first.
     */
    MERGED,
    /** Advances stream time, and neither waits for nor delays another input. */
    UNMERGED,
    /**
     * Like {@link #UNMERGED}, but does not advance stream time. Use it for an input that only feeds a repartition stage,
     * which it would otherwise make late. With ordered stages, it is timed by its timestamps if it shares a store or timers, or reads a table.
     */
    UNTIMED,
    /**
     * Like {@link #UNMERGED}, but while its processor {@linkplain Processor#hasPriority has priority}, a record of an
     * input with another mode waits for every record that this input's partition had when that record was written. The
     * task {@linkplain Processor#createBarrier finds this partition's end} after each fetch, and waits while it has no leader.
     */
    PRIORITY,

    /**
     * Like {@link #UNMERGED}, but a task that has no position in this input waits until the processor of another input
     * starts it through its {@link Handover}.
     */
    HELD
}
