package dev.attest.log.fence;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.TopicPartition;

/**
 * The coordinator of one transactional ID. One request is in flight at a time, and a write is sent once. A future
 * fails with a {@link org.apache.kafka.common.errors.RetriableException} if the error is transient.
 */
public interface TransactionCoordinator {
    /** The coordinator's memory. A new coordinator loads its whole log, so this state can be unreplicated. */
    record Description(TransactionState state, long producerId, int epoch, List<TopicPartition> partitions) {
        public static final Description UNKNOWN_ID = new Description(TransactionState.EMPTY, -1, -1);

        public Description(TransactionState state, long producerId, int epoch) {
            this(state, producerId, epoch, List.of());
        }
    }

    CompletableFuture<Description> describeTransaction();

    /** Aborts at the epoch of {@code expected}, and raises the epoch unless it is {@link Short#MAX_VALUE}. */
    CompletableFuture<?> abortTransaction(Description expected);

    /** Repeats the session's own commit request for the open transaction of {@code expected}. */
    CompletableFuture<?> commitTransaction(Description expected);

    /** Initializes the ID again, which always appends a record, and erases the outcome of its last transaction. */
    CompletableFuture<?> initializeProducer();

    /** Appends a record for another ID to the same partition of the transaction log, and waits for its replication. */
    CompletableFuture<?> appendProbe();

    /**
     * Gives whether a partition of the {@code decided} transaction reports records or a marker of a later one. A partition that does
     * not answer has none.
     */
    CompletableFuture<Boolean> hasLaterTransaction(Description decided);

    /** Grows with each failed request, each change of the broker, and each description that follows an election. */
    long getInterruptionCount();

    /** Returns whether the last description had the leader epoch of the transaction log, which needs an ACL. */
    boolean canSeeElections();

    /** Completes after {@code delayMs}. */
    CompletableFuture<?> createDelay(long delayMs);

    /** Returns the monotonic time. */
    long getNowMs();
}
