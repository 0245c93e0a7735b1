package dev.attest.log;

import dev.attest.store.InputPosition;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;

/** Fetches partitions in the background, with bounded memory. Thread-safe. */
public interface LogReader extends AutoCloseable {
    /** Selects the fetch settings. */
    enum Purpose {
        INPUT,
        CHANGELOG,
        CONTROL,
        HEARTBEAT
    }

    /** As a cursor's start offset: the log start. */
    long EARLIEST = -2;

    /**
     * Starts to read {@code partition}, which has no other open cursor on this reader.
     *
     * @param wakeup called on any thread when {@link Cursor#poll} has something new to return or throw
     */
    Cursor openCursor(TopicPartition partition, InputPosition start, Runnable wakeup);

    /**
     * Like {@link #openCursor}, but the cursor throws {@link PositionLostException} instead of passing a record that
     * compaction has removed, from {@code firstRequiredOffset} on.
     */
    default Cursor openGaplessCursor(
            TopicPartition partition, InputPosition start, long firstRequiredOffset, Runnable wakeup) {
        return openCursor(partition, start, wakeup);
    }

    /**
     * A hint that the records that arrive at the end of a partition are needed only in {@code delayMs}, and then at once.
     * It replaces an earlier hint.
     *
     * @return completes when the cursors have these records, or the hint is replaced or ignored; a silent broker delays it, unless
     *     it is known to be much slower than another one
     */
    default CompletableFuture<?> deferFetches(long delayMs) {
        return CompletableFuture.completedFuture(null);
    }

    /** A hint that periodic fetches which return little need not be more frequent than {@code intervalMs}. */
    default void setMinFetchIntervalMs(int intervalMs) {}

    /** Runs the pending wakeups of batches that cursors can already return, on the calling thread. */
    default void deliverWakeups() {}

    @Override
    void close();
}
