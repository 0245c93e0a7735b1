package dev.attest.log.kafka.protocol;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntPredicate;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData.DescribeTopicPartitionsResponsePartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeTopicPartitionsRequest;
import org.apache.kafka.common.requests.DescribeTopicPartitionsResponse;

/**
 * Proves without a write that no successor of a partition's known leader has acknowledged a record. Such a record would be
 * on {@code min.insync.replicas} replicas, each of which knows the successor's epoch ({@code journal/deposed-leaders.md}).
 */
public final class LeaderConfirmation {
    private static final long TIMEOUT_MS = 2_000;
    private static final RequestLoop.Policy POLICY = new RequestLoop.Policy(0, TIMEOUT_MS, /* isRepeatable= */ false);

    private LeaderConfirmation() {}

    /** After this succeeds, an {@link OffsetLookup} covers every record that was acknowledged before the call. */
    public static CompletableFuture<Void> confirmLeader(
            RequestLoop loop, TopicPartition partition, int minInSyncCount) {
        AtomicReference<Optional<Integer>> knownEpoch = new AtomicReference<>();
        Route leader = connections -> {
            knownEpoch.set(connections.getMetadata().currentLeader(partition).epoch);
            return new Route.Leader(partition).findBroker(connections);
        };
        return describePartition(
                        loop,
                        leader,
                        loop.getDefaultPolicy(),
                        partition,
                        epoch -> Optional.of(epoch).equals(knownEpoch.get()))
                .thenCompose(state -> askFollowers(loop, partition, state, minInSyncCount));
    }

    private static CompletableFuture<Void> askFollowers(
            RequestLoop loop,
            TopicPartition partition,
            DescribeTopicPartitionsResponsePartition state,
            int minInSyncCount) {
        // An offline replica can be elected only as an eligible one, or after this leader has seen it return.
        List<Integer> electableIds = state.replicaNodes().stream()
                .filter(id -> id != state.leaderId())
                .filter(id -> !state.offlineReplicas().contains(id)
                        || (state.eligibleLeaderReplicas() != null
                                && state.eligibleLeaderReplicas().contains(id)))
                .toList();
        AtomicInteger missingCount = new AtomicInteger(
                Math.min(electableIds.size(), state.replicaNodes().size() - minInSyncCount));
        if (missingCount.get() <= 0) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Void> result = new CompletableFuture<>();
        var unused = CompletableFuture.allOf(electableIds.stream()
                        .map(id -> describePartition(
                                        loop,
                                        connections -> connections
                                                .getMetadata()
                                                .fetch()
                                                .nodeById(id),
                                        POLICY,
                                        partition,
                                        epoch -> epoch <= state.leaderEpoch())
                                .thenRun(() -> {
                                    if (missingCount.decrementAndGet() == 0) {
                                        result.complete(null);
                                    }
                                }))
                        .toArray(CompletableFuture[]::new))
                .handle((done, failure) -> failure != null && result.completeExceptionally(failure));
        return result;
    }

    private static CompletableFuture<DescribeTopicPartitionsResponsePartition> describePartition(
            RequestLoop loop,
            Route route,
            RequestLoop.Policy policy,
            TopicPartition partition,
            IntPredicate isExpectedEpoch) {
        var request = new DescribeTopicPartitionsRequestData()
                .setTopics(List.of(new DescribeTopicPartitionsRequestData.TopicRequest().setName(partition.topic())))
                .setResponsePartitionLimit(1)
                .setCursor(new DescribeTopicPartitionsRequestData.Cursor()
                        .setTopicName(partition.topic())
                        .setPartitionIndex(partition.partition()));
        return loop.call(route, policy, new DescribeTopicPartitionsRequest.Builder(request), response -> {
            response.errorCounts().keySet().forEach(Errors::maybeThrow);
            var state = ((DescribeTopicPartitionsResponse) response)
                    .data()
                    .topics()
                    .find(partition.topic())
                    .partitions()
                    .get(0);
            if (!isExpectedEpoch.test(state.leaderEpoch())) {
                throw new NotLeaderOrFollowerException(
                        "the leader of " + partition + " is changing: a replica has epoch " + state.leaderEpoch());
            }
            return state;
        });
    }
}
