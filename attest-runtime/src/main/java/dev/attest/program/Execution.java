package dev.attest.program;

import dev.attest.api.CounterSpec;
import dev.attest.log.LogException;
import dev.attest.runtime.Stall;
import dev.attest.store.InputProgress;
import dev.attest.store.error.StoreException;
import java.util.Collection;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Reads one running task's input and stages its effects: state in the write buffer, outputs here. Between calls, the
 * staged effects are exactly those of the input before the staged positions. One thread calls it.
 */
public interface Execution extends AutoCloseable {
    /** What belongs with the write buffer's open layer. {@code report} is null without an ordered stage. */
    record Staged(
            Collection<ProducerRecord<byte[], byte[]>> outputs,
            InputProgress progress,
            @Nullable TimeReport report,
            Map<CounterSpec, Long> counterIncreases) {}

    /**
     * Processes a slice of the available input, about a millisecond of work, and returns whether it did any.
     *
     * @throws ProcessingException if user code failed. The next call tries again. What is staged is still valid,
     *     unless {@link ProcessingException#isStoreInterrupted}
     * @throws StoreException unchanged, even if user code caught it; nothing staged may be committed
     * @throws LogException from an input cursor; what is staged is still valid
     */
    boolean processInput();

    /** Replaces {@link FailurePolicy#WITHOUT_RETRIES}, before the first call of {@link #processInput}. */
    void setFailurePolicy(FailurePolicy policy);

    /** Returns whether {@code record} is no longer waiting to be processed. */
    boolean hasPassed(RecordId record);

    /** Returns the record or due entry that user code is working on, or null. Any thread may call it, and can get a stale answer. */
    @Nullable
    RecordId findCurrentRecord();

    /**
     * Makes a slice that {@code thread} runs end after the current call of user code. Thread-safe.
     *
     * @return a number that differs for each call, or -1 if {@code thread} is not in this execution
     */
    long requestYield(Thread thread);

    /**
     * Abandons the call of user code in which {@code thread} hangs, if any, so that another thread may continue its loop. Thread-safe.
     *
     * @return what {@link #processInput} throws from now on, or null
     */
    @Nullable
    ProcessingException abandonCall(Thread thread);

    /** Returns why an input delivers no records, or null. Its duration counts from the first call that found it. */
    @Nullable
    Stall findInputStall(long nowMs);

    /** Returns whether the fetches of an input fail although it has a leader. */
    boolean hasFailingFetch();

    /** Returns whether {@link #drain} has anything to commit, even if only a position moved. */
    boolean hasStagedProgress();

    long getStagedOutputBytes();

    /** Takes what is staged. The caller seals the write buffer before the next call. */
    Staged drain();

    ErasureQueue getErasures();

    /** Returns the number of input offsets between the staged positions and the last known log ends. */
    long getInputLag();

    /** Returns whether every input has been fetched from, and has no lag. */
    boolean isCaughtUp();

    /** Returns whether the task would detect a misrouted record. */
    boolean checksPartitioning();

    /** Returns the number of records processed so far. */
    long getProcessedCount();

    /** Closes the input cursors. Never throws. */
    @Override
    void close();

    /** Returns whether it processes no further record, because a new execution must follow the commit of its staged work. */
    default boolean needsRestart() {
        return false;
    }
}
