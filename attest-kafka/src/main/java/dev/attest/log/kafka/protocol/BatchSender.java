package dev.attest.log.kafka.protocol;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InvalidMetadataException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.jspecify.annotations.Nullable;

/** Sends a transaction's batches to all their leaders in parallel, until each is acknowledged by all in-sync replicas. */
final class BatchSender {
    /** The first version that names topics by ID. From version 12, the leader adds the partition to the transaction. */
    private static final short MIN_PRODUCE_VERSION = 13;

    private static final long POLL_TIMEOUT_MS = 50;

    private record Exchange(Map<TopicIndex, PartitionWrite> writes, long requestBytes, ClientResponse response) {}

    private final BrokerConnections connections;
    private final ProducerConfig config;
    private final ProducerThrottle throttle;
    private final RetryTimer retries;
    private final Queue<Exchange> exchanges = new ArrayDeque<>();
    private final AtomicLong acknowledgedBatchCount = new AtomicLong();
    private long acknowledgedBytes;
    private volatile String lastError = "";
    private volatile @Nullable TopicPartition pendingPartition;

    BatchSender(BrokerConnections connections, ProducerConfig config, ProducerThrottle throttle) {
        this.throttle = throttle;
        this.connections = connections;
        this.config = config;
        retries = new RetryTimer(config);
    }

    long getAcknowledgedBatchCount() {
        return acknowledgedBatchCount.get();
    }

    /** Returns what {@link #sendAll} waits for, or null. Thread-safe. */
    @Nullable
    String getWaitReason() {
        TopicPartition partition = pendingPartition;
        return partition == null ? null : "writing to " + partition + ": " + lastError;
    }

    /** Blocks until the metadata has all {@code partitions}. */
    void waitForMetadata(Collection<TopicPartition> partitions) throws InterruptedException {
        long startMs = BrokerConnections.getNowMs();
        for (TopicPartition partition : partitions) {
            while (connections.getMetadata().fetch().partition(partition) == null) {
                lastError = "the metadata lacks that partition";
                pendingPartition = partition;
                checkDeliveryTimeout(BrokerConnections.getNowMs() - startMs);
                connections.refreshMetadata();
                connections.poll(POLL_TIMEOUT_MS);
            }
        }
        pendingPartition = null;
    }

    private void checkDeliveryTimeout(long elapsedMs) {
        if (elapsedMs > config.getInt(ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG)) {
            throw new TimeoutException(
                    "cannot write to " + pendingPartition + " within delivery.timeout.ms: " + lastError);
        }
    }

    /** Blocks until all {@code writes} are complete. After an exception, any of their batches can be in the log. */
    void sendAll(Collection<PartitionWrite> writes) throws InterruptedException {
        List<PartitionWrite> pending = new ArrayList<>(writes);
        long startMs = BrokerConnections.getNowMs();
        retries.reset();
        lastError = "no connection to its leader, or no response yet";
        acknowledgedBytes = 0;
        while (!pending.isEmpty()) {
            pendingPartition = pending.get(0).partition;
            long elapsedMs = BrokerConnections.getNowMs() - startMs;
            checkDeliveryTimeout(elapsedMs);
            long backoffMs = retries.getRemainingMs();
            if (backoffMs == 0) {
                sendRequests(pending);
            }
            connections.poll(backoffMs > 0 ? backoffMs : POLL_TIMEOUT_MS);
            long previousThrottledMs = throttle.getTotalMs();
            for (Exchange exchange = exchanges.poll(); exchange != null; exchange = exchanges.poll()) {
                handleResponse(exchange);
            }
            pending.removeIf(PartitionWrite::isComplete);
            if (throttle.getTotalMs() > previousThrottledMs) {
                requireTimelyEnd(pending, elapsedMs);
            }
        }
        pendingPartition = null;
    }

    /** Ends a transaction that would time out at the throttled rate, before it uses more of the quota. */
    private void requireTimelyEnd(List<PartitionWrite> pending, long elapsedMs) {
        long unsentBytes =
                pending.stream().mapToLong(PartitionWrite::getUnsentBytes).sum();
        if (unsentBytes == 0 || acknowledgedBytes == 0) {
            return;
        }
        long expectedMs =
                (elapsedMs + throttle.getRemainingMs()) * (acknowledgedBytes + unsentBytes) / acknowledgedBytes;
        int timeoutMs = config.getInt(ProducerConfig.TRANSACTION_TIMEOUT_CONFIG);
        if (expectedMs > timeoutMs) {
            throw new TimeoutException("throttled by a Kafka quota for " + throttle.getRemainingMs() + " ms after "
                    + acknowledgedBytes + " bytes, so another " + unsentBytes
                    + " bytes would exceed transaction.timeout.ms (" + timeoutMs + ")");
        }
    }

