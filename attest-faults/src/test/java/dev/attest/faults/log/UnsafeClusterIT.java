package dev.attest.faults.log;

import static dev.attest.faults.log.LogFixture.PARTITION_COUNT;
import static dev.attest.harness.cluster.ClusterAdmin.getResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.config.AttestConfig;
import dev.attest.config.ConfigurationException;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.FreePorts;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.log.Log;
import dev.attest.log.LogException;
import dev.attest.log.Topics;
import dev.attest.log.kafka.KafkaLog;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.FeatureUpdate;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What opening a log checks and creates. */
class UnsafeClusterIT {
    private static LocalCluster cluster;
    private static Admin admin;

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        cluster = LocalCluster.start(
                directory, 3, BrokerOptions.createForTests().withProperty("auto.create.topics.enable", "true"));
        admin = cluster.getAdmin();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({
        "-out, min.insync.replicas, 1",
        "-out, unclean.leader.election.enable, true",
        "-out, message.timestamp.before.max.ms, 86400000",
        "-out, message.timestamp.after.max.ms, 1000",
        "-changelog, min.insync.replicas, 1",
        "-changelog, cleanup.policy, compact",
        "-changelog, retention.ms, 604800000",
        "-changelog, retention.bytes, 1000000000",
        "-control, cleanup.policy, delete",
        "-control, delete.retention.ms, 1000",
        "__transaction_state, min.insync.replicas, 1"
    })
    void unsafeTopicSettingIsReportedWhileRunningAndRefusedAtStart(String suffix, String key, String value) {
        try (KafkaFixture fixture = KafkaFixture.createWithTopics(cluster)) {
            Log log = fixture.openLog();
            String topic = suffix.startsWith("-") ? fixture.topics.applicationId() + suffix : suffix;
            ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
            MetadataBarrier.waitForBrokers(admin);
            String original = getResult(admin.describeConfigs(List.of(resource)).all())
                    .get(resource)
                    .get(key)
                    .value();
            setTopicSetting(resource, key, value);
            try {
                assertRefused(fixture, log, "Topic " + topic + " has " + key + "=" + value);
            } finally {
                setTopicSetting(resource, key, original);
            }
            assertThat(fixture.waitFor(log.findUnsafeSettings())).isEmpty();
        }
    }

    @Test
    void transactionVersionOneIsRefused(@TempDir Path directory) {
        try (LocalCluster single = LocalCluster.start(directory, 1, BrokerOptions.createForTests());
                KafkaFixture fixture = KafkaFixture.createWithTopics(single)) {
            Log log = fixture.openLog();
            getResult(single.getAdmin()
                    .updateFeatures(Map.of(
                            "transaction.version",
                            new FeatureUpdate((short) 1, FeatureUpdate.UpgradeType.SAFE_DOWNGRADE)))
                    .all());
            fixture.waitUntil(() -> !fixture.waitFor(log.findUnsafeSettings()).isEmpty());
            assertRefused(fixture, log, "transaction.version is 1");
        }
    }

    @Test
    void metadataVersionThatAdmitsAnOlderBrokerIsRefused(@TempDir Path directory) {
        try (LocalCluster single = LocalCluster.start(directory, 1, BrokerOptions.createForTests());
                KafkaFixture fixture = KafkaFixture.createWithTopics(single)) {
            Log log = fixture.openLog();
            FeatureUpdate levelOfKafka41 = new FeatureUpdate((short) 27, FeatureUpdate.UpgradeType.SAFE_DOWNGRADE);
            getResult(single.getAdmin()
                    .updateFeatures(Map.of("metadata.version", levelOfKafka41))
                    .all());
            fixture.waitUntil(() -> !fixture.waitFor(log.findUnsafeSettings()).isEmpty());
            assertRefused(fixture, log, "metadata.version is at level 27");
        }
    }

