package dev.attest.log.kafka.protocol;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.NotCoordinatorException;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DescribeTransactionsRequest;
import org.apache.kafka.common.requests.DescribeTransactionsResponse;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;

/** Reads the clock of any broker that coordinates transactions: the start time of an empty transaction that it aborts. */
public final class CoordinatorClocks {
    /** Enough IDs to reach nearly each of the 50 partitions that {@code __transaction_state} has by default. */
    private static final int ID_COUNT = 100;

    /** A broker keeps each ID for a week, so they are reused. A reading takes 2 of an ID's 32,767 epochs. */
    private static final int READINGS_PER_ID = 5_000;

    private static final int TIMEOUT_MS = 5_000;

    private final RequestLoop loop;
    private final RequestLoop.Policy policy;
    private final Supplier<String> prefixSource;
    private String currentPrefix = "";
    private long readingCount;

    /** {@code prefixSource} returns a prefix with which no transactional ID starts yet. */
    public CoordinatorClocks(RequestLoop loop, int connectionIndex, Supplier<String> prefixSource) {
        this.prefixSource = prefixSource;
        this.loop = loop;
        policy = new RequestLoop.Policy(connectionIndex, TIMEOUT_MS, /* isRepeatable= */ true);
    }

    /** Gives, by broker ID, a call that reads its clock once. */
    public CompletableFuture<Map<Integer, Supplier<CompletableFuture<Long>>>> createProbes() {
        String idPrefix = selectPrefix();
        var request = new FindCoordinatorRequestData()
                .setKeyType(FindCoordinatorRequest.CoordinatorType.TRANSACTION.id())
                .setCoordinatorKeys(IntStream.range(0, ID_COUNT)
                        .mapToObj(index -> idPrefix + index)
                        .toList());
        return loop.call(
                Route.ANY_BROKER, policy.withConnection(0), new FindCoordinatorRequest.Builder(request), response -> {
                    Map<Integer, Supplier<CompletableFuture<Long>>> probes = new LinkedHashMap<>();
                    for (var found : ((FindCoordinatorResponse) response).coordinators()) {
                        if (found.errorCode() == Errors.NONE.code()) {
                            probes.putIfAbsent(
                                    found.nodeId(),
                                    () -> readTimeMs(
                                            new Node(found.nodeId(), found.host(), found.port()), found.key()));
                        }
                    }
                    return probes;
                });
    }

    private synchronized String selectPrefix() {
        if (readingCount++ % READINGS_PER_ID == 0) {
            currentPrefix = prefixSource.get();
        }
        return currentPrefix;
    }

    private CompletableFuture<Long> readTimeMs(Node broker, String transactionalId) {
        var initialization = new InitProducerIdRequestData()
                .setTransactionalId(transactionalId)
                .setTransactionTimeoutMs(TIMEOUT_MS);
        var description = new DescribeTransactionsRequestData().setTransactionalIds(List.of(transactionalId));
        return sendRequest(broker, new InitProducerIdRequest.Builder(initialization))
                .thenApply(response -> ((InitProducerIdResponse) response).data())
                .thenCompose(producer -> sendRequest(
                        broker,
                        new EndTxnRequest.Builder(
                                new EndTxnRequestData()
                                        .setTransactionalId(transactionalId)
                                        .setProducerId(producer.producerId())
                                        .setProducerEpoch(producer.producerEpoch())
                                        .setCommitted(false),
                                /* isTransactionV2Enabled= */ true)))
                .thenCompose(aborted -> sendRequest(broker, new DescribeTransactionsRequest.Builder(description)))
                .thenApply(response -> {
                    long timeMs = ((DescribeTransactionsResponse) response)
                            .data()
                            .transactionStates()
                            .get(0)
                            .transactionStartTimeMs();
                    if (timeMs < 0) {
                        throw new NotCoordinatorException(
                                "broker " + broker.id() + " has lost the abort of " + transactionalId);
                    }
                    return timeMs;
                });
    }

    private CompletableFuture<AbstractResponse> sendRequest(Node broker, AbstractRequest.Builder<?> request) {
        return loop.call(connections -> broker, policy, request, response -> {
            response.errorCounts().keySet().forEach(Errors::maybeThrow);
            return response;
        });
    }
}
