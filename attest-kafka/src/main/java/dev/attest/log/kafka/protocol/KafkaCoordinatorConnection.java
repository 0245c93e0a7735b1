package dev.attest.log.kafka.protocol;

import dev.attest.log.TransactionId;
import dev.attest.log.fence.DurableState;
import dev.attest.log.transaction.CoordinatorConnection;
import dev.attest.log.transaction.ProducerThrottle;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.AddPartitionsToTxnRequest;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.EndTxnResponse;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;

/** A producer's requests to its coordinator, in the Kafka protocol. */
final class KafkaCoordinatorConnection implements CoordinatorConnection {
    private final BrokerConnections connections;
    private final ProducerConnections requests;
    private final Node broker;
    private final ProducerThrottle throttle;
    private final String transactionalId;
    private final int transactionTimeoutMs;
    private final Consumer<AbstractResponse> onEpochResponse;

    KafkaCoordinatorConnection(
            BrokerConnections connections,
            ProducerConnections requests,
            Node broker,
            ProducerThrottle throttle,
            ProducerConfig config,
            Consumer<AbstractResponse> onEpochResponse) {
        this.onEpochResponse = onEpochResponse;
        this.connections = connections;
        this.requests = requests;
        this.broker = broker;
        this.throttle = throttle;
        transactionalId = config.getString(ProducerConfig.TRANSACTIONAL_ID_CONFIG);
        transactionTimeoutMs = config.getInt(ProducerConfig.TRANSACTION_TIMEOUT_CONFIG);
    }

    @Override
    public boolean connect() {
        return connections.connect(broker);
    }

    @Override
    public boolean hasSameBroker(CoordinatorConnection other) {
        return other instanceof KafkaCoordinatorConnection connection && connection.broker.id() == broker.id();
    }

    @Override
    public CompletableFuture<TransactionId> initializeProducer() {
        InitProducerIdRequestData request = new InitProducerIdRequestData()
                .setTransactionalId(transactionalId)
                .setTransactionTimeoutMs(transactionTimeoutMs)
                .setProducerId(RecordBatch.NO_PRODUCER_ID)
                .setProducerEpoch(RecordBatch.NO_PRODUCER_EPOCH);
        return sendRequest(new InitProducerIdRequest.Builder(request)).thenApply(response -> {
            var data = ((InitProducerIdResponse) response).data();
            return new TransactionId(data.producerId(), data.producerEpoch());
        });
    }

    @Override
    public CompletableFuture<?> addPartitions(TransactionId transaction, List<TopicPartition> partitions) {
        return sendRequest(AddPartitionsToTxnRequest.Builder.forClient(
                transactionalId, transaction.producerId(), (short) transaction.producerEpoch(), partitions));
    }

    @Override
    public CompletableFuture<TransactionId> commitTransaction(TransactionId transaction) {
        EndTxnRequestData request = new EndTxnRequestData()
                .setTransactionalId(transactionalId)
                .setProducerId(transaction.producerId())
                .setProducerEpoch((short) transaction.producerEpoch())
                .setCommitted(true);
        return sendRequest(new EndTxnRequest.Builder(request, /* isTransactionV2Enabled= */ true))
                .thenApply(response -> {
                    var data = ((EndTxnResponse) response).data();
                    if (data.producerId() == RecordBatch.NO_PRODUCER_ID) {
                        throw new UnsupportedVersionException("the coordinator does not support transaction.version 2");
                    }
                    return new TransactionId(data.producerId(), data.producerEpoch());
                });
    }

    @Override
    public CompletableFuture<?> appendProbe() {
        return sendRequest(ReplicationProbe.createRequest(transactionalId, transactionTimeoutMs));
    }

    @Override
    public CompletableFuture<Integer> readLeaderEpoch() {
        return requests.call(this::selectConnection, ReplicationProbe.createEpochRequest())
                .thenApply(response -> {
                    int epoch = ReplicationProbe.readEpoch(response, transactionalId)
                            .orElseThrow(DurableState::createAclError);
                    onEpochResponse.accept(response);
                    return epoch;
                });
    }

    /** A byte quota does not apply to the coordinator's requests, but it mutes the connection that carries the batches. */
    private Node selectConnection() {
        return BrokerConnections.getConnection(broker, throttle.getRemainingMs() > 0 ? 1 : 0);
    }

    private CompletableFuture<AbstractResponse> sendRequest(AbstractRequest.Builder<?> request) {
        Node connection = selectConnection();
        return requests.call(() -> connection, request).thenApply(response -> {
            // A delayed marker of this transaction can only end the next one, which an exception prevents.
            connections.requireMarkerEpochCheck(connection);
            for (Errors error : response.errorCounts().keySet()) {
                // Another partition of the request has the cause.
                if (error != Errors.OPERATION_NOT_ATTEMPTED) {
                    error.maybeThrow();
                }
            }
            return response;
        });
    }
}
