package dev.attest.log.kafka.protocol;

import dev.attest.log.BrokerLatencies;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;

/**
 * Keeps {@link Metadata} current. Kafka's own updater has one request in flight, so a silent broker blocks it for a
 * request timeout; this one adds another broker every {@link SharedBrokerList#getRetryIntervalMs}.
 *
 * <p>While a broker does not answer, it probes the broker list, which costs the same for any number of partitions. The
 * controller removes a broker from that list when it elects new leaders for its partitions. The clients of a process share
 * these probes.
 *
 * <p>A broker that is cut off from the controller goes on answering from its old metadata, without any error. So the
 * list is also probed periodically, and successive requests go to different brokers. See {@link SourceRotation}.
 */
final class MetadataRefresher extends ManualMetadataUpdater {
    static final long RETRY_INTERVAL_MS = 100;
    static final long MAX_RETRY_INTERVAL_MS = 8_000;

    /** The interval of probes is this fraction of the time for which they have been requested, which it adds to a stall. */
    private static final double PROBE_BACKOFF_FRACTION = 0.025;

    /** Also the longest gap within one series of requests for probes. */
    private static final long MAX_PROBE_INTERVAL_MS = 1_000;

    /** Finds a leader that changed while the silent broker stayed in the list. It doubles while that lasts. */
    private static final long MIN_PROBED_AGE_MS = 2_000;

    private static final long MAX_PROBED_AGE_MS = 16_000;

    private static final long PROBE_PERIOD_MS = 2_000;

    /** Lengthens the period while all brokers are slow. */
    private static final int PERIOD_PER_RETRY_INTERVAL = 4;

    private static final long NEVER = Long.MAX_VALUE;

    private final Metadata metadata;
    private final BrokerLatencies latencies;
    private final SharedBrokerList sharedList;
    private SharedBrokerList.@Nullable Answer adoptedAnswer;
    private final int requestTimeoutMs;
    private final Map<Integer, AdaptiveTimeout> timeouts = new HashMap<>();
    private final boolean usesBootstrapAgain;
    private List<Node> bootstrapNodes = List.of();
    /** The brokers in the order of their turns, which starts as a random one. */
    private final List<Node> brokers = new ArrayList<>();

    private final SourceRotation rotation = new SourceRotation();

    private @Nullable Node lastSource;
    /** Whether the next request asks {@link #lastSource} for more, as opposed to checking its answer elsewhere. */
    private boolean prefersLastSource;

    private @Nullable AuthenticationException authenticationError;

    private long dueSinceMs = NEVER;
    private long nextRequestMs;
    private long firstProbeRequestMs;
    private long lastProbeRequestMs = Long.MIN_VALUE / 2;

    /** When to reopen the connections to the sources. Periodic probes start with the first response too. */
    private long nextConnectMs = NEVER;

    private long updatedMs;
    private long probedAgeMs = MIN_PROBED_AGE_MS;
    private boolean isProbeRequested;
    private boolean probesLeaders;
    private boolean isResetRequested;

    MetadataRefresher(Metadata metadata, AbstractConfig config, BrokerLatencies latencies) {
        this.metadata = metadata;
        this.latencies = latencies;
        sharedList = SharedBrokerList.fromConfig(config);
        requestTimeoutMs = config.getInt("request.timeout.ms");
        usesBootstrapAgain = NetworkClients.getRecoveryStrategy(config) == MetadataRecoveryStrategy.REBOOTSTRAP;
        if (config.getLong("bootstrap.resolve.timeout.ms") == 0) {
            bootstrap(ClientUtils.parseAndValidateAddresses(
                    config.getList("bootstrap.servers"), config.getString("client.dns.lookup")));
        }
    }

    /** With {@code includesLeaders}, the probe also loads all partitions if they are older than {@link #probedAgeMs}. */
    void requestProbe(boolean includesLeaders, long nowMs) {
        firstProbeRequestMs = nowMs - lastProbeRequestMs > MAX_PROBE_INTERVAL_MS ? nowMs : firstProbeRequestMs;
        lastProbeRequestMs = nowMs;
        isProbeRequested = true;
        probesLeaders |= includesLeaders;
    }

    void requestNewTopics() {
        prefersLastSource = true;
        metadata.requestUpdateForNewTopics();
    }

    /** Returns the last failed authentication since the last metadata response. */
    @Nullable
    AuthenticationException getAuthenticationError() {
        return authenticationError;
    }

