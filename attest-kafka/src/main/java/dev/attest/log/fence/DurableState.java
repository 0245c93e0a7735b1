package dev.attest.log.fence;

import dev.attest.log.fence.TransactionCoordinator.Description;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.NotCoordinatorException;
import org.apache.kafka.common.errors.TopicAuthorizationException;

/**
 * Owns the rule that a described state counts only after an acknowledged write.
 *
 * <p>An acknowledged append replicates every record before it. So a state is durable if one broker describes it,
 * acknowledges an append to the same log partition, and describes it again, all in one leader epoch of that partition ({@code
 * journal/durable-fence.md}).
 */
public final class DurableState {
    private DurableState() {}

    /** Gives whether {@code latest}, the result of the latest request to {@code coordinator}, is durable. */
    public static CompletableFuture<Boolean> confirmState(TransactionCoordinator coordinator, Description latest) {
        return describeAfterWrite(coordinator, coordinator::appendProbe).thenApply(latest::equals);
    }

    public static TopicAuthorizationException createAclError() {
        return new TopicAuthorizationException(
                "the outcome of a transaction cannot be confirmed without the ACL Describe on topic __transaction_state");
    }

    /** Fails unless the broker that answered the latest request also answers {@code write} and the description. */
    static CompletableFuture<Description> describeAfterWrite(
            TransactionCoordinator coordinator, Supplier<CompletableFuture<?>> write) {
        return coordinator.canSeeElections()
                ? describeOnSameBroker(coordinator, write)
                : CompletableFuture.failedFuture(createAclError());
    }

    /** Like {@link #describeAfterWrite}, but misses a re-election of that broker unless {@code coordinator} can see elections. */
    static CompletableFuture<Description> describeOnSameBroker(
            TransactionCoordinator coordinator, Supplier<CompletableFuture<?>> write) {
        long interruptionCount = coordinator.getInterruptionCount();
        return write.get()
                .thenCompose(unused -> coordinator.describeTransaction())
                .thenApply(description -> {
                    if (coordinator.getInterruptionCount() != interruptionCount) {
                        throw new NotCoordinatorException("the transaction coordinator changed between two requests");
                    }
                    return description;
                });
    }
}
