package dev.attest.log.fence;

import dev.attest.log.fence.TransactionCoordinator.Description;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Proves that a coordinator has written the markers of a producer's transactions ({@code journal/deposed-coordinator.md}). */
public final class TransactionCompletion {
    private TransactionCompletion() {}

    /**
     * Gives whether every transaction that {@code producerId} began before the call is complete, or will get no further marker. A deposed coordinator still
     * describes an earlier transaction, but cannot replicate a write, so the answer counts only after one.
     *
     * @param mayBeRepaired whether a worker can still write a skipped marker, given the completed state
     */
    public static CompletableFuture<Boolean> confirmCompletion(
            TransactionCoordinator coordinator, long producerId, Predicate<Description> mayBeRepaired) {
        return coordinator
                .describeTransaction()
                .thenCompose(before -> isComplete(before, producerId)
                        ? DurableState.describeOnSameBroker(coordinator, coordinator::appendProbe)
                                .thenApply(after -> isComplete(after, producerId) && !mayBeRepaired.test(after))
                        : StuckTransaction.confirmStuck(coordinator, before));
    }

    private static boolean isComplete(Description session, long producerId) {
        return switch (session.state()) {
            case EMPTY, COMPLETE_COMMIT, COMPLETE_ABORT -> session.producerId() == producerId;
            default -> false;
        };
    }
}
