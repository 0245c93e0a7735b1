package dev.attest.log.kafka;

import dev.attest.log.Futures;
import dev.attest.log.PublishedOffset;
import dev.attest.log.WriteReceipt;
import dev.attest.log.kafka.protocol.BrokerConnections;
import dev.attest.log.kafka.protocol.CoordinatorRoute;
import dev.attest.log.kafka.protocol.FixedRequest;
import dev.attest.log.kafka.protocol.RequestLoop;
import dev.attest.log.kafka.protocol.RequestType;
import dev.attest.log.kafka.protocol.Route;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;

/** Reads the offsets of a consumer group. */
final class PublishedOffsetLookup implements RequestType<List<TopicPartition>, Map<TopicPartition, PublishedOffset>> {
    private static final String OFFSETS_TOPIC = "__consumer_offsets";

    /** Shared, because a worker's first acquisitions all ask at once. */
    private final FixedRequest<Boolean> topicCheck = new FixedRequest<>(
            new MetadataRequest.Builder(List.of(OFFSETS_TOPIC), /* allowAutoTopicCreation= */ false),
            response -> ((MetadataResponse) response).errors().get(OFFSETS_TOPIC) != Errors.UNKNOWN_TOPIC_OR_PARTITION);

    private final RequestLoop loop;
    private final Route coordinator;
    private final String groupId;
    private volatile boolean hasReachedCoordinator;

    PublishedOffsetLookup(RequestLoop loop, String groupId) {
        this.loop = loop;
        this.groupId = groupId;
        coordinator = new CoordinatorRoute(loop, CoordinatorType.GROUP, groupId);
    }

    /** Gives no offsets if none can have been published: without the ACL on the group, or without the offsets topic. */
    CompletableFuture<Map<TopicPartition, PublishedOffset>> fetchOffsets(List<TopicPartition> partitions) {
        return hasOffsetsTopic()
                .thenCompose(exists -> exists
                        ? Futures.ignoreError(
                                        loop.call(coordinator, loop.getDefaultPolicy(), this, partitions),
                                        GroupAuthorizationException.class)
                                .thenApply(offsets -> offsets.orElse(Map.of()))
                        : CompletableFuture.completedFuture(Map.of()));
    }

    /** Gives true if the topic may not be described. */
    CompletableFuture<Boolean> hasOffsetsTopic() {
        return hasReachedCoordinator
                ? CompletableFuture.completedFuture(true)
                : loop.call(Route.ANY_BROKER, loop.getDefaultPolicy(), topicCheck);
    }

    @Override
    public AbstractRequest.Builder<?> createRequest(List<List<TopicPartition>> inputs, BrokerConnections connections) {
        Map<String, OffsetFetchRequestTopics> topics = new HashMap<>();
        inputs.stream()
                .flatMap(List::stream)
                .distinct()
                .forEach(partition -> topics.computeIfAbsent(
                                partition.topic(), name -> new OffsetFetchRequestTopics().setName(name))
                        .partitionIndexes()
                        .add(partition.partition()));
        var group = new OffsetFetchRequestData.OffsetFetchRequestGroup()
                .setGroupId(groupId)
                .setTopics(List.copyOf(topics.values()));
        return OffsetFetchRequest.Builder.forTopicNames(new OffsetFetchRequestData().setGroups(List.of(group)), false);
    }

    @Override
    public Function<List<TopicPartition>, Map<TopicPartition, PublishedOffset>> readResponse(
            List<List<TopicPartition>> inputs, AbstractResponse response) {
        hasReachedCoordinator = true;
        var group = ((OffsetFetchResponse) response).data().groups().get(0);
        Map<TopicPartition, OffsetFetchResponsePartitions> results = new HashMap<>();
        for (var topic : group.topics()) {
            topic.partitions()
                    .forEach(result -> results.put(new TopicPartition(topic.name(), result.partitionIndex()), result));
        }
        return partitions -> {
            Errors.forCode(group.errorCode()).maybeThrow();
            Map<TopicPartition, PublishedOffset> offsets = new LinkedHashMap<>();
            for (TopicPartition partition : partitions) {
                var result = Objects.requireNonNull(results.get(partition));
                Errors.forCode(result.errorCode()).maybeThrow();
                var published = new PublishedOffset(
                        result.committedOffset(), Objects.requireNonNullElse(result.metadata(), ""));
                if (published.offset() >= 0
                        || WriteReceipt.decodeOffset(published).isPresent()) {
                    offsets.put(partition, published);
                }
            }
            return offsets;
        };
    }
}