    private void sendRequests(List<PartitionWrite> pending) {
        Map<Node, List<PartitionWrite>> writesByLeader = new HashMap<>();
        for (PartitionWrite write : pending) {
            if (!write.isInFlight) {
                Node leader = connections.findLeader(write.partition);
                if (leader != null) {
                    writesByLeader
                            .computeIfAbsent(leader, unused -> new ArrayList<>())
                            .add(write);
                }
            }
        }
        for (Map.Entry<Node, List<PartitionWrite>> entry : writesByLeader.entrySet()) {
            if (connections.connect(entry.getKey())) {
                sendRequest(entry.getKey(), entry.getValue());
            }
        }
    }

    private void sendRequest(Node leader, List<PartitionWrite> candidates) {
        connections.requireMarkerEpochCheck(leader);
        ProduceRequestData request = new ProduceRequestData()
                .setTransactionalId(config.getString(ProducerConfig.TRANSACTIONAL_ID_CONFIG))
                .setAcks((short) -1)
                .setTimeoutMs(connections.getMaxRequestTimeoutMs());
        Map<TopicIndex, PartitionWrite> writes = new HashMap<>();
        long limitBytes =
                Math.min(config.getInt(ProducerConfig.MAX_REQUEST_SIZE_CONFIG), throttle.getRequestLimitBytes());
        long totalBytes = 0;
        for (PartitionWrite write : candidates) {
            int batchBytes = write.getNextBatch().records().sizeInBytes();
            if (totalBytes + batchBytes > limitBytes && !writes.isEmpty()) {
                break;
            }
            totalBytes += batchBytes;
            Uuid topicId = connections.getTopicId(write.partition.topic());
            TopicProduceData topic = request.topicData().find(write.partition.topic(), topicId);
            if (topic == null) {
                topic = new TopicProduceData().setName(write.partition.topic()).setTopicId(topicId);
                request.topicData().add(topic);
            }
            topic.partitionData()
                    .add(new PartitionProduceData()
                            .setIndex(write.partition.partition())
                            .setRecords(write.getNextBatch().records()));
            write.markSent(connections
                    .getMetadata()
                    .currentLeader(write.partition)
                    .epoch
                    .orElse(-1));
            writes.put(new TopicIndex(topicId, write.partition.partition()), write);
        }
        long requestBytes = totalBytes;
        connections.send(
                leader,
                new ProduceRequest.Builder(MIN_PRODUCE_VERSION, ApiKeys.PRODUCE.latestVersion(), request),
                response -> exchanges.add(new Exchange(writes, requestBytes, response)));
    }

    /** A batch that the response does not acknowledge is sent again. */
    private void handleResponse(Exchange exchange) {
        exchange.writes().values().forEach(write -> write.isInFlight = false);
        if (!(BrokerConnections.getBody(exchange.response()) instanceof ProduceResponse response)) {
            lastError = "no response from broker " + exchange.response().destination();
            retries.backOff();
            return;
        }
        throttle.recordResponse(exchange.requestBytes(), response.throttleTimeMs());
        boolean hasError = false;
        for (ProduceResponseData.TopicProduceResponse topic : response.data().responses()) {
            for (ProduceResponseData.PartitionProduceResponse result : topic.partitionResponses()) {
                PartitionWrite write = Objects.requireNonNull(
                        exchange.writes().remove(new TopicIndex(topic.topicId(), result.index())));
                Errors error = Errors.forCode(result.errorCode());
                if (error == Errors.NONE) {
                    acknowledgedBytes += write.getNextBatch().records().sizeInBytes();
                    write.acknowledgeBatch(result.baseOffset());
                    acknowledgedBatchCount.incrementAndGet();
                    continue;
                }
                lastError = error + " for " + write.partition + ": "
                        + Objects.requireNonNullElse(result.errorMessage(), error.message());
                if (!(error.exception() instanceof RetriableException)) {
                    throw error.exception(lastError);
                } else if (error.exception() instanceof InvalidMetadataException) {
                    connections.refreshMetadata();
                }
                hasError = true;
            }
        }
        if (hasError) {
            retries.backOff();
        }
    }
}
