package dev.attest.log.kafka.protocol;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.Selector;

/**
 * Ends connection attempts. The timeout for TCP stays short, so that a healed network is noticed soon. That for TLS, SASL
 * and API versions doubles: an abandoned connection stays in a broker's accept queue and delays its successor.
 */
final class SetupTimeouts {
    private static final class Attempt {
        Node node = Node.noNode();
        long startMs;
        int connectTimeoutCount;
        int handshakeTimeoutCount;
    }

    private final Selector selector;
    private final long connectTimeoutMs;
    private final long maxConnectTimeoutMs;
    private final long handshakeTimeoutMs;

    /** By connection ID, until an attempt succeeds. */
    private final Map<String, Attempt> attempts = new HashMap<>();

    SetupTimeouts(AbstractConfig config, Selector selector) {
        this.selector = selector;
        connectTimeoutMs = config.getLong("socket.connection.setup.timeout.ms");
        maxConnectTimeoutMs = config.getLong("socket.connection.setup.timeout.max.ms");
        handshakeTimeoutMs = Math.max(maxConnectTimeoutMs, config.getInt("request.timeout.ms"));
    }

    void startAttempt(Node node, long nowMs) {
        Attempt attempt = attempts.computeIfAbsent(node.idString(), unused -> new Attempt());
        attempt.node = node;
        attempt.startMs = nowMs;
    }

    /** Must follow each poll of {@code client}, before a request makes a new connection busy. */
    void closeExpiredAttempts(NetworkClient client, long nowMs) {
        attempts.values()
                .removeIf(attempt ->
                        client.isReady(attempt.node, nowMs) || client.throttleDelayMs(attempt.node, nowMs) > 0);
        attempts.forEach((id, attempt) -> {
            KafkaChannel channel = selector.channel(id);
            if (channel == null) {
                return;
            }
            long elapsedMs = nowMs - attempt.startMs;
            if (channel.isConnected()) {
                if (elapsedMs > AdaptiveTimeout.computeTimeoutMs(handshakeTimeoutMs, attempt.handshakeTimeoutCount)) {
                    attempt.handshakeTimeoutCount++;
                    client.disconnect(id);
                }
            } else if (elapsedMs
                    > Math.min(maxConnectTimeoutMs, (long)
                            Math.scalb((double) connectTimeoutMs, attempt.connectTimeoutCount))) {
                attempt.connectTimeoutCount++;
                client.disconnect(id);
            }
        });
    }

    /** Returns a timeout for the network client itself, which no timeout of this class exceeds. */
    int getMaxTimeoutMs() {
        return AdaptiveTimeout.computeTimeoutMs(handshakeTimeoutMs, AdaptiveTimeout.MAX_DOUBLING_COUNT);
    }
}
