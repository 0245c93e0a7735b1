package dev.attest.log.kafka;

import dev.attest.log.fence.TransactionCoordinator;
import dev.attest.log.fence.TransactionCoordinator.Description;
import dev.attest.log.kafka.marker.CommitMarkerSearch;
import dev.attest.log.kafka.protocol.CoordinatorPool;
import dev.attest.log.kafka.protocol.RequestLoop;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.TopicPartition;

/**
 * Runs the reads of a fence, which opens its connections and loads its classes. Sessions
 * take turns, so that each uses the connections that the pool will give a single fence. Thread-safe.
 */
final class FenceWarmUp {
    private final CoordinatorPool coordinators;
    private final RequestLoop requests;
    private final Set<List<String>> pendingSessions = ConcurrentHashMap.newKeySet();
    private CompletableFuture<?> last = CompletableFuture.completedFuture(null);

    FenceWarmUp(CoordinatorPool coordinators, RequestLoop requests) {
        this.requests = requests;
        this.coordinators = coordinators;
    }

    synchronized void describeSession(List<String> transactionalIds, TopicPartition changelog) {
        if (pendingSessions.add(transactionalIds)) {
            last = last.thenCompose(unused -> CompletableFuture.allOf(transactionalIds.stream()
                            .map(id -> coordinators
                                    .runOperation(id, TransactionCoordinator::describeTransaction)
                                    .thenCompose(session -> askLeaders(session, changelog)))
                            .toArray(CompletableFuture<?>[]::new)))
                    .handle((result, failure) -> pendingSessions.remove(transactionalIds));
        }
    }

    /** No partition has the producer ID -1, so the search reads no batch. A broker's first answer takes a quarter of a second. */
    private CompletableFuture<Boolean> askLeaders(Description session, TopicPartition changelog) {
        List<TopicPartition> partitions = session.partitions().isEmpty() ? List.of(changelog) : session.partitions();
        return CommitMarkerSearch.findMarker(
                requests, new Description(session.state(), /* producerId= */ -1, session.epoch(), partitions));
    }
}