    /** Returns whether a broker has asked the client to close its connections since the last call. */
    boolean takeResetRequest() {
        boolean wasRequested = isResetRequested;
        isResetRequested = false;
        return wasRequested;
    }

    /** Sends the request that is due, if any, and returns the longest delay until the next call. */
    long sendRequest(NetworkClient client, long nowMs) {
        adoptSharedAnswer(nowMs);
        if (nowMs >= nextConnectMs) {
            nextConnectMs = nowMs + PROBE_PERIOD_MS;
            connectSources(client, brokers, SourceRotation.SOURCE_COUNT, nowMs);
        }
        long updateDelayMs = areLeadersDue(nowMs) ? 0 : metadata.timeToNextUpdate(nowMs);
        long intervalMs = computeProbeIntervalMs(nowMs);
        long probeDelayMs = nextConnectMs == NEVER ? NEVER : sharedList.getDueMs(intervalMs) - nowMs;
        long delayMs = Math.max(nextRequestMs - nowMs, Math.min(updateDelayMs, probeDelayMs));
        if (delayMs > 0) {
            dueSinceMs = nowMs < nextRequestMs ? dueSinceMs : NEVER;
            return delayMs;
        }
        dueSinceMs = Math.min(dueSinceMs, nowMs);
        Node source = selectSource(client, nowMs);
        if (source != null && (updateDelayMs == 0 || sharedList.claimProbe(intervalMs, nowMs))) {
            sendRequest(
                    client, source, updateDelayMs == 0 ? metadata.newMetadataRequestAndVersion(nowMs) : null, nowMs);
        }
        return RETRY_INTERVAL_MS;
    }

    /** Without an {@code update}, the request is a probe. */
    private void sendRequest(
            NetworkClient client, Node source, Metadata.@Nullable MetadataRequestAndVersion update, long nowMs) {
        MetadataRequest.Builder request = update != null
                ? update.requestBuilder
                : new MetadataRequest.Builder(List.of(), /* allowAutoTopicCreation= */ false);
        AdaptiveTimeout timeout =
                timeouts.computeIfAbsent(source.id(), unused -> new AdaptiveTimeout(requestTimeoutMs));
        int timeoutMs = AdaptiveTimeout.extendTimeoutMs(
                timeout.startRequest(nowMs), requestTimeoutMs, latencies.getExpectedWaitMs(source.id()));
        client.send(
                client.newClientRequest(
                        source.idString(),
                        request,
                        nowMs,
                        /* expectResponse= */ true,
                        timeoutMs,
                        response -> {
                            timeout.finishRequest(
                                    response.wasTimedOut(), response.requestLatencyMs(), response.receivedTimeMs());
                            handleResponse(source, update, response);
                        }),
                nowMs);
        nextRequestMs = nowMs + sharedList.getRetryIntervalMs();
        prefersLastSource = false;
    }

    private boolean areLeadersDue(long nowMs) {
        return probesLeaders && nowMs - updatedMs > probedAgeMs;
    }

    private long computeProbeIntervalMs(long nowMs) {
        return isProbeRequested
                ? Math.min(MAX_PROBE_INTERVAL_MS, (long) (PROBE_BACKOFF_FRACTION * (nowMs - firstProbeRequestMs)))
                : Math.max(
                        PROBE_PERIOD_MS,
                        Math.min(MAX_RETRY_INTERVAL_MS, PERIOD_PER_RETRY_INTERVAL * sharedList.getRetryIntervalMs()));
    }

    /** Treats another client's answer like that of an own probe. */
    @SuppressWarnings("ReferenceEquality") // Each answer is a new instance.
    private void adoptSharedAnswer(long nowMs) {
        SharedBrokerList.Answer answer = sharedList.getLatest();
        if (answer == null || answer == adoptedAnswer || nextConnectMs == NEVER) {
            return;
        }
        adoptedAnswer = answer;
        if (answer.sentMs() >= updatedMs && differsFromMetadata(answer.brokers())) {
            // This client's own sources can all be stale.
            if (brokers.remove(answer.source())) {
                brokers.add(0, answer.source());
            }
            lastSource = answer.source();
            requestNewTopics();
        }
        isProbeRequested = false;
        probesLeaders = areLeadersDue(nowMs);
    }

