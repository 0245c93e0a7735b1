package dev.attest.log.kafka.protocol;

import dev.attest.log.BrokerLatencies;
import dev.attest.log.SilenceTimer;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NodeApiVersions;
import org.apache.kafka.clients.RequestCompletionHandler;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.ExponentialBackoff;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/**
 * Connections with one request in flight each, and the leaders of the topics in use. A request to a silent broker fails
 * as soon as that broker leaves the cluster's broker list. One thread calls it, except for {@link #wakeUp}.
 */
public final class BrokerConnections implements AutoCloseable {
    /** The setting under which the clients of one log share a {@link SilenceTimer}. */
    public static final String SILENCE_TIMER = "attest.internal.silence.timer";

    /** The setting under which they share their {@link BrokerLatencies}. */
    public static final String LATENCIES = "attest.internal.latencies";

    /** After this time without a connection or an expected response, the broker may have failed. */
    private static final long SILENCE_TIMEOUT_MS = BrokerLatencies.MIN_WAIT_MS;

    /** After this further time for an overdue broker the partitions are loaded again, which would add to the load of brokers that are only slow. */
    private static final long LEADER_PROBE_DELAY_MS = 1_500;

    private static final long ROUTING_CHECK_INTERVAL_MS = 1_000;

    /** Keeps the handshakes of a precautionary reconnection out of the failover that precedes it. */
    private static final long RECONNECT_DELAY_MS = 3_000;

    /** What a broker answers to a request that is meant for another one. */
    private static final Set<Errors> ROUTING_ERRORS =
            Set.of(Errors.NOT_LEADER_OR_FOLLOWER, Errors.NOT_COORDINATOR, Errors.UNKNOWN_TOPIC_ID);

    private static final long NEVER = Long.MAX_VALUE;

    private static final class Connection {
        final int brokerId;
        final AdaptiveTimeout timeout;
        final WaitTimer wait = new WaitTimer();
        long connectDeadlineMs = NEVER;
        long responseDeadlineMs = NEVER;
        long nextRoutingCheckMs;
        /** The consecutive checks that found one of {@link #ROUTING_ERRORS}. */
        int routingErrorCount;
        /** Set when any broker leaves the cluster, because this connection may have reached it under another name. */
        long suspectFromMs = NEVER;

        boolean needsReconnect;

        /** Whether a request has ended the connection, and no attempt to connect has followed. */
        boolean hasLostRequest;

        Connection(int brokerId, int requestTimeoutMs) {
            timeout = new AdaptiveTimeout(requestTimeoutMs);
            this.brokerId = brokerId;
        }

        void checkRouting(ClientResponse response) {
            if (response.hasResponse() && response.receivedTimeMs() >= nextRoutingCheckMs && isRouted(response)) {
                nextRoutingCheckMs = response.receivedTimeMs() + ROUTING_CHECK_INTERVAL_MS;
                Set<Errors> errors = response.responseBody().errorCounts().keySet();
                routingErrorCount = Collections.disjoint(errors, ROUTING_ERRORS) ? 0 : routingErrorCount + 1;
                needsReconnect |= routingErrorCount > 1
                        || (response.receivedTimeMs() >= suspectFromMs
                                && canBeFromDeposedLeader(response.responseBody()));
            }
        }

        /** A write to such a broker times out, which also ends the connection. */
        private static boolean canBeFromDeposedLeader(AbstractResponse response) {
            return response instanceof FetchResponse fetched
                    ? fetched.data().responses().stream()
                            .flatMap(topic -> topic.partitions().stream())
                            .allMatch(data -> FetchResponse.recordsSize(data) == 0)
                    : response.apiKey() == ApiKeys.LIST_OFFSETS;
        }

        private static boolean isRouted(ClientResponse response) {
            return switch (response.requestHeader().apiKey()) {
                case METADATA, FIND_COORDINATOR, DESCRIBE_CONFIGS, API_VERSIONS -> false;
                default -> true;
            };
        }
    }

