package dev.attest.log.kafka;

import dev.attest.config.AttestConfig;
import dev.attest.config.KafkaScope;
import dev.attest.log.LogReader;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * The settings of each Kafka client: our defaults, then the user's overrides, then what correctness requires. {@code
 * journal/kafka-clients.md} has the measurements behind the defaults.
 */
final class ClientSettings {
    /** A client notices a silent broker only by this timeout, so it is shorter than a leader election. */
    private static final int REQUEST_TIMEOUT_MS = 2_000;

    private static final int APPEND_TIMEOUT_MS = 10_000;
    private static final int TRANSACTION_TIMEOUT_MS = 60_000;
    private static final int BATCH_BYTES = 512 << 10;

    /** Kafka clients register an MBean under their ID, which must be unique in the process. */
    private static final AtomicInteger CLIENT_COUNT = new AtomicInteger();

    private final AttestConfig config;

    ClientSettings(AttestConfig config) {
        this.config = config;
    }

    /**
     * An admin client neither checks {@code request.timeout.ms} nor refreshes its broker list while it waits for a
     * silent broker. The short {@code metadata.max.age.ms} makes it do both; that request names no topics.
     *
     * <p>While no broker is reachable, it queues a metadata request per {@code retry.backoff.ms} and visits the whole
     * queue as often, so its CPU use grows with the inverse square of that setting.
     */
    Map<String, Object> createAdminSettings(String role) {
        int apiTimeoutMs = Math.max(30_000, getRequestTimeoutMs(KafkaScope.ADMIN));
        return merge(
                KafkaScope.ADMIN,
                role,
                Map.of("default.api.timeout.ms", apiTimeoutMs, "metadata.max.age.ms", 500, "retry.backoff.ms", 25),
                Map.of());
    }

    /** Input is fetched on a period rather than per record: the commit interval hides the delay. */
    AbstractConfig createConsumerConfig(LogReader.Purpose purpose) {
        Map<String, Object> required = new HashMap<>(Map.of(
                "key.deserializer", ByteArrayDeserializer.class, "value.deserializer", ByteArrayDeserializer.class));
        Map<String, Object> defaults = new HashMap<>(Map.of("fetch.max.bytes", 2 << 20, "receive.buffer.bytes", -1));
        // Fetch tuning that is meant for input must not delay barriers, claims or heartbeats.
        if (purpose == LogReader.Purpose.INPUT) {
            defaults.putAll(Map.of("fetch.max.wait.ms", 25, "fetch.min.bytes", 64 << 10));
        } else {
            required.put("fetch.max.wait.ms", 0);
        }
        return new ConsumerConfig(
                merge(KafkaScope.CONSUMER, purpose.name().toLowerCase(Locale.ROOT), defaults, required));
    }

    /**
     * Without retries a record is in the log at most once. An idempotent producer does not promise that: after a
     * delivery timeout it can send a batch again under a new epoch.
     */
    Map<String, Object> createAppenderSettings(String role) {
        return merge(
                KafkaScope.PRODUCER,
                role,
                Map.of(),
                Map.of(
                        "acks",
                        "all",
                        "enable.idempotence",
                        false,
                        "retries",
                        0,
                        "linger.ms",
                        0,
                        "compression.type",
                        "none",
                        "max.block.ms",
                        APPEND_TIMEOUT_MS,
                        "delivery.timeout.ms",
                        Math.max(APPEND_TIMEOUT_MS, getRequestTimeoutMs(KafkaScope.PRODUCER)),
                        "metadata.max.idle.ms",
                        Long.MAX_VALUE / 2));
    }

    Map<String, Object> createWriterSettings(String transactionalId) {
        return merge(
                KafkaScope.PRODUCER,
                "commit",
                Map.of(
                        "batch.size",
                        BATCH_BYTES,
                        "compression.type",
                        "lz4",
                        "max.request.size",
                        getMaxRequestBytes(),
                        "send.buffer.bytes",
                        -1,
                        "transaction.timeout.ms",
                        TRANSACTION_TIMEOUT_MS),
                Map.of("transactional.id", transactionalId));
    }

    /** Returns the largest key, value and headers that fit a topic with this {@code max.message.bytes}. */
    int computeMaxRecordBytes(int maxMessageBytes) {
        int limitBytes = Math.min(maxMessageBytes, getMaxRequestBytes());
        // Batch and record headers, and the expansion of incompressible data by any codec.
        return Math.max(0, limitBytes - 256 - limitBytes / 512);
    }

    private int getMaxRequestBytes() {
        return (Integer) config.getOverrides(KafkaScope.PRODUCER).getOrDefault("max.request.size", 8 << 20);
    }

    private int getRequestTimeoutMs(KafkaScope scope) {
        return (Integer) config.getOverrides(scope).getOrDefault("request.timeout.ms", REQUEST_TIMEOUT_MS);
    }

    private Map<String, Object> merge(
            KafkaScope scope, String role, Map<String, Object> defaults, Map<String, Object> required) {
        Map<String, Object> settings = new HashMap<>(Map.of(
                "client.id", config.getApplicationId(),
                "request.timeout.ms", REQUEST_TIMEOUT_MS,
                "socket.connection.setup.timeout.ms", 500,
                "socket.connection.setup.timeout.max.ms", 2_000,
                "retry.backoff.ms", 5,
                "retry.backoff.max.ms", 100,
                "reconnect.backoff.ms", 20,
                "reconnect.backoff.max.ms", 250,
                "metric.reporters", List.of(),
                "enable.metrics.push", false));
        settings.putAll(defaults);
        settings.putAll(config.getOverrides(scope));
        settings.putAll(required);
        settings.put("client.id", settings.get("client.id") + "-" + role + "-" + CLIENT_COUNT.incrementAndGet());
        return settings;
    }
}
