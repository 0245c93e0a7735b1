package dev.attest.log.kafka.protocol;

import dev.attest.log.Futures;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;

/**
 * Asks one broker for the offset of a partition that it leads, or of none. So an answer comes neither from its successor,
 * nor from a leader that is still starting.
 */
public record BrokerCheck(int brokerId) implements RequestType<Integer, Boolean>, Route {
    private static final class UnknownBrokerException extends KafkaException {
        private static final long serialVersionUID = 1;
    }

    /** Implements {@link dev.attest.log.Log#probeBroker}. */
    public CompletableFuture<Boolean> probeBroker(RequestLoop loop) {
        return Futures.ignoreError(
                        loop.call(this, loop.getDefaultPolicy(), this, brokerId), UnknownBrokerException.class)
                .thenApply(Optional::isPresent);
    }

    @Override
    public Node findBroker(BrokerConnections connections) {
        Node broker = connections.getMetadata().fetch().nodeById(brokerId);
        if (broker == null) {
            throw new UnknownBrokerException();
        }
        return broker;
    }

    @Override
    public AbstractRequest.Builder<?> createRequest(List<Integer> inputs, BrokerConnections connections) {
        return OffsetLookup.HIGH_WATERMARK.createRequest(
                connections.getMetadata().fetch().partitionsForNode(brokerId).stream()
                        .limit(1)
                        .map(partition -> new TopicPartition(partition.topic(), partition.partition()))
                        .toList(),
                connections);
    }

    @Override
    public Function<Integer, Boolean> readResponse(List<Integer> inputs, AbstractResponse response) {
        response.errorCounts().keySet().forEach(Errors::maybeThrow);
        return unused -> true;
    }
}
