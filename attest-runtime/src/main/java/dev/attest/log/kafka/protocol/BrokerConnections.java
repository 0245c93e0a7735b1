package dev.attest.log.kafka.protocol;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.RequestCompletionHandler;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/** Connections with one request in flight each, and the leaders of the topics in use. One thread calls it. */
public final class BrokerConnections implements AutoCloseable {
    /** For a caller that can then select another broker, or whose next call continues the handshake. */
    public static final long CONNECT_TIMEOUT_MS = 500;

    /** Covers TLS and SASL handshakes with a bootstrap server and then with the broker, on a slow network. */
    public static final long MAX_CONNECT_TIMEOUT_MS = 8_000;

    private final Map<String, Uuid> topicIds = new HashMap<>();
    private final Set<String> topics = new HashSet<>();
    private final Metrics metrics = new Metrics();
    private final Metadata metadata;
    private final NetworkClient client;
    private final int requestTimeoutMs;
    private final long connectTimeoutMs;

    /** {@code config} is that of any Kafka client. A call waits up to {@code connectTimeoutMs} for its connection. */
    public BrokerConnections(AbstractConfig config, long connectTimeoutMs) {
        this.connectTimeoutMs = connectTimeoutMs;
        LogContext logContext = new LogContext("[" + config.getString("client.id") + "] ");
        List<String> servers = config.getList("bootstrap.servers");
        requestTimeoutMs = config.getInt("request.timeout.ms");
        metadata =
                new Metadata(
                        config.getLong("retry.backoff.ms"),
                        config.getLong("retry.backoff.max.ms"),
                        config.getLong("metadata.max.age.ms"),
                        logContext,
                        new ClusterResourceListeners()) {
                    @Override
                    protected MetadataRequest.Builder newMetadataRequestBuilder() {
                        return new MetadataRequest.Builder(List.copyOf(topics), /* allowAutoTopicCreation= */ false);
                    }
                };
        ClientUtils.maybeBootstrapMetadataSynchronously(config, servers, metadata);
        client = ClientUtils.createNetworkClient(
                config,
                servers,
                metrics,
                "attest",
                logContext,
                new ApiVersions(),
                Time.SYSTEM,
                /* maxInFlightRequestsPerConnection= */ 1,
                metadata,
                /* throttleTimeSensor= */ null,
                /* clientTelemetrySender= */ null);
    }

    /** Blocks for the response of broker {@code brokerId}. After an exception it may have handled the request. */
    public AbstractResponse call(int brokerId, AbstractRequest.Builder<?> request)
            throws IOException, InterruptedException {
        return call(() -> metadata.fetch().nodeById(brokerId), request);
    }

    /** Blocks for the response of the first broker from {@code selector} that has a connection. */
    AbstractResponse call(Supplier<@Nullable Node> selector, AbstractRequest.Builder<?> request)
            throws IOException, InterruptedException {
        long deadlineMs = getNowMs() + connectTimeoutMs;
        Node broker = selector.get();
        while (broker == null || !connect(broker)) {
            if (getNowMs() > deadlineMs) {
                throw new IOException("no connection to " + (broker == null ? "the broker" : broker));
            }
            poll(10);
            broker = selector.get();
        }
        List<ClientResponse> responses = new ArrayList<>(1);
        send(broker, request, requestTimeoutMs, responses::add);
        while (responses.isEmpty()) {
            poll(requestTimeoutMs / 8);
        }
        AbstractResponse response = getBody(responses.get(0));
        if (response == null) {
            throw new IOException("no response from " + broker);
        }
        return response;
    }

    /** Returns null if the connection ended first. */
    static @Nullable AbstractResponse getBody(ClientResponse response) {
        if (response.versionMismatch() != null) {
            throw response.versionMismatch();
        }
        return response.responseBody();
    }

    /** Starts to load the metadata of {@code topic}. */
    void addTopic(String topic) {
        if (topics.add(topic)) {
            metadata.requestUpdateForNewTopics();
        }
    }

    /** Returns null while the leader is unknown. */
    @Nullable
    Node findLeader(TopicPartition partition) {
        return metadata.fetch().leaderFor(partition);
    }

    /** Returns the ID that {@code topic}, which has a leader, had at the first call. */
    Uuid getTopicId(String topic) {
        Uuid currentId = metadata.fetch().topicId(topic);
        Uuid firstId = topicIds.computeIfAbsent(topic, unused -> currentId);
        if (!firstId.equals(currentId)) {
            throw new KafkaException(
                    "topic " + topic + " was created again: its ID was " + firstId + " and is " + currentId);
        }
        return firstId;
    }

    @Nullable
    Node findIdleBroker() {
        return client.leastLoadedNode(getNowMs()).node();
    }

    /** Refreshes the metadata, at most once per retry backoff. */
    void refreshMetadata() {
        metadata.requestUpdate(false);
    }

    /** Returns whether {@code broker} can take a request now, and starts to connect if necessary. */
    boolean connect(Node broker) {
        return client.ready(broker, getNowMs());
    }

    /** {@code handler} runs inside {@link #poll}, which swallows its exceptions. */
    void send(Node broker, AbstractRequest.Builder<?> request, int timeoutMs, RequestCompletionHandler handler) {
        long nowMs = getNowMs();
        client.send(client.newClientRequest(broker.idString(), request, nowMs, true, timeoutMs, handler), nowMs);
    }

    /** Does network I/O for at most {@code timeoutMs}, and throws authentication and authorisation errors. */
    void poll(long timeoutMs) throws InterruptedException {
        client.poll(timeoutMs, getNowMs());
        if (Thread.interrupted()) {
            throw new InterruptedException();
        }
        metadata.maybeThrowAnyException();
    }

    /** The network client compares this clock with its own readings. */
    static long getNowMs() {
        return Time.SYSTEM.milliseconds();
    }

    @Override
    public void close() {
        client.close();
        metrics.close();
    }
}
