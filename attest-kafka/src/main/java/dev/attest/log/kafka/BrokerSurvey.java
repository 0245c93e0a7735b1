package dev.attest.log.kafka;

import dev.attest.log.kafka.protocol.RequestLoop;
import dev.attest.log.kafka.protocol.Route;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Function;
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

    /** Gives the sum of the leader epochs of the partitions of {@code topic}. A leader knows its own epoch. */
    CompletableFuture<Long> sumLeaderEpochs(String topic) {
        return askAllBrokers(
                broker -> requestMetadata(broker, List.of(topic)).thenApply(response -> {
                    var metadata = response.data().topics().find(topic);
                    Errors.forCode(metadata.errorCode()).maybeThrow();
                    return metadata.partitions().stream()
                            .mapToLong(partition -> partition.leaderEpoch())
                            .sum();
                }),
                Math::max);
    }
}
