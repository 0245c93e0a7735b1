package dev.attest.log.kafka.protocol;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.OffsetNotAvailableException;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;

/** The offsets that a partition's leader reports. */
public enum OffsetLookup implements RequestType<TopicPartition, Long> {
    LOG_START,
    /** The records below it are only in tiered storage. */
    LOCAL_LOG_START,
    HIGH_WATERMARK,
    LAST_STABLE;

    public CompletableFuture<Long> getOffset(RequestLoop loop, TopicPartition partition) {
        return loop.call(new Route.Leader(partition), loop.getDefaultPolicy(), this, partition);
    }

    @Override
    public AbstractRequest.Builder<?> createRequest(List<TopicPartition> inputs, BrokerConnections connections) {
        return createRequest(
                inputs,
                switch (this) {
                    case LOG_START -> ListOffsetsRequest.EARLIEST_TIMESTAMP;
                    case LOCAL_LOG_START -> ListOffsetsRequest.EARLIEST_LOCAL_TIMESTAMP;
                    case HIGH_WATERMARK, LAST_STABLE -> ListOffsetsRequest.LATEST_TIMESTAMP;
                },
                this == LAST_STABLE ? IsolationLevel.READ_COMMITTED : IsolationLevel.READ_UNCOMMITTED,
                connections);
    }

    static AbstractRequest.Builder<?> createRequest(
            List<TopicPartition> inputs, long timestampMs, IsolationLevel isolation, BrokerConnections connections) {
        Map<TopicPartition, ListOffsetsPartition> partitions = new HashMap<>();
        for (TopicPartition partition : inputs) {
            partitions.put(
                    partition,
                    new ListOffsetsPartition()
                            .setPartitionIndex(partition.partition())
                            .setCurrentLeaderEpoch(connections
                                    .getMetadata()
                                    .currentLeader(partition)
                                    .epoch
                                    .orElse(-1))
                            .setTimestamp(timestampMs));
        }
        return ListOffsetsRequest.Builder.forConsumer(/* requireTimestamp= */ false, isolation)
                .setTargetTimes(ListOffsetsRequest.toListOffsetsTopics(partitions))
                .setTimeoutMs(connections.getMaxRequestTimeoutMs());
    }

    @Override
    public Function<TopicPartition, Long> readResponse(List<TopicPartition> inputs, AbstractResponse response) {
        Map<TopicPartition, ListOffsetsPartitionResponse> results = new HashMap<>();
        for (ListOffsetsTopicResponse topic : ((ListOffsetsResponse) response).topics()) {
            topic.partitions()
                    .forEach(result -> results.put(new TopicPartition(topic.name(), result.partitionIndex()), result));
        }
        return partition -> {
            ListOffsetsPartitionResponse result = results.getOrDefault(partition, new ListOffsetsPartitionResponse());
            Errors.forCode(result.errorCode()).maybeThrow();
            if (result.offset() < 0) {
                throw new OffsetNotAvailableException("the leader of " + partition + " reports no offset " + this);
            }
            return result.offset();
        };
    }
}
