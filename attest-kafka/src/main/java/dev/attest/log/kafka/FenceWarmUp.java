package dev.attest.log.kafka;

import dev.attest.log.fence.TransactionCoordinator;
import dev.attest.log.kafka.protocol.CoordinatorPool;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Describes transactions as the first step of a fence does, which opens its connections and loads its classes. Sessions
 * take turns, so that each uses the connections that the pool will give a single fence. Thread-safe.
 */
final class FenceWarmUp {
    private final CoordinatorPool coordinators;
    private final Set<List<String>> pendingSessions = ConcurrentHashMap.newKeySet();
    private CompletableFuture<?> last = CompletableFuture.completedFuture(null);

    FenceWarmUp(CoordinatorPool coordinators) {
        this.coordinators = coordinators;
    }

    synchronized void describeSession(List<String> transactionalIds) {
        if (pendingSessions.add(transactionalIds)) {
            last = last.thenCompose(unused -> CompletableFuture.allOf(transactionalIds.stream()
                            .map(id -> coordinators.runOperation(id, TransactionCoordinator::describeTransaction))
                            .toArray(CompletableFuture<?>[]::new)))
                    .handle((result, failure) -> pendingSessions.remove(transactionalIds));
        }
    }
}
