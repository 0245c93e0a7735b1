package dev.attest.log.fence;

import dev.attest.log.fence.TransactionCoordinator.Description;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.TransactionState;

/**
 * Recognizes a transactional ID whose coordinator has lost acknowledged records, and has returned to the decision of an earlier
 * transaction. A partition with a later one refuses the marker, so Kafka never completes that decision. Until it does, the ID
 * can neither begin nor end a transaction ({@code journal/stuck-transaction.md}).
 */
final class StuckTransaction {
    private StuckTransaction() {}

    /**
     * {@code latest} is the result of the latest request to {@code coordinator}. A session that has only continued since then
     * has later records too, so the state must still be durable after they were found.
     */
    static CompletableFuture<Boolean> confirmStuck(TransactionCoordinator coordinator, Description latest) {
        return latest.state() == TransactionState.PREPARE_COMMIT || latest.state() == TransactionState.PREPARE_ABORT
                ? coordinator
                        .hasLaterTransaction(latest)
                        .thenCompose(hasLater -> hasLater
                                ? DurableState.describeAfterWrite(coordinator, coordinator::appendProbe)
                                        .thenApply(after -> after.state() == latest.state()
                                                && after.producerId() == latest.producerId()
                                                && after.epoch() == latest.epoch())
                                : CompletableFuture.completedFuture(false))
                : CompletableFuture.completedFuture(false);
    }
}
