package dev.attest.program;

import dev.attest.log.LogException;
import dev.attest.store.InputProgress;
import dev.attest.store.StoreException;
import java.util.Collection;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Reads one running task's input and stages its effects: state in the write buffer, outputs here. Between calls, the
 * staged effects are exactly those of the input before the staged positions. One thread calls it.
 */
public interface Execution extends AutoCloseable {
    /** The outputs and the input progress that belong with the write buffer's open layer. */
    record Staged(Collection<ProducerRecord<byte[], byte[]>> outputs, InputProgress progress) {}

    /**
     * Processes a slice of the available input, about a millisecond of work, and returns whether it did any.
     *
     * @throws ProcessingException if the task must halt; what is staged is still valid and is committed first
     * @throws StoreException unchanged, even if user code caught it; nothing staged may be committed
     * @throws LogException from an input cursor; what is staged is still valid
     */
    boolean processInput();

    /** Returns whether {@link #drain} has anything to commit, even if only a position moved. */
    boolean hasStagedProgress();

    long getStagedOutputBytes();

    /** Takes what is staged. The caller seals the write buffer before the next call. */
    Staged drain();

    /** Returns the number of input offsets between the staged positions and the last known log ends. */
    long getInputLag();

    /** Returns whether every input has been fetched from, and has no lag. */
    boolean isCaughtUp();

    /** Returns the number of records processed so far. */
    long getProcessedCount();

    /** Closes the input cursors. Never throws. */
    @Override
    void close();
}
