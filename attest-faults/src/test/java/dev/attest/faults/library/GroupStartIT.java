package dev.attest.faults.library;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.attest.faults.process.PaymentsJob;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs {@code attest payments --start-from-group} against an old system that is hard to stop. */
class GroupStartIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    @TempDir
    static Path directory;

    @AutoClose
    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = LocalCluster.start(
                directory.resolve("cluster"),
                1,
                BrokerOptions.createForTests().withProperty("group.max.session.timeout.ms", "600000"));
    }

    @ParameterizedTest
    @CsvSource({"classic,true", "consumer,false"})
    void waitsForMembersAndPendingOffsetsAndThenFencesTheGroup(String protocol, boolean commitsPendingOffsets) {
        String groupId = protocol + "-old";
        Map<String, Object> producerSettings = Map.of(
                "bootstrap.servers",
                cluster.getBootstrapServers(),
                "transactional.id",
                groupId,
                "transaction.timeout.ms",
                600_000);
        try (PaymentsJob job = new PaymentsJob(cluster, directory, protocol, 2, Duration.ofDays(7), Workload.DEFAULT);
                var producer = new KafkaProducer<>(producerSettings, new StringSerializer(), new StringSerializer())) {
            job.sendEvents(2_000);
            assertThat(job.runCommand(
                                    "payments",
                                    "--input=" + job.getInputTopic(),
                                    "--state-directory=" + directory.resolve("unused"),
                                    "--start-from-group=misspelt")
                            .requireExitCode(2))
                    .contains("misspelt has no committed offset");
            TopicPartition input = new TopicPartition(job.getInputTopic(), 0);
            ConsumerGroupMetadata member;
            try (var old = createConsumer(cluster, groupId, protocol)) {
                joinGroup(old, job);
                member = old.groupMetadata();
                old.commitSync(Map.of(input, new OffsetAndMetadata(10)));
                ChildProcess worker = job.startWorker("--start-from-group", groupId);
                job.startWorker("--start-from-group", groupId);
                await().atMost(TIMEOUT)
                        .untilAsserted(() -> assertThat(
                                        job.runCommand("status", "--json").output())
                                .contains("HANDOVER"));
                worker.restart();
                old.commitSync(Map.of(input, new OffsetAndMetadata(20)));
                producer.initTransactions();
                producer.beginTransaction();
                producer.sendOffsetsToTransaction(Map.of(input, new OffsetAndMetadata(30)), member);
            }
            await().atMost(TIMEOUT)
                    .during(Duration.ofSeconds(2))
                    .until(() -> ClusterAdmin.getResult(cluster.getAdmin()
                                    .describeConsumerGroups(List.of(groupId))
                                    .describedGroups()
                                    .get(groupId))
                            .partitionAssignor()
                            .equals("attest-fence"));
            assertThatCode(commitsPendingOffsets ? producer::commitTransaction : producer::abortTransaction)
                    .doesNotThrowAnyException();

            int startOffset = commitsPendingOffsets ? 30 : 20;
            var results = ExportIT.readResults(cluster, job, 2_000 - startOffset);
            assertThat(results).hasSize(2_000 - startOffset);
            assertThat(results.stream()
                            .filter(result -> result.partition() == 0)
                            .findFirst()
                            .orElseThrow()
                            .value())
                    .endsWith("\"offset\":" + startOffset + "}");
            assertThat(results.stream()
                            .filter(result -> result.partition() == 1)
                            .findFirst()
                            .orElseThrow()
                            .value())
                    .endsWith("\"offset\":0}");

            producer.beginTransaction();
            assertThatThrownBy(
                            () -> producer.sendOffsetsToTransaction(Map.of(input, new OffsetAndMetadata(40)), member))
                    .isInstanceOf(ProducerFencedException.class);
            Map<String, Object> unfencedSettings = new HashMap<>(producerSettings);
            unfencedSettings.put("transactional.id", groupId + "-unfenced");
            try (var unfenced = new KafkaProducer<>(unfencedSettings, new StringSerializer(), new StringSerializer())) {
                unfenced.initTransactions();
                unfenced.beginTransaction();
                assertThatThrownBy(() ->
                                unfenced.sendOffsetsToTransaction(Map.of(input, new OffsetAndMetadata(40)), member))
                        .isInstanceOf(CommitFailedException.class);
            }
            try (var restarted = createConsumer(cluster, groupId, protocol)) {
                assertThatThrownBy(() -> joinGroup(restarted, job)).isInstanceOf(KafkaException.class);
            }
            job.runCommand("cutover", "--release-group", "--start-from-group=" + groupId)
                    .requireExitCode(0);
            try (var released = createConsumer(cluster, groupId, protocol)) {
                joinGroup(released, job);
                assertThat(released.committed(Set.of(input)).get(input).offset())
                        .isEqualTo(startOffset);
            }
        }
    }

    static KafkaConsumer<String, String> createConsumer(LocalCluster source, String groupId, String protocol) {
        return new KafkaConsumer<>(
                Map.<String, Object>of(
                        "bootstrap.servers",
                        source.getBootstrapServers(),
                        "group.id",
                        groupId,
                        "group.protocol",
                        protocol,
                        "enable.auto.commit",
                        false),
                new StringDeserializer(),
                new StringDeserializer());
    }

    static void joinGroup(KafkaConsumer<String, String> consumer, PaymentsJob job) {
        consumer.subscribe(List.of(job.getInputTopic()));
        await().atMost(TIMEOUT).pollInSameThread().until(() -> {
            consumer.poll(Duration.ofMillis(50));
            return !consumer.assignment().isEmpty();
        });
    }
}
