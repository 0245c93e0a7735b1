package dev.attest.api;

/**
 * One task's stores and outputs. Look them up once, when the processor or handler is created; with ordered stages, any other
 * lookup needs {@link ApplicationBuilder#uses}. Each lookup throws {@link IllegalArgumentException} for a store or an output that
 * the application does not declare.
 */
public interface TaskContext {
    /** Returns the task's number. It processes the input partitions that equal it modulo the task count. */
    int getPartition();

    /**
     * Returns the largest timestamp among the task's input records so far, the current one included. It starts at 0 and
     * ignores timestamps that are more than one hour ahead of the brokers' clock. With ordered stages, it is the time of the
     * current call, which only the inputs of the caller's operator advance.
     */
    long getStreamTimeMs();

    /** Returns the time up to which {@code timers} are due: the stream time, less the delay of {@link ApplicationBuilder#delayHandler}. */
    default long getHandlerTimeMs(TimerSpec<?> timers) {
        return getStreamTimeMs();
    }

    /**
     * Returns the time to count a timeout from. That is the stream time, unless it may be standing still: then it is at
     * least the timestamp of an {@linkplain InputMode#UNTIMED untimed} record, or the brokers' clock for a record whose
     * timestamp is negative or too far ahead.
     */
    long getWriteTimeMs();

    /**
     * Raises the {@linkplain #getWriteTimeMs write time} to the brokers' clock for the rest of the call. A processor uses
     * it for a timestamp that is valid but implausibly early, because later records would expire that call's entries at
     * once. Stream time does not change. The call can be discarded and repeated once that clock is known.
     *
     * @throws IllegalStateException outside {@link Processor#process}
     */
    void raiseWriteTimeToBrokerClock();

    /**
     * Returns whether this task has run at a feature level below 5. A processor that release 0.4.0 has run can then keep its former
     * rules, so that a replay gives the stored results.
     */
    boolean predatesFeatureLevel5();

    /** Counts a record that the current call refuses as late, as a closed window of {@link WindowStore} does. */
    void countLateRecord();

    /** Returns the check that {@link ApplicationBuilder#checkPartitioning} has declared. */
    PartitionCheck getPartitionCheck();

    /** Returns the handover of {@code input}. It has no effect unless that input is or was {@link InputMode#HELD}. */
    Handover getHandover(Topic<?, ?> input);

    /**
     * Like {@link #getHandover(Topic)}, for any {@code partition} of this task. An added partition is held until its own handover,
     * unless the task had already taken over the partition with its own number. A call of a processor that names a partition which
     * the worker has not found yet is discarded and repeated.
     */
    Handover getHandover(Topic<?, ?> input, int partition);

    /**
     * Returns whether an {@linkplain ApplicationBuilder#addErasure(KeyValueSpec, java.util.function.Function) erasure} has ever deleted entries of {@code
     * subject} in this task. A processor can use it to ignore a repeated load of that data. It costs a SHA-256 and a lookup.
     */
    boolean isErased(byte[] subject);

    /** Returns the writer of an output or of a repartition stage. */
    <K, V> Output<K, V> getOutput(Topic<K, V> topic);

    /** Returns this task's share of a key-value store. */
    <K, V> KeyValueStore<K, V> getKeyValueStore(KeyValueSpec<K, V> spec);

    /** Returns this task's share of a windowed set. */
    <K, M> WindowedSet<K, M> getWindowedSet(WindowedSetSpec<K, M> spec);

    /** Returns a metric. It needs no declaration, and can also be looked up during a call. */
    Counter getCounter(CounterSpec spec);

    /** Returns this task's timers. */
    <K> Timers<K> getTimers(TimerSpec<K> spec);

    /** Returns this task's open windows. */
    <K, V> WindowStore<K, V> getWindowStore(WindowSpec<K, V> spec);
}
