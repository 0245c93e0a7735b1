package dev.attest.log.kafka;

import dev.attest.log.kafka.protocol.RequestLoop;
import dev.attest.log.kafka.protocol.Route;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/** Asks every broker, because any one of them can have stale metadata. */
record BrokerSurvey(RequestLoop loop, RequestLoop.Policy policy) {
    private static final long TIMEOUT_MS = 1_000;

    BrokerSurvey(RequestLoop loop, int connectionIndex) {
        this(loop, new RequestLoop.Policy(connectionIndex, TIMEOUT_MS, /* isRepeatable= */ true));
    }

    /** Fails unless every broker answers. */
    <T> CompletableFuture<T> askAllBrokers(Function<Route, CompletableFuture<T>> request, BinaryOperator<T> combiner) {
        return requestMetadata(Route.ANY_BROKER, List.of())
                .thenCompose(metadata -> metadata.brokers().stream()
                        .map(broker -> request.apply(connections -> broker))
                        .reduce((first, second) -> first.thenCombine(second, combiner))
                        .orElseThrow());
    }

    CompletableFuture<MetadataResponse> requestMetadata(Route route, List<String> topics) {
        return loop.call(
                route,
                policy,
                new MetadataRequest.Builder(topics, /* allowAutoTopicCreation= */ false),
                MetadataResponse.class::cast);
    }

    /**
     * Gives the sum of the leader epochs of the partitions of {@code topic}. A leader knows its own epoch, and became an
     * in-sync replica through an earlier leader. So it suffices to ask every live replica that any answer names.
     */
    CompletableFuture<Long> sumLeaderEpochs(String topic) {
        Set<Node> asked = ConcurrentHashMap.newKeySet();
        return sumLeaderEpochs(topic, Route.ANY_BROKER, asked);
    }

    private CompletableFuture<Long> sumLeaderEpochs(String topic, Route route, Set<Node> asked) {
        return requestMetadata(route, List.of(topic)).thenCompose(response -> {
            var metadata = response.data().topics().find(topic);
            Errors.forCode(metadata.errorCode()).maybeThrow();
            Set<Integer> replicaIds = metadata.partitions().stream()
                    .flatMap(partition -> partition.replicaNodes().stream())
                    .collect(Collectors.toSet());
            long sum = metadata.partitions().stream()
                    .mapToLong(partition -> partition.leaderEpoch())
                    .sum();
            List<Node> unasked = response.brokers().stream()
                    .filter(broker -> replicaIds.contains(broker.id()) && asked.add(broker))
                    .toList();
            return unasked.stream()
                    .map(broker -> sumLeaderEpochs(topic, connections -> broker, asked))
                    .reduce(
                            CompletableFuture.completedFuture(sum),
                            (first, second) -> first.thenCombine(second, Math::max));
        });
    }
}