    @Test
    void missingOrUnreplicatedTopicIsNamedAndNothingIsCreated() {
        try (KafkaFixture fixture = new KafkaFixture(cluster.getBootstrapServers())) {
            String input = fixture.getInput(0).topic();
            String output = fixture.getOutput(0).topic();
            assertOpenFails(fixture::openLog, "Input topic " + input + " does not exist");
            cluster.createTopic(input, 1);
            assertOpenFails(fixture::openLog, "Output topic " + output + " does not exist");
            getResult(admin.createTopics(List.of(new NewTopic(output, 1, (short) 1)))
                    .all());
            MetadataBarrier.waitForBrokers(admin);
            assertOpenFails(fixture::openLog, output + " has replication.factor=1");
            MetadataBarrier.waitForBrokers(admin);
            assertThat(getResult(admin.listTopics().names()))
                    .filteredOn(name -> name.startsWith(fixture.topics.applicationId() + "-"))
                    .containsOnly(input, output);
        }
    }

    @Test
    void inputsWithDifferentPartitionCountsAreRefused() {
        cluster.createTopic("left", 2);
        cluster.createTopic("right", 3);
        AttestConfig config =
                AttestConfig.of(Map.of("bootstrap.servers", cluster.getBootstrapServers(), "application.id", "join"));
        assertOpenFails(
                () -> KafkaLog.open(config, new Topics("join", List.of("left", "right"), List.of(), List.of())),
                "[left=2, right=3]");
    }

    @Test
    void unreachableClusterIsNamed() {
        String address = "127.0.0.1:" + FreePorts.choosePort();
        try (KafkaFixture fixture = new KafkaFixture(address)) {
            fixture.settings.put("admin.default.api.timeout.ms", 2_000);
            assertThatThrownBy(fixture::openLog)
                    .isInstanceOf(LogException.class)
                    .hasMessageContaining(address);
        }
    }

    @Test
    void concurrentStartsCreateOneChangelogWithTheReplicasOfTheOutput() {
        ExecutorService executor = Executors.newCachedThreadPool();
        try (KafkaFixture fixture = KafkaFixture.createWithTopics(cluster)) {
            List<CompletableFuture<Log>> logs = IntStream.range(0, 20)
                    .mapToObj(unused -> CompletableFuture.supplyAsync(fixture::openLog, executor))
                    .toList();
            assertThat(logs.stream()
                            .map(fixture::waitFor)
                            .map(log -> fixture.waitFor(log.describeTopics(fixture.topics.listAll())))
                            .distinct())
                    .hasSize(1);
            MetadataBarrier.waitForBrokers(admin);
            assertThat(listReplicas(fixture.topics.getChangelog()))
                    .hasSize(PARTITION_COUNT)
                    .isEqualTo(listReplicas(fixture.getOutput(0).topic()));
        } finally {
            executor.shutdownNow();
        }
    }

    private static List<List<Node>> listReplicas(String topic) {
        return getResult(admin.describeTopics(List.of(topic)).allTopicNames()).get(topic).partitions().stream()
                .map(TopicPartitionInfo::replicas)
                .toList();
    }

    /** Returns once every broker reports the value. */
    private static void setTopicSetting(ConfigResource topic, String key, String value) {
        getResult(admin.incrementalAlterConfigs(Map.of(
                        topic, List.of(new AlterConfigOp(new ConfigEntry(key, value), AlterConfigOp.OpType.SET))))
                .all());
        MetadataBarrier.waitForBrokers(admin);
    }

    private static void assertRefused(KafkaFixture fixture, Log runningLog, String expectedMessage) {
        assertThat(fixture.waitFor(runningLog.findUnsafeSettings()))
                .singleElement()
                .asString()
                .contains(expectedMessage);
        assertOpenFails(fixture::openLog, expectedMessage);
    }

    private static void assertOpenFails(Supplier<Log> open, String expectedMessage) {
        assertThatThrownBy(() -> open.get().close())
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining(expectedMessage);
    }
}