    private boolean differsFromMetadata(List<Node> listed) {
        List<Node> known = fetchNodes();
        return listed.size() != known.size() || !Set.copyOf(listed).containsAll(known);
    }

    /** Returns a source that is connected and idle, or starts to connect to as many as the wait so far allows. */
    private @Nullable Node selectSource(NetworkClient client, long nowMs) {
        long connectCount = 1 + (nowMs - dueSinceMs) / sharedList.getRetryIntervalMs();
        List<Node> candidates = new ArrayList<>(brokers);
        if (brokers.isEmpty() || (usesBootstrapAgain && connectCount > 1)) {
            candidates.addAll(bootstrapNodes);
        } else if (connectCount == 1 && lastSource != null) {
            if (prefersLastSource) {
                candidates.add(0, lastSource);
            } else if (brokers.size() > 1) {
                candidates.remove(lastSource);
            }
        }
        Node source = candidates.stream()
                .filter(candidate -> client.isReady(candidate, nowMs))
                .min(Comparator.comparing(candidate -> latencies.getExpectedWaitMs(candidate.id()) > 0))
                .orElse(null);
        if (source == null) {
            connectSources(client, candidates, connectCount, nowMs);
        }
        return source;
    }

    /** Connects to the first {@code count} of {@code candidates}, not counting those whose last attempt failed. */
    private static void connectSources(NetworkClient client, List<Node> candidates, long count, long nowMs) {
        long remainingCount = count;
        for (Node candidate : candidates) {
            boolean hasFailed = client.connectionFailed(candidate);
            client.ready(candidate, nowMs);
            if (!hasFailed && --remainingCount == 0) {
                break;
            }
        }
    }

    private void handleResponse(
            Node source, Metadata.@Nullable MetadataRequestAndVersion update, ClientResponse response) {
        if (response.versionMismatch() != null) {
            metadata.fatalError(response.versionMismatch());
        }
        if (!(response.responseBody() instanceof MetadataResponse body)
                || body.brokers().isEmpty()) {
            return;
        }
        long nowMs = response.receivedTimeMs();
        adoptedAnswer = new SharedBrokerList.Answer(
                source, List.copyOf(body.brokers()), nowMs - response.requestLatencyMs(), nowMs);
        sharedList.recordAnswer(adoptedAnswer);
        boolean hasOtherBrokers = differsFromMetadata(adoptedAnswer.brokers());
        lastSource = source;
        authenticationError = null;
        rotation.endTurn(brokers, source, /* isDemanded= */ update != null || isProbeRequested, nowMs);
        nextConnectMs = Math.min(nextConnectMs, nowMs + PROBE_PERIOD_MS);
        dueSinceMs = NEVER;
        nextRequestMs = nowMs;
        if (update != null) {
            boolean isRepeated = probesLeaders
                    && !hasOtherBrokers
                    && nowMs - updatedMs > probedAgeMs
                    && nowMs - updatedMs < 2 * probedAgeMs;
            probedAgeMs = isRepeated ? Math.min(MAX_PROBED_AGE_MS, 2 * probedAgeMs) : MIN_PROBED_AGE_MS;
            metadata.update(update.requestVersion, body, update.isPartialUpdate, nowMs);
            updatedMs = nowMs;
            if (hasOtherBrokers) {
                brokers.clear();
                brokers.addAll(fetchNodes());
                Collections.shuffle(brokers);
            }
        } else if (hasOtherBrokers) {
            requestNewTopics();
        }
        isProbeRequested = false;
        probesLeaders = false;
    }

    @Override
    public List<Node> fetchNodes() {
        return metadata.fetch().nodes();
    }

    @Override
    public @Nullable String clusterId() {
        return metadata.fetch().clusterResource().clusterId();
    }

    @Override
    public void handleServerDisconnect(long nowMs, String nodeId, Optional<AuthenticationException> error) {
        authenticationError = error.orElse(authenticationError);
    }

    @Override
    public void rebootstrap(long nowMs) {
        isResetRequested = true;
        brokers.clear();
        metadata.rebootstrap();
    }

    @Override
    public boolean isBootstrapped() {
        return !bootstrapNodes.isEmpty();
    }

    @Override
    public void bootstrap(List<InetSocketAddress> addresses) {
        metadata.bootstrap(addresses);
        bootstrapNodes = fetchNodes();
    }

    @Override
    public void bootstrapFailed(KafkaException error) {
        metadata.bootstrapFatalError(error);
    }
}
