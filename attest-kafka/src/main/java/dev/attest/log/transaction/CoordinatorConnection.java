package dev.attest.log.transaction;

import dev.attest.log.TransactionId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;

/**
 * One attempt of each request to the broker that was found to coordinate a transactional ID. A future fails with the response's
 * error, or with a {@code DisconnectException} if the broker may have handled the request without a response.
 */
public interface CoordinatorConnection {
    /** Returns whether the broker can take a request now, and starts to connect if necessary. */
    boolean connect();

    /** Returns whether {@code other} leads to the same broker. */
    default boolean hasSameBroker(CoordinatorConnection other) {
        return true;
    }

    /** Gives the first transaction. */
    CompletableFuture<TransactionId> initializeProducer();

    CompletableFuture<?> addPartitions(TransactionId transaction, List<TopicPartition> partitions);

    /** Gives the next transaction. */
    CompletableFuture<TransactionId> commitTransaction(TransactionId transaction);

    /** Writes to the partition of the transaction log that has this transactional ID, and leaves that ID unchanged. */
    CompletableFuture<?> appendProbe();

    /** Gives the leader epoch of that partition. */
    CompletableFuture<Integer> readLeaderEpoch();
}
