package dev.attest.log.kafka.protocol;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.jspecify.annotations.Nullable;

/** Single requests on the connections of a {@link ProducerLoop}. Each fails with a {@link DisconnectException} if it gets no response. */
final class ProducerConnections {
    /** The caller can then select another broker, and its next call continues the handshake. */
    private static final long CONNECT_TIMEOUT_MS = 500;

    private static final long CONNECT_POLL_INTERVAL_MS = 10;
    private static final long RESPONSE_POLL_INTERVAL_MS = 250;

    private final ProducerLoop loop;
    private final BrokerConnections connections;

    ProducerConnections(ProducerLoop loop, BrokerConnections connections) {
        this.loop = loop;
        this.connections = connections;
    }

    /** Sends {@code request} to a connected broker. The caller polls the network. */
    CompletableFuture<AbstractResponse> sendRequest(Node broker, AbstractRequest.Builder<?> request) {
        CompletableFuture<ClientResponse> result = new CompletableFuture<>();
        connections.send(broker, request, response -> loop.executeAfterPoll(() -> result.complete(response)));
        return result.thenApply(response -> {
            AbstractResponse body = BrokerConnections.getBody(response);
            if (body == null) {
                throw new DisconnectException("no response from " + broker);
            }
            return body;
        });
    }

    /** Polls for the response of the first broker from {@code source} that has a connection. */
    CompletableFuture<AbstractResponse> call(Supplier<@Nullable Node> source, AbstractRequest.Builder<?> request) {
        return waitForConnection(source, loop.getNowMs() + CONNECT_TIMEOUT_MS)
                .thenCompose(broker -> waitForResponse(sendRequest(broker, request)));
    }

    private CompletableFuture<Node> waitForConnection(Supplier<@Nullable Node> source, long deadlineMs) {
        Node broker = source.get();
        if (broker != null && connections.connect(broker)) {
            return CompletableFuture.completedFuture(broker);
        } else if (loop.getNowMs() > deadlineMs) {
            return createFailure(broker);
        }
        return loop.pollNetwork(CONNECT_POLL_INTERVAL_MS)
                .thenCompose(unused -> broker != null && connections.hasFailed(broker)
                        ? createFailure(broker)
                        : waitForConnection(source, deadlineMs));
    }

    private CompletableFuture<Node> createFailure(@Nullable Node broker) {
        return CompletableFuture.failedFuture(new DisconnectException(connections.describeDelay(broker)));
    }

    private CompletableFuture<AbstractResponse> waitForResponse(CompletableFuture<AbstractResponse> response) {
        return response.isDone()
                ? response
                : loop.pollNetwork(RESPONSE_POLL_INTERVAL_MS).thenCompose(unused -> waitForResponse(response));
    }
}
