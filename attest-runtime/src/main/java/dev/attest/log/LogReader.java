package dev.attest.log;

import dev.attest.store.InputPosition;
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

    @Override
    void close();
}
