package dev.attest.log.kafka.protocol;

import dev.attest.log.Futures;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InconsistentTopicIdException;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData.DescribeTopicPartitionsResponsePartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DescribeTopicPartitionsRequest;
import org.apache.kafka.common.requests.DescribeTopicPartitionsResponse;
import org.jspecify.annotations.Nullable;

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
    private static final long MAX_RETRY_DELAY_MS = 100;

    /** A partition's leader, as one broker describes it. {@code brokerId} is negative if there is none. */
    public record Leader(Uuid topicId, int brokerId, int epoch) {}

    private record Description(Uuid topicId, DescribeTopicPartitionsResponsePartition state) {
        Leader getLeader() {
            return new Leader(topicId, state.leaderId(), state.leaderEpoch());
        }
    }

    private final RequestLoop loop;
    private final Function<String, CompletableFuture<Integer>> minInSyncCounts;

    /** {@code minInSyncCounts} gives a lower bound of a topic's {@code min.insync.replicas}. */
    public LeaderConfirmation(RequestLoop loop, Function<String, CompletableFuture<Integer>> minInSyncCounts) {
        this.loop = loop;
        this.minInSyncCounts = minInSyncCounts;
    }

    /** Gives a leader that has every record that was acknowledged before the call. So has each leader of a later epoch. */
    public CompletableFuture<Leader> confirmLeader(TopicPartition partition) {
        return new Call<>(partition, CompletableFuture::completedFuture).sendAttempt();
    }

    /** Gives the answer of such a leader. {@code lookup} asks the leader through the same loop, and can be repeated. */
    public <T> CompletableFuture<T> confirmAnswer(TopicPartition partition, Supplier<CompletableFuture<T>> lookup) {
        return new Call<>(partition, leader -> lookup.get()).sendAttempt();
    }

    /** Repeats the proof until the loop's default timeout. */
    private final class Call<T> {
        private final TopicPartition partition;
        private final Function<Leader, CompletableFuture<T>> lookup;
        private final long startMs = BrokerConnections.getNowMs();

        /** Belongs to the loop's thread. */
        private Optional<Integer> knownEpoch = Optional.empty();

        Call(TopicPartition partition, Function<Leader, CompletableFuture<T>> lookup) {
            this.partition = partition;
            this.lookup = lookup;
        }

        CompletableFuture<T> sendAttempt() {
            return describePartition(
                            new KnownLeader(), loop.getDefaultPolicy(), epoch -> knownEpoch.equals(Optional.of(epoch)))
                    .thenCompose(description -> {
                        // Both answers are newer than the call, so their order does not matter.
                        CompletableFuture<T> answer = lookup.apply(description.getLeader());
                        return minInSyncCounts
                                .apply(partition.topic())
                                .thenCompose(minInSyncCount -> askFollowers(description, minInSyncCount))
                                .handle((confirmed, failure) -> Optional.ofNullable(failure))
                                .thenCompose(failure -> failure.isEmpty()
                                        ? answer
                                        : delayRetry(Futures.unwrapCause(failure.get()))
                                                .thenCompose(done -> sendAttempt()));
                    });
        }

        private CompletableFuture<Void> delayRetry(Throwable failure) {
            if (!(failure instanceof RetriableException)) {
                return CompletableFuture.failedFuture(failure);
            }
            return getElapsedMs() < loop.getDefaultPolicy().timeoutMs()
                    ? Futures.createDelay(Math.min(MAX_RETRY_DELAY_MS, 1 + getElapsedMs()))
                    : CompletableFuture.failedFuture(new TimeoutException(
                            "the replicas of " + partition + " have not confirmed its leader within "
                                    + loop.getDefaultPolicy().timeoutMs() + " ms",
                            failure));
        }

        private long getElapsedMs() {
            return BrokerConnections.getNowMs() - startMs;
        }

        private CompletableFuture<Void> askFollowers(Description description, int minInSyncCount) {
            DescribeTopicPartitionsResponsePartition state = description.state();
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
                            .map(id -> askFollower(id, description.getLeader()).thenAccept(known -> {
                                if (known.epoch() > state.leaderEpoch()) {
                                    loop.adoptLeader(partition, known);
                                    result.completeExceptionally(createEpochError(partition, known.epoch()));
                                } else if (missingCount.decrementAndGet() == 0) {
                                    result.complete(null);
                                }
                            }))
                            .toArray(CompletableFuture[]::new))
                    .handle((done, failure) -> failure != null && result.completeExceptionally(failure));
            return result;
        }

        /** Gives the leader that the follower knows. The timeout grows with the attempts, so that a slow follower suffices. */
        private CompletableFuture<Leader> askFollower(int brokerId, Leader leader) {
            return describePartition(
                            connections -> connections.getMetadata().fetch().nodeById(brokerId),
                            new RequestLoop.Policy(0, Math.max(TIMEOUT_MS, getElapsedMs()), /* isRepeatable= */ false),
                            epoch -> true)
                    .thenApply(description -> {
                        if (!description.topicId().equals(leader.topicId())) {
                            throw new InconsistentTopicIdException("broker " + brokerId + " has topic ID "
                                    + description.topicId() + "; expected " + leader.topicId());
                        }
                        return description.getLeader();
                    });
        }

        private CompletableFuture<Description> describePartition(
                Route route, RequestLoop.Policy policy, IntPredicate isExpectedEpoch) {
            return loop.call(
                    route,
                    policy,
                    new Page(partition.topic(), partition.partition() / PAGE_SIZE),
                    new EpochCheck(partition, isExpectedEpoch, BrokerConnections.getNowMs()));
        }

        /** The leader in the loop's metadata, whose epoch it notes. */
        private final class KnownLeader implements Route {
            @Override
            public @Nullable Node findBroker(BrokerConnections connections) {
                knownEpoch = connections.getMetadata().currentLeader(partition).epoch;
                return new Route.Leader(partition).findBroker(connections);
            }

            @Override
            public String getTopic() {
                return partition.topic();
            }
        }
    }

    private static NotLeaderOrFollowerException createEpochError(TopicPartition partition, int epoch) {
        return new NotLeaderOrFollowerException(
                "the leader of " + partition + " is changing: a replica has epoch " + epoch);
    }

    private record EpochCheck(TopicPartition partition, IntPredicate isExpectedEpoch, long startMs) {
        int getSmallPageIndex() {
            return partition.partition() / SMALL_PAGE_SIZE;
        }
    }

    /** A request describes a range of one topic's partitions, so the checks within {@link #PAGE_SIZE} partitions can share one. */
    private record Page(String topic, int index) implements RequestType<EpochCheck, Description> {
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
        public Function<EpochCheck, Description> readResponse(List<EpochCheck> checks, AbstractResponse response) {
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
                    throw createEpochError(check.partition(), state.leaderEpoch());
                }
                return new Description(description.topicId(), state);
            };
        }
    }
}
