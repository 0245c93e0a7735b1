package dev.attest.log;

import dev.attest.store.InputPosition;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** The committed records of one partition, in order. One thread at a time calls it. */
public interface Cursor extends AutoCloseable {
    /** The lag from which input is a backlog, which is fetched and processed for throughput rather than latency. */
    long MIN_BACKLOG_OFFSETS = 1 << 16;

    /**
     * Committed records and the position after them. The list is empty when only markers or aborted records were read.
     */
    record Batch(FetchedRecords records, InputPosition next) {
        public Batch(List<ConsumerRecord<byte[], byte[]>> records, InputPosition next) {
            this(FetchedRecords.copyOf(records), next);
        }
    }

    /**
     * Returns the next fetched batch, or null if there is none now. Transient errors are retried internally. A cursor
     * that is not polled stops fetching and does not delay other cursors.
     *
     * @throws PositionLostException after the batches before the lost position
     * @throws LogException if the partition cannot be read, for example for lack of authorisation
     */
    @Nullable
    Batch poll();

    /** Lets the reader overwrite the array of {@code batch}, which {@link #poll} returned and nobody will read again. */
    default void recycleBatch(Batch batch) {}

    /** Returns the last stable offset as of the latest fetch, or -1 before the first one. */
    long getEndOffset();

    /** A hint that each new record is needed at once from now on, even if that costs a request per record. */
    default void expediteFetches() {}

    @Override
    void close();
}
