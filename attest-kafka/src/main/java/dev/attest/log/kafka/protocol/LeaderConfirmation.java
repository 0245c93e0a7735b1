package dev.attest.log.kafka.protocol;

import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData.DescribeTopicPartitionsResponsePartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DescribeTopicPartitionsRequest;
import org.apache.kafka.common.requests.DescribeTopicPartitionsResponse;

/**
 * Proves without a write that no successor of a partition's known leader has acknowledged a record. Such a record would be
 * on {@code min.insync.replicas} replicas, each of which knows the successor's epoch ({@code journal/deposed-leaders.md}).
 */
public final class LeaderConfirmation {
    /** Below the default of the broker's {@code max.request.partition.size.limit}. */
    private static final int PAGE_SIZE = 1_024;

    private static final int SMALL_PAGE_SIZE = 128;

    /** After this wait for the connection, further requests cost more than a longer response (journal/saturation.md). */
    private static final long MAX_SMALL_PAGE_WAIT_MS = 20;

    private static final long TIMEOUT_MS = 2_000;
    private static final RequestLoop.Policy POLICY = new RequestLoop.Policy(0, TIMEOUT_MS, /* isRepeatable= */ false);

    private LeaderConfirmation() {}

    /** Returns an offset from a leader that has every record that was acknowledged before the call. */
    public static CompletableFuture<Long> getConfirmedOffset(
            RequestLoop loop, OffsetLookup lookup, TopicPartition partition, int minInSyncCount) {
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
                // Both answers are newer than the call, so their order does not matter.
                .thenCompose(state -> askFollowers(loop, partition, state, minInSyncCount)
                        .thenCombine(lookup.getOffset(loop, partition), (confirmed, offset) -> offset));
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
        return loop.call(
                route,
                policy,
                new Page(partition.topic(), partition.partition() / PAGE_SIZE),
                new EpochCheck(partition, isExpectedEpoch, BrokerConnections.getNowMs()));
    }

    private record EpochCheck(TopicPartition partition, IntPredicate isExpectedEpoch, long startMs) {
        int getSmallPageIndex() {
            return partition.partition() / SMALL_PAGE_SIZE;
        }
    }

    /** A request describes a range of one topic's partitions, so the checks within {@link #PAGE_SIZE} partitions can share one. */
    private record Page(String topic, int index)
            implements RequestType<EpochCheck, DescribeTopicPartitionsResponsePartition> {
        @Override
        public Predicate<EpochCheck> createFilter(EpochCheck oldest) {
            boolean hasWaited = BrokerConnections.getNowMs() - oldest.startMs() > MAX_SMALL_PAGE_WAIT_MS;
            return check -> hasWaited || check.getSmallPageIndex() == oldest.getSmallPageIndex();
        }

        @Override
        public AbstractRequest.Builder<?> createRequest(List<EpochCheck> checks, BrokerConnections connections) {
            IntSummaryStatistics range = checks.stream()
                    .mapToInt(check -> check.partition().partition())
                    .summaryStatistics();
            return new DescribeTopicPartitionsRequest.Builder(new DescribeTopicPartitionsRequestData()
                    .setTopics(List.of(new DescribeTopicPartitionsRequestData.TopicRequest().setName(topic)))
                    .setResponsePartitionLimit(range.getMax() - range.getMin() + 1)
                    .setCursor(new DescribeTopicPartitionsRequestData.Cursor()
                            .setTopicName(topic)
                            .setPartitionIndex(range.getMin())));
        }

        @Override
        public Function<EpochCheck, DescribeTopicPartitionsResponsePartition> readResponse(
                List<EpochCheck> checks, AbstractResponse response) {
            var description =
                    ((DescribeTopicPartitionsResponse) response).data().topics().find(topic);
            return check -> {
                Errors.forCode(description.errorCode()).maybeThrow();
                // The broker's max.request.partition.size.limit can shorten the range.
                var state = description.partitions().stream()
                        .filter(candidate ->
                                candidate.partitionIndex() == check.partition().partition())
                        .findFirst()
                        .orElseThrow(() -> new UnknownTopicOrPartitionException(
                                "a replica did not describe " + check.partition()));
                Errors.forCode(state.errorCode()).maybeThrow();
                if (!check.isExpectedEpoch().test(state.leaderEpoch())) {
                    throw new NotLeaderOrFollowerException("the leader of " + check.partition()
                            + " is changing: a replica has epoch " + state.leaderEpoch());
                }
                return state;
            };
        }
    }
}