    private final Map<String, Uuid> topicIds = new HashMap<>();
    private final Set<String> topics = new HashSet<>();
    private final Map<String, Connection> connections = new HashMap<>();
    private final ApiVersions versions = new ApiVersions();
    private final Metadata metadata;
    private final MetadataRefresher refresher;
    private final Selector selector;
    private final NetworkClient client;
    private final ExponentialBackoff retryBackoff;
    private final SilenceTimer silence;
    private final BrokerLatencies latencies;
    private final int requestTimeoutMs;
    /** When a connection that the caller waits for needs attention. */
    private long connectDelayMs = NEVER;

    /** {@code config} is that of any Kafka client. */
    public BrokerConnections(AbstractConfig config) {
        LogContext logContext = new LogContext("[" + config.getString("client.id") + "] ");
        silence = config.originals().get(SILENCE_TIMER) instanceof SilenceTimer shared
                ? shared
                : new SilenceTimer(getNowMs());
        latencies =
                config.originals().get(LATENCIES) instanceof BrokerLatencies shared ? shared : new BrokerLatencies();
        requestTimeoutMs = config.getInt("request.timeout.ms");
        retryBackoff = new ExponentialBackoff(
                config.getLong("retry.backoff.ms"), 2, config.getLong("retry.backoff.max.ms"), /* jitter= */ 0);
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
        refresher = new MetadataRefresher(metadata, config, latencies);
        selector = NetworkClients.createSelector(config, logContext);
        client = NetworkClients.createClient(config, selector, refresher, versions, latencies, logContext);
    }

    /**
     * Returns {@code broker} under the ID of its connection number {@code index}. A broker handles the
     * requests of one connection in turn.
     */
    public static Node getConnection(Node broker, int index) {
        if (index == 0) {
            return broker;
        }
        // The network client parses a connection ID as the broker ID.
        return new Node(broker.id(), broker.host(), broker.port(), null, false, "0".repeat(index) + broker.id()) {};
    }

    /** Returns null if the connection ended first. */
    public static @Nullable AbstractResponse getBody(ClientResponse response) {
        if (response.versionMismatch() != null) {
            throw response.versionMismatch();
        }
        return response.responseBody();
    }

    /** Starts to load the metadata of {@code topic}. */
    public void addTopic(String topic) {
        if (topics.add(topic)) {
            refresher.requestNewTopics();
        }
    }

