package dev.attest.log.kafka;

import dev.attest.log.BrokerLatencies;
import dev.attest.log.Futures;
import dev.attest.log.LogReader;
import dev.attest.log.SilenceTimer;
import dev.attest.log.ThreadSupervisor;
import dev.attest.log.Traffic;
import dev.attest.log.kafka.protocol.BrokerConnections;
import dev.attest.log.kafka.protocol.CredentialSource;
import dev.attest.log.kafka.protocol.SharedBrokerList;
import dev.attest.log.kafka.protocol.TrafficCounter;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * The settings of each Kafka client: our defaults, then the user's overrides, then what correctness requires. {@code
 * journal/kafka-clients.md} has the measurements behind the defaults.
 */
final class ClientSettings {
    /** Ends the wait for a broker that is silent but still in the cluster's broker list. */
    private static final int REQUEST_TIMEOUT_MS = 2_000;

    private static final int TRANSACTION_TIMEOUT_MS = 60_000;
    private static final int BATCH_BYTES = 960 << 10;

    private static final int FETCH_BYTES = 2 << 20;
    private static final int CHANGELOG_FETCH_BYTES = 4 << 20;

    /** Kafka clients register an MBean under their ID, which must be unique in the process. */
    private static final AtomicInteger CLIENT_COUNT = new AtomicInteger();

    private final KafkaConfig config;
    private final ThreadSupervisor supervisor = new ThreadSupervisor();
    private final Map<String, CredentialSource> credentials = new ConcurrentHashMap<>();
    private final SilenceTimer silence = new SilenceTimer(BrokerConnections.getNowMs());
    private final BrokerLatencies latencies = new BrokerLatencies();

    /** By bootstrap servers, because each listener advertises other addresses. */
    private final Map<String, SharedBrokerList> brokerLists = new ConcurrentHashMap<>();

    private final Map<String, TrafficCounter> counters = new HashMap<>();

    ClientSettings(KafkaConfig config) {
        this.config = config;
        Stream.concat(
                        Stream.of("request", "append", "commit"),
                        Stream.of(LogReader.Purpose.values()).map(ClientSettings::getRole))
                .forEach(role -> counters.put(role, new TrafficCounter()));
    }

    private static String getRole(LogReader.Purpose purpose) {
        return purpose.name().toLowerCase(Locale.ROOT);
    }

    Map<String, Traffic> getTraffic() {
        Map<String, Traffic> traffic = new TreeMap<>();
        counters.forEach((role, counter) -> traffic.put(role, counter.getTraffic()));
        return traffic;
    }

    /** Returns the supervisor of every client with these settings. */
    ThreadSupervisor getSupervisor() {
        return supervisor;
    }

    Thread createThread(String name, ThreadSupervisor.Job job) {
        return Futures.createThread(name, () -> supervisor.runJob(job));
    }

    /** Returns the timer that every client with these settings updates. */
    SilenceTimer getSilenceTimer() {
        return silence;
    }

    BrokerLatencies getLatencies() {
        return latencies;
    }

    /** Returns the admin settings for a request loop. */
    AbstractConfig createRequestConfig() {
        int timeoutMs = Math.max(30_000, getRequestTimeoutMs(config.getAdminSettings()));
        return new AdminClientConfig(
                merge(KafkaConfig::getAdminSettings, "request", Map.of("default.api.timeout.ms", timeoutMs), Map.of()));
    }

    /** Input and standbys are fetched on a period rather than per record: the commit interval hides the delay. */
    AbstractConfig createConsumerConfig(LogReader.Purpose purpose) {
        Map<String, Object> required = new HashMap<>(Map.of(
                "key.deserializer", ByteArrayDeserializer.class, "value.deserializer", ByteArrayDeserializer.class));
        Map<String, Object> defaults =
                new HashMap<>(Map.of("fetch.max.bytes", FETCH_BYTES, "receive.buffer.bytes", -1));
        if (purpose == LogReader.Purpose.INPUT) {
            defaults.put("max.partition.fetch.bytes", FETCH_BYTES);
        } else if (purpose == LogReader.Purpose.CHANGELOG) {
            defaults.put("fetch.max.bytes", CHANGELOG_FETCH_BYTES);
        }
        // Fetch tuning that is meant for input must not delay barriers, claims or heartbeats.
        int intervalMs = switch (purpose) {
            case INPUT -> 25;
            case CHANGELOG -> 400;
            case HEARTBEAT -> 10;
            case CONTROL -> 0;
        };
        (purpose == LogReader.Purpose.INPUT ? defaults : required)
                .putAll(Map.of("fetch.max.wait.ms", intervalMs, "fetch.min.bytes", 64 << 10));
        return new ConsumerConfig(merge(KafkaConfig::getConsumerSettings, getRole(purpose), defaults, required));
    }

    AbstractConfig createAppenderConfig() {
        return new ProducerConfig(merge(
                KafkaConfig::getProducerSettings,
                "append",
                Map.of(),
                Map.of("key.serializer", ByteArraySerializer.class, "value.serializer", ByteArraySerializer.class)));
    }

    Map<String, Object> createWriterSettings(String transactionalId) {
        return merge(
                KafkaConfig::getProducerSettings,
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

    int getTransactionTimeoutMs() {
        return (Integer) config.getProducerSettings().getOrDefault("transaction.timeout.ms", TRANSACTION_TIMEOUT_MS);
    }

    private int getMaxRequestBytes() {
        return (Integer) config.getProducerSettings().getOrDefault("max.request.size", 8 << 20);
    }

    private static int getRequestTimeoutMs(Map<String, Object> overrides) {
        return (Integer) overrides.getOrDefault("request.timeout.ms", REQUEST_TIMEOUT_MS);
    }

    private Map<String, Object> merge(
            Function<KafkaConfig, Map<String, Object>> overrides,
            String role,
            Map<String, Object> defaults,
            Map<String, Object> required) {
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
        settings.putAll(overrides.apply(config));
        settings.putAll(required);
        settings.put(
                CredentialSource.SETTING,
                credentials.computeIfAbsent(
                        role,
                        unused -> new CredentialSource(
                                () -> overrides.apply(config.resolveProviders()),
                                supervisor,
                                BrokerConnections::getNowMs)));
        settings.put(BrokerConnections.SILENCE_TIMER, silence);
        settings.put(BrokerConnections.LATENCIES, latencies);
        settings.put(
                SharedBrokerList.SETTING,
                brokerLists.computeIfAbsent(
                        String.valueOf(settings.get("bootstrap.servers")), unused -> new SharedBrokerList()));
        settings.put(TrafficCounter.SETTING, Objects.requireNonNull(counters.get(role)));
        settings.put("client.id", settings.get("client.id") + "-" + role + "-" + CLIENT_COUNT.incrementAndGet());
        return settings;
    }
}
