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

    /** Longer than a long poll of a working broker. It delays the move of a task that cannot reach its input. */
    long MIN_STALL_MS = 1_250;

    /**
     * The cursor has tried to fetch for {@code durationMs} without one successful response.
     *
     * @param brokerId the broker of the latest attempt, or {@link #NO_BROKER} if no leader is known
     * @param cause the latest error, as a phrase for an operator
     * @param isThrottled whether a quota of that broker delays this reader
     */
    record Stall(long durationMs, int brokerId, String cause, boolean isThrottled) {
        public static final int NO_BROKER = -1;

        /** Returns whether another worker may not have {@code stall}: the leader is known, and no quota explains it. */
        public static boolean mayBeLocal(@Nullable Stall stall) {
            return stall != null && stall.brokerId != NO_BROKER && !stall.isThrottled;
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

    /**
     * Returns a further fetched batch, which {@link #poll} will still deliver. It returns null if there is none, if {@code maxBytes}
     * of such batches wait, or if the cursor cannot read ahead.
     */
    default @Nullable Batch readAhead(long maxBytes) {
        return null;
    }

    /** Lets the reader overwrite the array of {@code batch}, which {@link #poll} returned and nobody will read again. */
    default void recycleBatch(Batch batch) {}

    /** Returns the last stable offset as of the latest fetch, or -1 before the first one. */
    long getEndOffset();

    /**
     * Returns the high watermark as of the latest fetch, or -1 before the first one. It exceeds {@link #getEndOffset}
     * while a transaction is open. A change causes no wakeup.
     */
    default long getHighWatermark() {
        return getEndOffset();
    }

    /**
     * Returns null unless fetches have failed for at least {@link #MIN_STALL_MS}, in which case both end offsets are
     * stale. A partition without new records is not stalled. A change causes no wakeup.
     */
    default @Nullable Stall getStall() {
        return null;
    }

    /** Declares that the caller cannot use the records of other cursors while this one has none. */
    default void markMerged() {}

    /** A hint that each new record is needed at once from now on, even if that costs a request per record. */
    default void expediteFetches() {}

    /** A hint that new records are not needed until {@code intervalMs} after the last batch. It replaces an earlier one. */
    default void setPollIntervalMs(long intervalMs) {}

    @Override
    void close();
}
