package dev.attest.log.kafka.protocol;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ListOffsetsResponse;

/** Finds the first record of a partition with at least a given timestamp. Only equal calls share a request. */
public enum TimestampLookup implements RequestType<TimestampLookup.Query, OptionalLong> {
    INSTANCE;

    public record Query(TopicPartition partition, long timestampMs) {}

    public static CompletableFuture<OptionalLong> findOffset(
            RequestLoop loop, TopicPartition partition, long timestampMs) {
        return loop.call(
                new Route.Leader(partition), loop.getDefaultPolicy(), INSTANCE, new Query(partition, timestampMs));
    }

    @Override
    public Predicate<Query> createFilter(Query oldest) {
        return oldest::equals;
    }

    @Override
    public AbstractRequest.Builder<?> createRequest(List<Query> inputs, BrokerConnections connections) {
        Query query = inputs.get(0);
        return OffsetLookup.createRequest(
                List.of(query.partition()), query.timestampMs(), IsolationLevel.READ_UNCOMMITTED, connections);
    }

    @Override
    public Function<Query, OptionalLong> readResponse(List<Query> inputs, AbstractResponse response) {
        return query -> {
            ListOffsetsPartitionResponse result = ((ListOffsetsResponse) response)
                    .topics()
                    .get(0)
                    .partitions()
                    .get(0);
            Errors.forCode(result.errorCode()).maybeThrow();
            return result.offset() < 0 ? OptionalLong.empty() : OptionalLong.of(result.offset());
        };
    }
}
