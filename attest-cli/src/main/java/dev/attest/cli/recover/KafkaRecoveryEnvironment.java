package dev.attest.cli.recover;

import dev.attest.cli.common.ConnectionOptions;
import dev.attest.cli.common.ScratchDirectory;
import dev.attest.cli.status.StatusSource;
import dev.attest.config.AttestConfig;
import dev.attest.config.KafkaScope;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.log.Log;
import dev.attest.log.Topics;
import dev.attest.log.kafka.KafkaLog;
import dev.attest.recovery.ChangelogSource;
import dev.attest.recovery.PaymentFormats;
import dev.attest.recovery.RecoveryEnvironment;
import dev.attest.recovery.ResultFormat;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.runtime.Clock;
import dev.attest.snapshot.SnapshotService;
import dev.attest.store.StateDirectory;
import dev.attest.store.io.FileSystem;
import dev.attest.store.io.LocalFileSystem;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.ApiException;

/** Runs the recovery actions on a Kafka cluster and the local file system. */
public final class KafkaRecoveryEnvironment implements RecoveryEnvironment {

    private static final int BROKER_SETTINGS_TIMEOUT_MS = 15_000;

    /** Kafka's default of {@code transaction.max.timeout.ms}. */
    private static final int DEFAULT_MAX_TRANSACTION_TIMEOUT_MS = 900_000;

    private final ConnectionOptions connection;
    private final AttestConfig config;
    private final BlockingScheduling scheduling = new BlockingScheduling();
    private final RandomGenerator random = new SecureRandom();
    private final FileSystem fileSystem = new LocalFileSystem();
    private final Map<String, Long> retentionsMs = new HashMap<>();

    public KafkaRecoveryEnvironment(ConnectionOptions connection) {
        this.connection = connection;
        config = connection.createConfig();
    }

    @Override
    public String getApplicationId() {
        return config.getApplicationId();
    }

    @Override
    public Log connect() {
        return KafkaLog.connect(config, getApplicationId());
    }

    @Override
    public ChangelogSource openChangelog() {
        return new ChangelogSource(
                connect(), getApplicationId(), this::getScheduling, new SnapshotService(config.getSnapshotSettings()));
    }

    @Override
    public Log connectForWriting(Topics topics) {
        Map<String, Object> settings = connection.readSettings();
        settings.put("producer." + ProducerConfig.TRANSACTION_TIMEOUT_CONFIG, fetchTransactionTimeoutMs());
        return KafkaLog.connectForWriting(AttestConfig.of(settings), topics);
    }

    /** Returns the longest timeout that all brokers accept, since one transaction can hold a task's whole state. */
    private int fetchTransactionTimeoutMs() {
        int assumedMs = (Integer) config.getProducerSettings()
                .getOrDefault(ProducerConfig.TRANSACTION_TIMEOUT_CONFIG, DEFAULT_MAX_TRANSACTION_TIMEOUT_MS);
        List<ConfigResource> brokers = callAdmin(
                        admin -> admin.describeCluster().nodes())
                .stream()
                .map(node -> new ConfigResource(ConfigResource.Type.BROKER, node.idString()))
                .toList();
        try {
            return callAdmin(admin -> admin.describeConfigs(
                                    brokers, new DescribeConfigsOptions().timeoutMs(BROKER_SETTINGS_TIMEOUT_MS))
                            .all())
                    .values()
                    .stream()
                    .map(broker -> broker.get("transaction.max.timeout.ms"))
                    .filter(Objects::nonNull)
                    .mapToInt(entry -> Integer.parseInt(entry.value()))
                    .min()
                    .orElse(assumedMs);
        } catch (ApiException e) {
            // The documented ACLs do not include the brokers' settings, and a broker can be unreachable.
            return assumedMs;
        }
    }

    @Override
    public BlockingScheduling getScheduling() {
        return scheduling;
    }

    /** The threads mostly wait for Kafka. */
    @Override
    public int getMaxThreadCount() {
        return Math.min(64, 4 * Runtime.getRuntime().availableProcessors());
    }

    @Override
    public RecoveryEnvironment forkEnvironment() {
        return new KafkaRecoveryEnvironment(connection);
    }

    @Override
    public Clock getClock() {
        return Clock.SYSTEM;
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public FileSystem getFileSystem() {
        return fileSystem;
    }

    @Override
    public StateDirectory lockDirectory(Path path) {
        return ScratchDirectory.lockDirectory(path);
    }

    @Override
    public void requireStoppedWorkers() {
        StatusSource.requireStopped(config);
    }

    @Override
    public List<String> listTransactionalIds() {
        try (Admin admin = Admin.create(connection.getClientProperties(KafkaScope.ADMIN))) {
            return ClusterAdmin.listAllTransactions(admin).stream()
                    .map(listing -> listing.transactionalId())
                    .toList();
        }
    }

    @Override
    public Map<TopicPartition, Long> readPublishedOffsets() {
        return callAdmin(admin ->
                        admin.listConsumerGroupOffsets(getApplicationId()).partitionsToOffsetAndMetadata())
                .entrySet()
                .stream()
                .filter(entry -> entry.getValue() != null)
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().offset()));
    }

    @Override
    public long fetchRetentionMs(String topic) {
        return retentionsMs.computeIfAbsent(topic, this::describeRetentionMs);
    }

    private long describeRetentionMs(String topic) {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        long retentionMs = callAdmin(
                        admin -> admin.describeConfigs(List.of(resource)).all())
                .values()
                .stream()
                .mapToLong(settings -> Long.parseLong(
                        settings.get(TopicConfig.RETENTION_MS_CONFIG).value()))
                .sum();
        return retentionMs < 0 ? Long.MAX_VALUE : retentionMs;
    }

    private <T> T callAdmin(Function<Admin, KafkaFuture<T>> call) {
        try (Admin admin = Admin.create(connection.getClientProperties(KafkaScope.ADMIN))) {
            return ClusterAdmin.getResult(call.apply(admin));
        }
    }

    @Override
    public void printLine(String line) {
        System.out.println(line);
    }

    @Override
    public ResultFormat getResultFormat() {
        return PaymentFormats.RESULTS;
    }

    @Override
    public void useScratchDirectory(Consumer<StateDirectory> action) {
        try (ScratchDirectory scratch = ScratchDirectory.create();
                StateDirectory directory = lockDirectory(scratch.path())) {
            action.accept(directory);
        }
    }
}
