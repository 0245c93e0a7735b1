package dev.attest.log;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/** The transactional producer of one session. */
public interface TransactionWriter extends AutoCloseable {
    /**
     * Completes, in any way, when a commit would no longer wait for its predecessor's markers.
     * Optional: a caller that waits for it can put newer records into the transaction.
     */
    CompletableFuture<?> prepareCommit();

    /**
     * Commits one transaction, which has at least one changelog record. At most one call is in flight. Each of its
     * waits ends after {@code delivery.timeout.ms}. After a failure the outcome is unknown and the writer is unusable.
     *
     * @return the offset of each of {@code changelogRecords}
     */
    CompletableFuture<long[]> commit(
            Iterable<ProducerRecord<byte[], byte[]>> outputs, List<ProducerRecord<byte[], byte[]>> changelogRecords);

    /** Grows while a commit that needs many requests makes progress. Thread-safe. */
    default long getAcknowledgedBatchCount() {
        return 0;
    }

    /** Returns what the writer waits for, with the last error, or null. Thread-safe. */
    default @Nullable String getWaitReason() {
        return null;
    }

    /** Returns whether a broker's quota delays the writer now. Thread-safe. */
    default boolean isThrottled() {
        return false;
    }

    /** Returns the total delay that the brokers' quotas have demanded. Thread-safe. */
    default long getThrottledMs() {
        return 0;
    }

    /** Returns at once. A transaction in flight can still commit until the session is fenced. */
    @Override
    void close();
}
