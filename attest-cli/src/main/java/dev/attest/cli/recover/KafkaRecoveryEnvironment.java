package dev.attest.cli.recover;

import dev.attest.cli.ConnectionOptions;
import dev.attest.cli.status.StatusSource;
import dev.attest.config.AttestConfig;
import dev.attest.config.KafkaScope;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.log.Log;
import dev.attest.log.Topics;
import dev.attest.log.kafka.KafkaLog;
import dev.attest.payments.ImportContent;
import dev.attest.payments.PaymentResults;
import dev.attest.payments.Payments;
import dev.attest.recovery.ImportFormat;
import dev.attest.recovery.RecoveryEnvironment;
import dev.attest.recovery.ResultFormat;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.runtime.Clock;
import dev.attest.store.StateDirectories;
import dev.attest.store.StateDirectory;
import dev.attest.store.StoreOptions;
import dev.attest.store.io.FileSystem;
import dev.attest.store.io.LocalFileSystem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;

/** Runs the recovery actions on a Kafka cluster and the local file system. */
final class KafkaRecoveryEnvironment implements RecoveryEnvironment {
    private static final long MEMORY_BUDGET_BYTES = 256 << 20;

    private final ConnectionOptions connection;
    private final AttestConfig config;
    private final BlockingScheduling scheduling = new BlockingScheduling();
    private final RandomGenerator random = new SecureRandom();
    private final FileSystem fileSystem = new LocalFileSystem();

    KafkaRecoveryEnvironment(ConnectionOptions connection) {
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
    public Log connectForWriting(Topics topics) {
        return KafkaLog.connectForWriting(config, topics);
    }

    @Override
    public BlockingScheduling getScheduling() {
        return scheduling;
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

    /** Background jobs run on daemon threads. */
    @Override
    public StateDirectory lockDirectory(Path path) {
        return StateDirectories.open(
                fileSystem, path, StoreOptions.forMemoryBudget(MEMORY_BUDGET_BYTES), ForkJoinPool.commonPool(), random);
    }

    @Override
    public void requireStoppedWorkers() {
        StatusSource.requireStopped(config);
    }

    @Override
    public List<String> listTransactionalIds() {
        return callAdmin(admin -> admin.listTransactions().all()).stream()
                .map(listing -> listing.transactionalId())
                .toList();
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
        return new ResultFormat(
                PaymentResults.STORE_NAMES,
                Payments.IMPORTS,
                new ImportFormat(
                        ImportContent::hasHandover,
                        ImportContent::hasFinalHandover,
                        ImportContent::hasRows,
                        ImportContent::hasTotals,
                        ImportContent::visitIds,
                        ImportContent::readLastOpening),
                PaymentResults.RESULT_PATTERN,
                PaymentResults::parsePaymentId,
                PaymentResults::extractDecision,
                PaymentResults::extractTotal);
    }

    @Override
    public void useScratchDirectory(Consumer<StateDirectory> action) {
        try {
            Path path = Files.createTempDirectory("attest-recover-");
            try (StateDirectory directory = lockDirectory(path)) {
                action.accept(directory);
            } finally {
                Utils.delete(path.toFile());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
