package dev.attest.log.kafka.protocol;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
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
 * request timeout; this one adds another broker every {@link #RETRY_INTERVAL_MS}.
 *
 * <p>While a broker does not answer, it probes the broker list, which costs the same for any number of partitions. The
 * controller removes a broker from that list when it elects new leaders for its partitions.
 */
final class MetadataRefresher extends ManualMetadataUpdater {
    static final long RETRY_INTERVAL_MS = 100;

    /** Finds a leader that changed while the silent broker stayed in the list. */
    private static final long MAX_PROBED_AGE_MS = 2_000;

    private static final long NEVER = Long.MAX_VALUE;

    private final Metadata metadata;
    private final int requestTimeoutMs;
    private final boolean usesBootstrapAgain;
    private List<Node> bootstrapNodes = List.of();
    /** The brokers in a random order, then the bootstrap servers. */
    private List<Node> sources = List.of();
    /** A repeated request goes elsewhere, because a broker that is cut off from the controller gives stale answers. */
    private @Nullable Node lastSource;

    private long dueSinceMs = NEVER;
    private long nextRequestMs;
    private long nextProbeMs;
    private long updatedMs;
    private boolean isProbeRequested;
    private boolean isResetRequested;

    MetadataRefresher(Metadata metadata, AbstractConfig config) {
        this.metadata = metadata;
        requestTimeoutMs = config.getInt("request.timeout.ms");
        usesBootstrapAgain = NetworkClients.getRecoveryStrategy(config) == MetadataRecoveryStrategy.REBOOTSTRAP;
        if (config.getLong("bootstrap.resolve.timeout.ms") == 0) {
            bootstrap(ClientUtils.parseAndValidateAddresses(
                    config.getList("bootstrap.servers"), config.getString("client.dns.lookup")));
        }
    }

    void requestProbe() {
        isProbeRequested = true;
    }

    void requestNewTopics() {
        lastSource = null;
        metadata.requestUpdateForNewTopics();
    }

    /** Returns whether a broker has asked the client to close its connections since the last call. */
    boolean takeResetRequest() {
        boolean wasRequested = isResetRequested;
        isResetRequested = false;
        return wasRequested;
    }

    /** Sends the request that is due, if any, and returns the longest delay until the next call. */
    long sendRequest(NetworkClient client, long nowMs) {
        long updateDelayMs = metadata.timeToNextUpdate(nowMs);
        long delayMs = Math.max(
                nextRequestMs - nowMs, Math.min(updateDelayMs, isProbeRequested ? nextProbeMs - nowMs : NEVER));
        if (delayMs > 0) {
            return delayMs;
        }
        dueSinceMs = Math.min(dueSinceMs, nowMs);
        Node source = selectSource(client, nowMs);
        if (source != null) {
            Metadata.MetadataRequestAndVersion update = updateDelayMs == 0 || nowMs - updatedMs > MAX_PROBED_AGE_MS
                    ? metadata.newMetadataRequestAndVersion(nowMs)
                    : null;
            MetadataRequest.Builder request = update != null
                    ? update.requestBuilder
                    : new MetadataRequest.Builder(List.of(), /* allowAutoTopicCreation= */ false);
            client.send(
                    client.newClientRequest(
                            source.idString(),
                            request,
                            nowMs,
                            /* expectResponse= */ true,
                            requestTimeoutMs,
                            response -> handleResponse(source, update, response)),
                    nowMs);
            nextRequestMs = nowMs + RETRY_INTERVAL_MS;
        }
        return RETRY_INTERVAL_MS;
    }

    /** Returns a source that is connected and idle, or starts to connect to as many as the wait so far allows. */
    private @Nullable Node selectSource(NetworkClient client, long nowMs) {
        long connectCount = 1 + (nowMs - dueSinceMs) / RETRY_INTERVAL_MS;
        Node avoided = connectCount == 1 && nowMs - updatedMs < MAX_PROBED_AGE_MS ? lastSource : null;
        List<Node> candidates =
                sources.stream().filter(source -> !source.equals(avoided)).toList();
        for (Node candidate : candidates) {
            if (client.isReady(candidate, nowMs)) {
                return candidate;
            }
        }
        for (Node candidate : candidates) {
            boolean hasFailed = client.connectionFailed(candidate);
            client.ready(candidate, nowMs);
            if (!hasFailed && --connectCount == 0) {
                break;
            }
        }
        return null;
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
        boolean hasOtherBrokers =
                body.brokers().size() != fetchNodes().size() || !body.brokers().containsAll(fetchNodes());
        lastSource = source;
        dueSinceMs = NEVER;
        nextRequestMs = nowMs;
        nextProbeMs = nowMs + RETRY_INTERVAL_MS;
        isProbeRequested = false;
        if (update != null) {
            metadata.update(update.requestVersion, body, update.isPartialUpdate, nowMs);
            updatedMs = nowMs;
            if (hasOtherBrokers) {
                List<Node> nodes = new ArrayList<>(fetchNodes());
                Collections.shuffle(nodes);
                nodes.addAll(usesBootstrapAgain ? bootstrapNodes : List.of());
                sources = nodes;
            }
        } else if (hasOtherBrokers) {
            requestNewTopics();
        }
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
        error.ifPresent(metadata::fatalError);
    }

    @Override
    public void rebootstrap(long nowMs) {
        isResetRequested = true;
        sources = bootstrapNodes;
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
        sources = bootstrapNodes;
    }

    @Override
    public void bootstrapFailed(KafkaException error) {
        metadata.bootstrapFatalError(error);
    }
}
