package dev.attest.log.kafka.protocol;

import dev.attest.log.BrokerLatencies;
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
        final WaitTimer wait = new WaitTimer();
        long startMs;
        int connectTimeoutCount;
        int handshakeTimeoutCount;
    }

    private final Selector selector;
    private final BrokerLatencies latencies;
    private final long connectTimeoutMs;
    private final long maxConnectTimeoutMs;
    private final long handshakeTimeoutMs;

    /** By connection ID, until an attempt succeeds. */
    private final Map<String, Attempt> attempts = new HashMap<>();

    SetupTimeouts(AbstractConfig config, Selector selector, BrokerLatencies latencies) {
        this.latencies = latencies;
        this.selector = selector;
        connectTimeoutMs = config.getLong("socket.connection.setup.timeout.ms");
        maxConnectTimeoutMs = config.getLong("socket.connection.setup.timeout.max.ms");
        handshakeTimeoutMs = Math.max(maxConnectTimeoutMs, config.getInt("request.timeout.ms"));
    }

    void startAttempt(Node node, long nowMs) {
        Attempt attempt = attempts.computeIfAbsent(node.idString(), unused -> new Attempt());
        attempt.node = node;
        attempt.startMs = nowMs;
        attempt.wait.start(nowMs, 0);
    }

    /** Must follow each poll of {@code client}, before a request makes a new connection busy. */
    void closeExpiredAttempts(NetworkClient client, long nowMs) {
        attempts.values().removeIf(attempt -> finishAttempt(attempt, client, nowMs));
        attempts.forEach((id, attempt) -> {
            KafkaChannel channel = selector.channel(id);
            if (channel == null) {
                return;
            }
            long elapsedMs = nowMs - attempt.startMs;
            if (channel.isConnected()) {
                int timeoutMs = AdaptiveTimeout.extendTimeoutMs(
                        AdaptiveTimeout.computeTimeoutMs(handshakeTimeoutMs, attempt.handshakeTimeoutCount),
                        handshakeTimeoutMs,
                        latencies.getExpectedWaitMs(attempt.node.id()));
                if (elapsedMs > timeoutMs) {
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

    /** Returns whether the handshakes have ended. Their time keeps the first request of a slow broker from timing out. */
    private boolean finishAttempt(Attempt attempt, NetworkClient client, long nowMs) {
        long waitMs = attempt.wait.measureWaitMs(nowMs);
        if (client.isReady(attempt.node, nowMs)) {
            latencies.recordResponse(attempt.node.id(), waitMs < BrokerLatencies.MIN_WAIT_MS ? 0 : waitMs, nowMs);
            return true;
        }
        return client.throttleDelayMs(attempt.node, nowMs) > 0;
    }

    /** Returns a timeout for the network client itself, which no timeout of this class exceeds. */
    int getMaxTimeoutMs() {
        return AdaptiveTimeout.computeTimeoutMs(handshakeTimeoutMs, AdaptiveTimeout.MAX_DOUBLING_COUNT);
    }
}
