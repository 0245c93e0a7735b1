package dev.attest.log.kafka.protocol;

import dev.attest.log.fence.DurableState;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.ConcurrentTransactionsException;
import org.apache.kafka.common.errors.NotCoordinatorException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.AddPartitionsToTxnRequest;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.EndTxnResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.jspecify.annotations.Nullable;

/** The requests of one transactional ID to its coordinator, repeated until they have a definite answer. */
final class CoordinatorClient {
    /** Throws if a request must not be sent to what may be another coordinator. */
    interface RetryCheck {
        void checkRetry() throws InterruptedException;
    }

    private final BrokerConnections connections;
    private final ProducerConfig config;
    private final String transactionalId;
    private final RetryTimer retries;
    private final ProducerThrottle throttle;
    private @Nullable Node coordinator;
    private volatile @Nullable ApiKeys pendingRequest;
    private volatile String lastError = "";

    CoordinatorClient(BrokerConnections connections, ProducerConfig config, ProducerThrottle throttle) {
        this.throttle = throttle;
        this.connections = connections;
        this.config = config;
        transactionalId = config.getString(ProducerConfig.TRANSACTIONAL_ID_CONFIG);
        retries = new RetryTimer(config);
    }

    /** Returns what the current call waits for, or null. Thread-safe. */
    @Nullable
    String getWaitReason() {
        ApiKeys request = pendingRequest;
        return request == null ? null : "sending " + request.name + " to the transaction coordinator: " + lastError;
    }

    /** Returns the broker that answered the last request, or null. */
    @Nullable
    Node getBroker() {
        return coordinator;
    }

    /** Returns the epoch of the first transaction. Gives up after {@code max.block.ms}. */
    ProducerEpoch initialize() throws InterruptedException {
        InitProducerIdRequestData request = new InitProducerIdRequestData()
                .setTransactionalId(transactionalId)
                .setTransactionTimeoutMs(config.getInt(ProducerConfig.TRANSACTION_TIMEOUT_CONFIG))
                .setProducerId(RecordBatch.NO_PRODUCER_ID)
                .setProducerEpoch(RecordBatch.NO_PRODUCER_EPOCH);
        var response = ((InitProducerIdResponse) call(
                        new InitProducerIdRequest.Builder(request), config.getLong(ProducerConfig.MAX_BLOCK_MS_CONFIG)))
                .data();
        return new ProducerEpoch(response.producerId(), response.producerEpoch());
    }

    /** Adds {@code partitions} to the transaction, once its predecessor is complete. Repeating it has no effect. */
    void addPartitions(ProducerEpoch transaction, List<TopicPartition> partitions) throws InterruptedException {
        call(
                AddPartitionsToTxnRequest.Builder.forClient(
                        transactionalId, transaction.producerId(), transaction.epoch(), partitions),
                config.getInt(ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG));
    }

    /**
     * Commits within {@code delivery.timeout.ms}, and returns the epoch of the next transaction. The coordinator recognises a
     * repeated request by its epoch.
     */
    ProducerEpoch commit(ProducerEpoch transaction, RetryCheck check) throws InterruptedException {
        EndTxnRequestData request = new EndTxnRequestData()
                .setTransactionalId(transactionalId)
                .setProducerId(transaction.producerId())
                .setProducerEpoch(transaction.epoch())
                .setCommitted(true);
        var response = ((EndTxnResponse) call(
                        new EndTxnRequest.Builder(request, /* isTransactionV2Enabled= */ true),
                        config.getInt(ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG),
                        check))
                .data();
        if (response.producerId() == RecordBatch.NO_PRODUCER_ID) {
            throw new UnsupportedVersionException("the coordinator does not support transaction.version 2");
        }
        return new ProducerEpoch(response.producerId(), response.producerEpoch());
    }