    /** Returns null, and refreshes the metadata, while the leader is unknown. */
    @Nullable
    Node findLeader(TopicPartition partition) {
        Node leader = metadata.fetch().leaderFor(partition);
        if (leader == null) {
            refreshMetadata();
        }
        return leader;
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

    /** Prefers an open connection to a broker that is not slow. If all are busy, it returns one that can take more connections. */
    @Nullable
    Node findIdleBroker() {
        long nowMs = getNowMs();
        Node broker = client.leastLoadedNode(nowMs).node();
        if (broker == null) {
            return refresher.fetchNodes().stream()
                    .filter(other -> isBusy(other) && !isOverdue(other))
                    .min(Comparator.comparingLong(this::getExpectedWaitMs))
                    .orElse(null);
        } else if (getExpectedWaitMs(broker) == 0) {
            return broker;
        }
        return refresher.fetchNodes().stream()
                .filter(other -> getExpectedWaitMs(other) == 0 && client.isReady(other, nowMs))
                .findFirst()
                .orElse(broker);
    }

    /** Returns the fastest other broker, or {@code broker} if no other is reachable. Prefers an open connection. */
    Node findOtherBroker(Node broker) {
        return refresher.fetchNodes().stream()
                .filter(other -> other.id() != broker.id() && !hasFailed(other))
                .min(Comparator.comparing(this::isOverdue)
                        .thenComparingLong(this::getExpectedWaitMs)
                        .thenComparing(other -> !isReady(other) && !isBusy(other)))
                .orElse(broker);
    }

    /** Returns whether {@code connection} has a request in flight. */
    boolean isBusy(Node connection) {
        return client.hasInFlightRequests(connection.idString()) && versions.get(connection.idString()) != null;
    }

    boolean isReady(Node connection) {
        return client.isReady(connection, getNowMs());
    }

    /** See {@link dev.attest.log.BrokerStatus#isOverdue}. */
    boolean isOverdue(Node broker) {
        return latencies.isOverdue(broker.id(), getNowMs());
    }

    /** See {@link BrokerLatencies#getExpectedWaitMs}. {@link Node#noNode} stands for the fastest broker. */
    long getExpectedWaitMs(Node broker) {
        return Math.min(
                getMaxRequestTimeoutMs(),
                broker.isEmpty() ? latencies.getMinExpectedWaitMs() : latencies.getExpectedWaitMs(broker.id()));
    }

    /** Refreshes the metadata, at most once per retry backoff. */
    public void refreshMetadata() {
        metadata.requestUpdate(false);
    }

    /** Replaces an older leader of {@code partition}. Metadata responses that name an older one are then ignored. */
    public void adoptLeader(TopicPartition partition, LeaderConfirmation.Leader leader) {
        if (!leader.topicId().equals(metadata.fetch().topicId(partition.topic()))) {
            refreshMetadata();
        } else if (leader.epoch() > metadata.currentLeader(partition).epoch.orElse(-1)) {
            metadata.updatePartitionLeadership(
                    Map.of(
                            partition,
                            new Metadata.LeaderIdAndEpoch(Optional.of(leader.brokerId()), Optional.of(leader.epoch()))),
                    List.of());
            // The update above skips a broker that the metadata lacks.
            metadata.updateLastSeenEpochIfNewer(partition, leader.epoch());
            refreshMetadata();
        }
    }

    public Metadata getMetadata() {
        return metadata;
    }

    /** Returns whether {@code broker} can take a request now, and starts to connect if necessary. */
    public boolean connect(Node broker) {
        long nowMs = getNowMs();
        Connection connection = findConnection(broker);
        if (connection.responseDeadlineMs != NEVER) {
            return false;
        }
        if (connection.needsReconnect) {
            // The host name may have resolved to another broker, which the metadata does not show.
            connection.needsReconnect = false;
            connection.routingErrorCount = 0;
            connection.suspectFromMs = NEVER;
            client.disconnect(broker.idString());
        }
        connection.hasLostRequest &= client.connectionDelay(broker, nowMs) > 0;
        if (client.ready(broker, nowMs)) {
            connection.connectDeadlineMs = NEVER;
            return true;
        }
        boolean hasFailed = client.connectionFailed(broker);
        connectDelayMs = Math.min(
                connectDelayMs,
                hasFailed ? Math.max(1, client.connectionDelay(broker, nowMs)) : MetadataRefresher.RETRY_INTERVAL_MS);
        if (connection.connectDeadlineMs == NEVER) {
            connection.connectDeadlineMs = nowMs + SILENCE_TIMEOUT_MS;
            connection.wait.start(connection.connectDeadlineMs, SILENCE_TIMEOUT_MS);
        }
        if (hasFailed) {
            silence.expectResponse(nowMs);
            reportFailure(connection, nowMs);
        } else if (nowMs >= connection.connectDeadlineMs) {
            silence.expectResponse(nowMs);
            reportWait(connection, nowMs);
        }
        return false;
    }

    /** Closes the connection. Its request completes without a response in the next {@link #poll}. */
    public void abandonRequest(Node broker) {
        client.disconnect(broker.idString());
    }

    /** Returns whether the last attempt to connect to {@code broker} has failed. */
    boolean hasFailed(Node broker) {
        return client.connectionFailed(broker);
    }

    /** Throws if the broker of {@code connection} lacks the {@link MarkerEpochCheck}. It can have joined at any time. */
    void requireMarkerEpochCheck(Node connection) {
        NodeApiVersions supported = versions.get(connection.idString());
        if (supported != null && MarkerEpochCheck.isMissing(supported.apiVersion(ApiKeys.WRITE_TXN_MARKERS))) {
            throw new UnsupportedVersionException(MarkerEpochCheck.describeRefusal(List.of(connection.id())));
        }
    }

    /** Returns why no request can be sent to {@code broker}, which is null if the metadata names none. */
    public String describeDelay(@Nullable Node broker) {
        String obstacle = findObstacle(broker);
        return obstacle != null
                ? obstacle
                : broker == null ? "no current leader is known" : "no connection to " + broker;
    }

    /** Like {@link #describeDelay}, but returns null unless there is an error or a quota to name. */
    public @Nullable String findObstacle(@Nullable Node broker) {
        AuthenticationException refusal =
                broker == null ? refresher.getAuthenticationError() : client.authenticationException(broker);
        if (refusal != null) {
            return "authentication failed: " + refusal.getMessage();
        } else if (broker == null) {
            return null;
        } else if (client.connectionFailed(broker)) {
            return (findConnection(broker).hasLostRequest ? "no response from " : "cannot connect to ") + broker.host()
                    + ":" + broker.port();
        }
        return client.throttleDelayMs(broker, getNowMs()) > 0 ? "throttled by a quota" : null;
    }

    /** Throws a failed authentication if no broker has ever answered, which suggests wrong settings. */
    void checkInitialAuthentication() {
        AuthenticationException refusal = refresher.getAuthenticationError();
        if (refusal != null && metadata.lastSuccessfulUpdate() == 0) {
            throw refusal;
        }
    }

    /** {@code handler} runs inside {@link #poll}, which swallows its exceptions. */
    public void send(Node broker, AbstractRequest.Builder<?> request, RequestCompletionHandler handler) {
        sendLongPoll(broker, request, 0, handler);
    }

    /** Sends a request that the broker may hold for {@code waitMs} before its timeout starts. */
    public void sendLongPoll(
            Node broker, AbstractRequest.Builder<?> request, int waitMs, RequestCompletionHandler handler) {
        long nowMs = getNowMs();
        Connection connection = findConnection(broker);
        connection.responseDeadlineMs = nowMs + waitMs + SILENCE_TIMEOUT_MS;
        connection.wait.start(connection.responseDeadlineMs, SILENCE_TIMEOUT_MS);
        silence.expectResponse(nowMs + waitMs + getExpectedWaitMs(broker));
        long timeoutMs = Math.max(connection.timeout.startRequest(nowMs), getExpectedWaitMs(broker));
        int totalTimeoutMs = (int) Math.min(Integer.MAX_VALUE, waitMs + timeoutMs);
        client.send(
                client.newClientRequest(broker.idString(), request, nowMs, true, totalTimeoutMs, response -> {
                    connection.responseDeadlineMs = NEVER;
                    connection.timeout.finishRequest(
                            response.wasTimedOut(), response.requestLatencyMs() - waitMs, response.receivedTimeMs());
                    connection.hasLostRequest = response.wasDisconnected();
                    if (response.wasDisconnected()) {
                        reportFailure(connection, response.receivedTimeMs());
                    } else {
                        latencies.recordResponse(
                                broker.id(),
                                connection.wait.measureWaitMs(response.receivedTimeMs()),
                                response.receivedTimeMs());
                        silence.recordResponse(response.receivedTimeMs());
                    }
                    connection.checkRouting(response);
                    if (connection.needsReconnect) {
                        reconnectBroker(broker.id());
                    }
                    handler.onComplete(response);
                }),
                nowMs);
        writeRequest(broker.idString());
    }

    /** A connection that carries only descriptions cannot notice that it has reached another broker. */
    private void reconnectBroker(int brokerId) {
        connections.values().forEach(connection -> connection.needsReconnect |= connection.brokerId == brokerId);
    }

    /** Saves the poll in which the selector would find that the socket is writable. It writes any remainder. */
    private void writeRequest(String connectionId) {
        KafkaChannel channel = selector.channel(connectionId);
        try {
            if (channel != null
                    && channel.hasSend()
                    && channel.ready()
                    && !channel.maybeBeginClientReauthentication(System::nanoTime)) {
                channel.write();
                channel.maybeCompleteSend();
            }
        } catch (IOException | AuthenticationException e) {
            client.disconnect(connectionId);
        }
    }

    /**
     * Does network I/O for at most {@code timeoutMs}, and throws authorisation errors. A failed authentication is
     * retried like any failed connection. The record batches in a response are valid until the next call.
     */
    public void poll(long timeoutMs) throws InterruptedException {
        selector.completedReceives().forEach(receive -> Utils.closeQuietly(receive, "response"));
        long nowMs = getNowMs();
        long delayMs = Math.min(timeoutMs, checkSilence(nowMs));
        List<Node> brokers = refresher.fetchNodes();
        try {
            client.poll(Math.min(delayMs, refresher.sendRequest(client, nowMs)), nowMs);
        } catch (KafkaException e) {
            // The client has dropped the responses of this poll, so the caller must not continue with it.
            throw new IllegalStateException("cannot handle a response of Kafka: " + e, e);
        }
        closeUnusableConnections(brokers);
        // A caller with continuous work would otherwise take each connection first.
        refresher.sendRequest(client, getNowMs());
        if (Thread.interrupted()) {
            throw new InterruptedException();
        }
        metadata.maybeThrowAnyException();
    }

    /** Returns the topics that an exception of {@link #poll} concerns. */
    public static Predicate<String> getAffectedTopics(KafkaException error) {
        if (error instanceof TopicAuthorizationException denied) {
            return denied.unauthorizedTopics()::contains;
        }
        return error instanceof InvalidTopicException invalid ? invalid.invalidTopics()::contains : topic -> true;
    }

    /** Returns the timeout that a request names for the broker, which must not expire before the client's own. */
    public int getMaxRequestTimeoutMs() {
        return AdaptiveTimeout.computeTimeoutMs(requestTimeoutMs, AdaptiveTimeout.MAX_DOUBLING_COUNT);
    }

    /** Returns a delay that doubles with each of {@code previousFailureCount}. */
    public long computeRetryDelayMs(int previousFailureCount) {
        return Math.max(1, retryBackoff.backoff(previousFailureCount));
    }

    /** Makes the current or the next {@link #poll} return. Thread-safe. */
    public void wakeUp() {
        client.wakeup();
    }

    /** Returns the delay until the next check. */
    private long checkSilence(long nowMs) {
        long delayMs = connectDelayMs;
        connectDelayMs = NEVER;
        for (Connection connection : connections.values()) {
            if (nowMs >= connection.responseDeadlineMs) {
                silence.recordSilentBroker(nowMs);
                reportWait(connection, nowMs);
                delayMs = Math.min(delayMs, MetadataRefresher.RETRY_INTERVAL_MS);
            } else {
                delayMs = Math.min(delayMs, connection.responseDeadlineMs - nowMs);
            }
        }
        return delayMs;
    }

    /** A broker that is as slow as before has not failed, so the metadata need no probe. */
    private void reportWait(Connection connection, long nowMs) {
        long waitMs = connection.wait.measureWaitMs(nowMs);
        if (latencies.recordWait(connection.brokerId, waitMs, nowMs)) {
            long expectedMs = Math.max(SILENCE_TIMEOUT_MS, latencies.getExpectedWaitMs(connection.brokerId));
            refresher.requestProbe(waitMs - expectedMs >= LEADER_PROBE_DELAY_MS, nowMs);
        }
    }

    private void reportFailure(Connection connection, long nowMs) {
        latencies.recordFailure(connection.brokerId, nowMs);
        refresher.requestProbe(/* includesLeaders= */ true, nowMs);
    }

    private void closeUnusableConnections(List<Node> previousBrokers) {
        boolean closesAll = refresher.takeResetRequest();
        if (closesAll || !previousBrokers.equals(refresher.fetchNodes())) {
            boolean hasLostBroker = previousBrokers.stream()
                    .anyMatch(broker -> broker.id() >= 0 && metadata.fetch().nodeById(broker.id()) == null);
            connections.forEach((id, connection) -> {
                if (hasLostBroker) {
                    connection.suspectFromMs = Math.min(connection.suspectFromMs, getNowMs() + RECONNECT_DELAY_MS);
                }
                boolean hasLeft = connection.brokerId >= 0
                        && metadata.fetch().nodeById(connection.brokerId) == null
                        && previousBrokers.stream().anyMatch(broker -> broker.id() == connection.brokerId);
                if (closesAll || hasLeft) {
                    client.disconnect(id);
                }
            });
        }
    }

    private Connection findConnection(Node broker) {
        return connections.computeIfAbsent(broker.idString(), unused -> new Connection(broker.id(), requestTimeoutMs));
    }

    /** Returns the monotonic time that the network client also reads. */
    public static long getNowMs() {
        return MonotonicTime.INSTANCE.milliseconds();
    }

    @Override
    public void close() {
        client.close();
    }
}
