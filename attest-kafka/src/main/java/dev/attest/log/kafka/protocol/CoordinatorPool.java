package dev.attest.log.kafka.protocol;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.jspecify.annotations.Nullable;

/**
 * Gives concurrent operations on transactional IDs separate connections. A broker serves the requests of a connection in
 * turn, so they would otherwise wait for each other's replications. Thread-safe.
 */
public final class CoordinatorPool {
    /** Above the indexes that the loop's other callers use. */
    private static final int FIRST_CONNECTION_INDEX = 8;

    private static final int MAX_CONNECTION_COUNT = 24;
    private static final int MAX_ROUTE_COUNT = 1_024;

    private record KnownId(Route route, AtomicReference<KafkaTransactionCoordinator.@Nullable Term> term) {}

    private final RequestLoop loop;
    private final int transactionTimeoutMs;
    private final int[] operationCounts = new int[MAX_CONNECTION_COUNT];

    /** By transactional ID, so that a fence needs no lookup after its warm-up. */
    private final Map<String, KnownId> knownIds = new LinkedHashMap<>();

    /** {@code transactionTimeoutMs} is any value that the brokers accept. */
    public CoordinatorPool(RequestLoop loop, int transactionTimeoutMs) {
        this.loop = loop;
        this.transactionTimeoutMs = transactionTimeoutMs;
    }

    /** Runs {@code operation} on the coordinator of {@code transactionalId}. */
    public <T> CompletableFuture<T> runOperation(
            String transactionalId, Function<KafkaTransactionCoordinator, CompletableFuture<T>> operation) {
        KnownId id = findId(transactionalId);
        int index = acquireConnection();
        return operation
                .apply(new KafkaTransactionCoordinator(
                        loop,
                        id.route(),
                        id.term(),
                        FIRST_CONNECTION_INDEX + index,
                        transactionalId,
                        transactionTimeoutMs))
                .whenComplete((result, error) -> releaseConnection(index));
    }

    private synchronized KnownId findId(String transactionalId) {
        if (knownIds.size() > MAX_ROUTE_COUNT) {
            knownIds.remove(knownIds.keySet().iterator().next());
        }
        return knownIds.computeIfAbsent(
                transactionalId,
                id -> new KnownId(
                        new CoordinatorRoute(loop, CoordinatorType.TRANSACTION, id), new AtomicReference<>()));
    }

    private synchronized int acquireConnection() {
        int bestIndex = 0;
        for (int index = 1; index < operationCounts.length; index++) {
            if (operationCounts[index] < operationCounts[bestIndex]) {
                bestIndex = index;
            }
        }
        operationCounts[bestIndex]++;
        return bestIndex;
    }

    private synchronized void releaseConnection(int index) {
        operationCounts[index]--;
    }
}
