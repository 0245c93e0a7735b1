package dev.attest.log.kafka.protocol;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData.PartitionResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DescribeProducersRequest;
import org.apache.kafka.common.requests.DescribeProducersResponse;

/** The transactions that a leader reports as open. The report can be unreplicated or stale, so it proves nothing. */
public enum OpenTransactionLookup implements RequestType<TopicPartition, List<OpenTransactionLookup.OpenTransaction>> {
    INSTANCE,
    /** Also gives each producer without an open transaction, with start offset -1. */
    ALL_PRODUCERS;

    /** {@code hasRecords} is false if the partition has only a marker with {@code producerEpoch}. */
    public record OpenTransaction(
            TopicPartition partition,
            long startOffset,
            long producerId,
            int producerEpoch,
            int coordinatorEpoch,
            boolean hasRecords) {}

    @Override
    public AbstractRequest.Builder<?> createRequest(List<TopicPartition> inputs, BrokerConnections connections) {
        DescribeProducersRequest.Builder request =
                new DescribeProducersRequest.Builder(new DescribeProducersRequestData());
        Map<String, DescribeProducersRequestData.TopicRequest> topics = new HashMap<>();
        for (TopicPartition partition : inputs) {
            topics.computeIfAbsent(partition.topic(), request::addTopic)
                    .partitionIndexes()
                    .add(partition.partition());
        }
        return request;
    }

    @Override
    public Function<TopicPartition, List<OpenTransaction>> readResponse(
            List<TopicPartition> inputs, AbstractResponse response) {
        Map<TopicPartition, PartitionResponse> results = new HashMap<>();
        for (var topic : ((DescribeProducersResponse) response).data().topics()) {
            topic.partitions()
                    .forEach(result -> results.put(new TopicPartition(topic.name(), result.partitionIndex()), result));
        }
        return partition -> {
            PartitionResponse result = Objects.requireNonNull(results.get(partition));
            Errors.forCode(result.errorCode()).maybeThrow();
            return result.activeProducers().stream()
                    .filter(producer -> this == ALL_PRODUCERS || producer.currentTxnStartOffset() >= 0)
                    .map(producer -> new OpenTransaction(
                            partition,
                            producer.currentTxnStartOffset(),
                            producer.producerId(),
                            producer.producerEpoch(),
                            Math.max(0, producer.coordinatorEpoch()),
                            producer.lastSequence() >= 0))
                    .toList();
        };
    }
}
