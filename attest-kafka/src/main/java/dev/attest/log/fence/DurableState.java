package dev.attest.log.fence;

import dev.attest.log.fence.TransactionCoordinator.Description;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.NotCoordinatorException;

/**
 * Owns the rule that a described state counts only after an acknowledged write.
 *
 * <p>An acknowledged append replicates every record before it. So a state is durable if one broker describes it,
 * acknowledges an append to the same log partition, and describes it again. The first description suffices unless that
 * broker is elected again before the append, and the second one unless it is elected again after it ({@code
 * journal/durable-fence.md}).
 */
public final class DurableState {
    private DurableState() {}

    /** Gives whether {@code latest}, the result of the latest request to {@code coordinator}, is durable. */
    public static CompletableFuture<Boolean> confirmState(TransactionCoordinator coordinator, Description latest) {
        return describeAfterWrite(coordinator, coordinator::appendProbe).thenApply(latest::equals);
    }

    /** Fails unless the broker that answered the latest request also answers {@code write} and the description. */
    static CompletableFuture<Description> describeAfterWrite(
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
