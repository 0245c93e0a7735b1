package dev.attest.log.kafka;

import dev.attest.log.kafka.protocol.RequestLoop;
import dev.attest.log.kafka.protocol.Route;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.CoordinatorNotAvailableException;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData.TransactionState;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.requests.ListTransactionsRequest;
import org.apache.kafka.common.requests.ListTransactionsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/** Lists transactional IDs. All coordinators are asked. */
final class TransactionalIdLookup {
    /** Short, because only a new call notices that a broker has left the cluster. */
    private static final RequestLoop.Policy POLICY = new RequestLoop.Policy(0, 5_000, /* isRepeatable= */ true);

    private TransactionalIdLookup() {}

    /**
     * Omits an ID that has expired, or that this client may not describe. Fails instead of finding none unless every
     * coordinator has answered.
     */
    static CompletableFuture<List<TransactionState>> listTransactionalIds(RequestLoop loop, long producerId) {
        return fetchMetadata(loop)
                .thenCompose(before -> askBrokers(loop, selectCoordinators(before), producerId)
                        .thenCompose(states -> !states.isEmpty()
                                ? CompletableFuture.completedFuture(states)
                                : confirmCoordinators(loop, before, states)));
    }

    /** Returns every ID that this client may describe. Fails unless every coordinator has answered. */
    static CompletableFuture<List<TransactionState>> listAllIds(RequestLoop loop) {
        return fetchMetadata(loop).thenCompose(before -> {
            var answers = selectCoordinators(before).stream()
                    .map(broker -> askBroker(loop, broker, List.of()))
                    .toList();
            return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
                    .thenCompose(unused -> confirmCoordinators(
                            loop,
                            before,
                            answers.stream()
                                    .flatMap(answer -> answer.join().stream())
                                    .toList()));
        });
    }

    /** Asks for the coordinator of an ID that no literal or prefixed ACL names. That changes nothing on the brokers. */
    static CompletableFuture<Boolean> mayDescribeAllIds(RequestLoop loop) {
        var request = new FindCoordinatorRequestData()
                .setKeyType(FindCoordinatorRequest.CoordinatorType.TRANSACTION.id())
                .setCoordinatorKeys(List.of("~attest-access-check"));
        return loop.call(
                Route.ANY_BROKER,
                POLICY,
                new FindCoordinatorRequest.Builder(request),
                response -> ((FindCoordinatorResponse) response)
                                .coordinators()
                                .get(0)
                                .errorCode()
                        != Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED.code());
    }

    /** Returns {@code states} if the coordinators are still those of {@code before}. */
    private static CompletableFuture<List<TransactionState>> confirmCoordinators(
            RequestLoop loop, MetadataResponse before, List<TransactionState> states) {
        return fetchMetadata(loop).thenApply(after -> {
            if (!getLeaderEpochs(before).equals(getLeaderEpochs(after))) {
                throw new CoordinatorNotAvailableException(
                        "a leader of " + ClusterState.TRANSACTION_LOG + " has changed during the lookup");
            }
            return states;
        });
    }

    private static CompletableFuture<MetadataResponse> fetchMetadata(RequestLoop loop) {
        return loop.call(
                Route.ANY_BROKER,
                POLICY,
                new MetadataRequest.Builder(List.of(ClusterState.TRANSACTION_LOG), /* allowAutoTopicCreation= */ false),
                MetadataResponse.class::cast);
    }

    /** Returns every broker if {@code metadata} shows no leader of the transaction log. */
    private static Collection<Node> selectCoordinators(MetadataResponse metadata) {
        Set<Integer> leaderIds = metadata.topicMetadata().stream()
                .flatMap(topic -> topic.partitionMetadata().stream())
                .flatMap(partition -> partition.leaderId.stream())
                .collect(Collectors.toSet());
        return metadata.brokers().stream()
                .filter(broker -> leaderIds.isEmpty() || leaderIds.contains(broker.id()))
                .toList();
    }

    /** Returns the epochs by partition, and throws if a partition's leader is not among the brokers of {@code metadata}. */
    private static Map<Integer, Optional<Integer>> getLeaderEpochs(MetadataResponse metadata) {
        Map<Integer, Optional<Integer>> epochs = new HashMap<>();
        for (var topic : metadata.topicMetadata()) {
            for (var partition : topic.partitionMetadata()) {
                if (partition
                        .leaderId
                        .filter(metadata.brokersById()::containsKey)
                        .isEmpty()) {
                    throw new CoordinatorNotAvailableException(partition.topicPartition + " has no leader");
                }
                epochs.put(partition.partition(), partition.leaderEpoch);
            }
        }
        return epochs;
    }

    /** Completes with the first answer that has an ID, so that only its coordinator must be reachable. */
    private static CompletableFuture<List<TransactionState>> askBrokers(
            RequestLoop loop, Collection<Node> brokers, long producerId) {
        CompletableFuture<List<TransactionState>> found = new CompletableFuture<>();
        CompletableFuture<?>[] answers = brokers.stream()
                .map(broker -> askBroker(loop, broker, List.of(producerId)).thenAccept(states -> {
                    if (!states.isEmpty()) {
                        found.complete(states);
                    }
                }))
                .toArray(CompletableFuture<?>[]::new);
        return found.applyToEither(
                CompletableFuture.allOf(answers).thenApply(unused -> found.getNow(List.of())), states -> states);
    }

    private static CompletableFuture<List<TransactionState>> askBroker(
            RequestLoop loop, Node broker, List<Long> producerIdFilters) {
        var request = new ListTransactionsRequestData().setProducerIdFilters(producerIdFilters);
        return loop.call(connections -> broker, POLICY, new ListTransactionsRequest.Builder(request), response -> {
            var data = ((ListTransactionsResponse) response).data();
            Errors.forCode(data.errorCode()).maybeThrow();
            return data.transactionStates();
        });
    }
}
