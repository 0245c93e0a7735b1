package dev.attest.log.kafka;

import dev.attest.log.kafka.protocol.BrokerConnections;
import dev.attest.log.kafka.protocol.RequestLoop;
import dev.attest.log.kafka.protocol.Route;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.requests.ProduceRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Whether a broker's quota holds back this client's appends for long enough to stall a task. Thread-safe. */
final class ProducerQuota {
    private static final Logger LOGGER = LoggerFactory.getLogger(ProducerQuota.class);
    private static final long MIN_THROTTLE_MS = 500;
    private static final long WARNING_INTERVAL_MS = 10_000;
    private static final long PROBE_TIMEOUT_MS = 2_000;

    private long endMs = Long.MIN_VALUE;
    private long nextWarningMs = Long.MIN_VALUE;

    synchronized boolean isExceeded() {
        return BrokerConnections.getNowMs() < endMs;
    }

    synchronized void recordAppend(String topic, int throttleMs) {
        if (recordThrottle(throttleMs) && BrokerConnections.getNowMs() >= nextWarningMs) {
            nextWarningMs = BrokerConnections.getNowMs() + WARNING_INTERVAL_MS;
            LOGGER.warn(
                    "THROTTLED: a Kafka quota (producer_byte_rate or request_percentage) delays the next append to {} by {} ms",
                    topic,
                    throttleMs);
        }
    }

    /** Sends a request without records to the leader of {@code partition}, which can then mute that connection. */
    CompletableFuture<Boolean> probeLeader(RequestLoop loop, int connectionIndex, TopicPartition partition) {
        return isExceeded()
                ? CompletableFuture.completedFuture(true)
                : loop.call(
                        new Route.Leader(partition),
                        new RequestLoop.Policy(connectionIndex, PROBE_TIMEOUT_MS, /* isRepeatable= */ true),
                        ProduceRequest.builder(new ProduceRequestData().setAcks((short) 1)),
                        response -> recordThrottle(response.throttleTimeMs()));
    }

    private synchronized boolean recordThrottle(int throttleMs) {
        if (throttleMs >= MIN_THROTTLE_MS) {
            endMs = Math.max(endMs, BrokerConnections.getNowMs() + throttleMs);
        }
        return throttleMs >= MIN_THROTTLE_MS;
    }
}
