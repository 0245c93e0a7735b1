package dev.attest.log.kafka.protocol;

import dev.attest.log.BrokerLatencies;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.MetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.metrics.Sensor;
import org.apache.kafka.common.network.ChannelState;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.NetworkSend;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.utils.internals.LogContext;

/** Creates Kafka's network classes from the settings of any Kafka client. */
final class NetworkClients {
    /** The sensors that a selector updates in each poll or for each request. */
    private static final List<String> SELECTOR_SENSORS = List.of(
            "bytes-sent:", "requests-sent:", "bytes-received:", "responses-received:", "select-time:", "io-time:");

    /** Each takes at most a millisecond, by which it can delay a wake-up. */
    private static final int MAX_EXTRA_POLL_COUNT = 8;

    private NetworkClients() {}

    /** Nothing reads these metrics. A selector adopts existing sensors, which record nothing at the trace level. */
    private static Metrics createDisabledMetrics() {
        Metrics metrics = new Metrics();
        for (String name : SELECTOR_SENSORS) {
            metrics.sensor(name, Sensor.RecordingLevel.TRACE);
        }
        return metrics;
    }

    static Selector createSelector(AbstractConfig config, LogContext logContext) {
        ReceiveBuffers buffers = new ReceiveBuffers();
        TrafficCounter traffic = TrafficCounter.fromConfig(config);
        CredentialSource credentials = CredentialSource.fromConfig(config);
        return new Selector(
                NetworkReceive.UNLIMITED,
                config.getLong("connections.max.idle.ms"),
                createDisabledMetrics(),
                MonotonicTime.INSTANCE,
                "attest",
                Map.of(),
                /* metricsPerConnection= */ false,
                /* recordTimePerConnection= */ false,
                new RenewingChannelBuilder(config, logContext),
                buffers,
                logContext) {
            /** A large response arrives in many pieces, and the callers' work for each costs more than reading it. */
            @Override
            public void poll(long timeoutMs) throws IOException {
                super.poll(timeoutMs);
                for (int count = 0; count < Math.min(MAX_EXTRA_POLL_COUNT, timeoutMs) && isOnlyReceiving(); count++) {
                    super.poll(1);
                }
                for (NetworkReceive response : completedReceives()) {
                    traffic.addResponse(response.size());
                }
                for (ChannelState state : disconnected().values()) {
                    if (state.state() == ChannelState.State.AUTHENTICATION_FAILED) {
                        credentials.reportAuthenticationFailure();
                    }
                }
            }

            @Override
            public void send(NetworkSend request) {
                traffic.addRequest(request.size());
                super.send(request);
            }

            private boolean isOnlyReceiving() {
                return buffers.isInUse()
                        && completedReceives().isEmpty()
                        && completedSends().isEmpty()
                        && connected().isEmpty()
                        && disconnected().isEmpty();
            }

            @Override
            protected boolean doConnect(SocketChannel channel, InetSocketAddress address) throws IOException {
                // Otherwise the kernel delivers a request that has timed out, such as a leader heartbeat, long after a
                // partition heals.
                channel.setOption(StandardSocketOptions.SO_LINGER, 0);
                return super.doConnect(channel, address);
            }
        };
    }

    static NetworkClient createClient(
            AbstractConfig config,
            Selector selector,
            MetadataUpdater updater,
            ApiVersions versions,
            BrokerLatencies latencies,
            LogContext logContext) {
        int requestTimeoutMs = config.getInt("request.timeout.ms");
        SetupTimeouts setup = new SetupTimeouts(config, selector, latencies);
        return new NetworkClient(
                updater,
                /* metadata= */ null,
                selector,
                config.getString("client.id"),
                /* maxInFlightRequestsPerConnection= */ 1,
                config.getLong("reconnect.backoff.ms"),
                config.getLong("reconnect.backoff.max.ms"),
                config.getInt("send.buffer.bytes"),
                config.getInt("receive.buffer.bytes"),
                setup.getMaxTimeoutMs(),
                setup.getMaxTimeoutMs(),
                setup.getMaxTimeoutMs(),
                MonotonicTime.INSTANCE,
                /* discoverBrokerVersions= */ true,
                versions,
                /* throttleTimeSensor= */ null,
                logContext,
                new DefaultHostResolver(),
                /* clientTelemetrySender= */ null,
                config.getLong("metadata.recovery.rebootstrap.trigger.ms"),
                getRecoveryStrategy(config),
                ClientUtils.bootstrapConfiguration(config, config.getList("bootstrap.servers")),
                config.getBoolean("metadata.cluster.check.enable")) {
            /** The superclass knows a connection by its broker ID alone, but another broker can take over its address. */
            private final Map<String, Node> targets = new HashMap<>();

            @Override
            public boolean ready(Node node, long nowMs) {
                if (hasOtherAddress(node)) {
                    disconnect(node.idString());
                }
                targets.put(node.idString(), node);
                if (selector.channel(node.idString()) == null) {
                    setup.startAttempt(node, nowMs);
                }
                return super.ready(node, nowMs);
            }

            @Override
            public List<ClientResponse> poll(long timeoutMs, long nowMs) {
                List<ClientResponse> responses = super.poll(Math.min(timeoutMs, requestTimeoutMs), nowMs);
                setup.closeExpiredAttempts(this, BrokerConnections.getNowMs());
                return responses;
            }

            @Override
            public boolean isReady(Node node, long nowMs) {
                return !hasOtherAddress(node) && super.isReady(node, nowMs);
            }

            private boolean hasOtherAddress(Node node) {
                Node target = targets.getOrDefault(node.idString(), node);
                return target.port() != node.port() || !target.host().equals(node.host());
            }
        };
    }

    static MetadataRecoveryStrategy getRecoveryStrategy(AbstractConfig config) {
        return MetadataRecoveryStrategy.forName(config.getString("metadata.recovery.strategy"));
    }
}
