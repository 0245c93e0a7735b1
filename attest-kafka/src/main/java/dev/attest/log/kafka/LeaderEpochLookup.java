package dev.attest.log.kafka;

import dev.attest.log.LeaderChanges;
import dev.attest.log.kafka.protocol.BrokerConnections;
import dev.attest.log.kafka.protocol.RequestLoop;
import dev.attest.log.kafka.protocol.RequestType;
import dev.attest.log.kafka.protocol.Route;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;

/** Asks a partition's leader where its earlier leader epochs ended. */
enum LeaderEpochLookup implements RequestType<LeaderEpochLookup.Query, EpochEndOffset> {
    INSTANCE;

    /** Asks for the highest epoch up to {@code epoch}, or for the current one if that is {@link #CURRENT_EPOCH}. */
    record Query(TopicPartition partition, int epoch) {}

    private static final int CURRENT_EPOCH = Integer.MAX_VALUE;

    static CompletableFuture<LeaderChanges> findLeaderChanges(
            RequestLoop loop, TopicPartition partition, int sinceEpoch, long minOffset) {
        List<Long> offsets = new ArrayList<>();
        return findEpochEnd(loop, new Query(partition, CURRENT_EPOCH))
                .thenCompose(current -> collectEpochEnds(
                                loop, new Query(partition, current.leaderEpoch() - 1), sinceEpoch, minOffset, offsets)
                        .thenApply(lowestEpoch -> new LeaderChanges(
                                current.leaderEpoch(),
                                offsets.stream().distinct().sorted().toList(),
                                Math.min(sinceEpoch, lowestEpoch))));
    }

    /** Gives the lowest epoch that it has found. */
    private static CompletableFuture<Integer> collectEpochEnds(
            RequestLoop loop, Query query, int sinceEpoch, long minOffset, List<Long> offsets) {
        if (query.epoch() < sinceEpoch || (!offsets.isEmpty() && offsets.get(offsets.size() - 1) <= minOffset)) {
            return CompletableFuture.completedFuture(query.epoch() + 1);
        }
        return findEpochEnd(loop, query).thenCompose(end -> {
            offsets.add(end.endOffset());
            return collectEpochEnds(
                    loop, new Query(query.partition(), end.leaderEpoch() - 1), sinceEpoch, minOffset, offsets);
        });
    }

    private static CompletableFuture<EpochEndOffset> findEpochEnd(RequestLoop loop, Query query) {
        return loop.call(new Route.Leader(query.partition()), loop.getDefaultPolicy(), INSTANCE, query);
    }

    /** A request names a partition once. */
    @Override
    public Predicate<Query> createFilter(Query oldest) {
        Set<TopicPartition> partitions = new HashSet<>();
        return query -> partitions.add(query.partition());
    }

    @Override
    public AbstractRequest.Builder<?> createRequest(List<Query> inputs, BrokerConnections connections) {
        Map<String, OffsetForLeaderTopic> topics = new HashMap<>();
        for (Query query : inputs) {
            // A leader of another epoch refuses the request, which is then repeated with new metadata.
            int currentEpoch = connections
                    .getMetadata()
                    .currentLeader(query.partition())
                    .epoch
                    .orElse(0);
            topics.computeIfAbsent(query.partition().topic(), name -> new OffsetForLeaderTopic().setTopic(name))
                    .partitions()
                    .add(new OffsetForLeaderPartition()
                            .setPartition(query.partition().partition())
                            .setCurrentLeaderEpoch(currentEpoch)
                            .setLeaderEpoch(Math.min(query.epoch(), currentEpoch)));
        }
        return OffsetsForLeaderEpochRequest.Builder.forConsumer(
                new OffsetForLeaderTopicCollection(topics.values().iterator()));
    }

    @Override
    public Function<Query, EpochEndOffset> readResponse(List<Query> inputs, AbstractResponse response) {
        Map<TopicPartition, EpochEndOffset> results = new HashMap<>();
        for (var topic : ((OffsetsForLeaderEpochResponse) response).data().topics()) {
            topic.partitions()
                    .forEach(result -> results.put(new TopicPartition(topic.topic(), result.partition()), result));
        }
        return query -> {
            EpochEndOffset result = Objects.requireNonNull(results.get(query.partition()));
            Errors.forCode(result.errorCode()).maybeThrow();
            return result;
        };
    }
}