    /** Returns the transaction log's leader epoch at the broker that answered the last request, or -1 after any error. */
    int findLeaderEpoch() throws InterruptedException {
        try {
            return readLeaderEpoch(Objects.requireNonNull(coordinator));
        } catch (IOException | ApiException e) {
            return -1;
        }
    }

    private AbstractResponse call(AbstractRequest.Builder<?> request, long timeoutMs) throws InterruptedException {
        return call(request, timeoutMs, () -> {});
    }

    private AbstractResponse call(AbstractRequest.Builder<?> request, long timeoutMs, RetryCheck check)
            throws InterruptedException {
        long startMs = BrokerConnections.getNowMs();
        retries.reset();
        lastError = "no response yet";
        pendingRequest = request.apiKey();
        boolean mayBeAppended = false;
        while (true) {
            try {
                Node target = coordinator != null ? coordinator : findCoordinator();
                coordinator = target;
                if (mayBeAppended) {
                    check.checkRetry();
                }
                AbstractResponse response = sendRequest(target, request);
                if (mayBeAppended && request.apiKey() != ApiKeys.INIT_PRODUCER_ID) {
                    response = confirmRequest(target, request);
                }
                pendingRequest = null;
                return response;
            } catch (IOException | RetriableException e) {
                lastError = e.toString();
                if (BrokerConnections.getNowMs() - startMs > timeoutMs) {
                    throw new TimeoutException(
                            "no answer from the coordinator of " + transactionalId + " within " + timeoutMs + " ms", e);
                }
                if (e instanceof ConcurrentTransactionsException) {
                    retries.backOffSlowly();
                } else {
                    mayBeAppended = true;
                    coordinator = null;
                    retries.backOff();
                }
            }
            for (long delayMs = retries.getRemainingMs(); delayMs > 0; delayMs = retries.getRemainingMs()) {
                connections.poll(delayMs);
            }
        }
    }

    /**
     * A coordinator accepts a repeated commit or registration from its memory, without a write. So the answer is only a description, and
     * the rule of {@link DurableState} applies.
     */
    private AbstractResponse confirmRequest(Node target, AbstractRequest.Builder<?> request)
            throws IOException, InterruptedException {
        int epoch = readLeaderEpoch(target);
        AbstractResponse response = sendRequest(target, request);
        sendRequest(
                target,
                ReplicationProbe.createRequest(
                        transactionalId, config.getInt(ProducerConfig.TRANSACTION_TIMEOUT_CONFIG)));
        if (readLeaderEpoch(target) != epoch) {
            throw new NotCoordinatorException("the transaction coordinator was elected again");
        }
        return response;
    }

    private int readLeaderEpoch(Node target) throws IOException, InterruptedException {
        return ReplicationProbe.readEpoch(
                        connections.call(() -> selectConnection(target), ReplicationProbe.createEpochRequest()),
                        transactionalId)
                .orElseThrow(DurableState::createAclError);
    }

    /** A byte quota does not apply to the coordinator's requests, but it mutes the connection that carries the batches. */
    private Node selectConnection(Node target) {
        return BrokerConnections.getConnection(target, throttle.getRemainingMs() > 0 ? 1 : 0);
    }

    private AbstractResponse sendRequest(Node target, AbstractRequest.Builder<?> request)
            throws IOException, InterruptedException {
        Node connection = selectConnection(target);
        AbstractResponse response = connections.call(() -> connection, request);
        // A delayed marker of this transaction can only end the next one, which an exception prevents.
        connections.requireMarkerEpochCheck(connection);
        for (Errors error : response.errorCounts().keySet()) {
            // Another partition of the request has the cause.
            if (error != Errors.OPERATION_NOT_ATTEMPTED) {
                error.maybeThrow();
            }
        }
        return response;
    }

    private Node findCoordinator() throws IOException, InterruptedException {
        return CoordinatorRoute.readCoordinator(connections.call(
                connections::findIdleBroker,
                CoordinatorRoute.createRequest(FindCoordinatorRequest.CoordinatorType.TRANSACTION, transactionalId)));
    }
}
