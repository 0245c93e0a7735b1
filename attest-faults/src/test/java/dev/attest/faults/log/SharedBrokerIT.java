package dev.attest.faults.log;

import static dev.attest.faults.log.LogFixture.createRecord;
import static dev.attest.harness.cluster.ClusterAdmin.getResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.faults.process.PaymentsJob;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.Workload;
import dev.attest.log.Log;
import dev.attest.log.TransactionWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Other tenants and quotas on a broker whose markers the sessions confirm. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SharedBrokerIT {
    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        cluster = LocalCluster.start(directory, 1, KafkaFixture.createLatestBrokerOptions());
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @AfterEach
    void removeQuota() {
        setProducerByteRate(null);
    }

    @Test
    void foreignOpenTransactionOnAnOutputBlocksNoCommit() {
        try (KafkaFixture fixture = KafkaFixture.createWithTopics(cluster)) {
            Log log = fixture.openLog();
            TransactionWriter writer = fixture.waitFor(log.openWriter(UUID.randomUUID()));
            KafkaProducer<byte[], byte[]> foreign = fixture.createProducer("foreign");
            foreign.beginTransaction();
            var unused = foreign.send(createRecord(fixture.getOutput(0), "foreign"));
            foreign.flush();
            List.of("1", "2", "3").forEach(value -> fixture.waitFor(fixture.commit(writer, value)));
            assertThat(getResult(cluster.getAdmin()
                                    .describeTransactions(List.of("foreign"))
                                    .description("foreign"))
                            .state())
                    .as("the foreign transaction has not timed out")
                    .isEqualTo(TransactionState.ONGOING);
            foreign.commitTransaction();
            assertThat(fixture.readThroughBarrier(log, fixture.getOutput(0))).containsExactly("foreign", "1", "2", "3");
        }
    }

    /** A full write buffer takes longer than the transaction timeout at this rate. */
    @Test
    void transactionsShrinkUntilTheyCommitUnderAQuota(@TempDir Path directory) {
        try (PaymentsJob job = new PaymentsJob(cluster, directory, "quota", 16, Duration.ofDays(7), Workload.DEFAULT)) {
            job.setProperty("producer.transaction.timeout.ms", 5_000);
            job.sendEvents(120_000);
            setProducerByteRate(200_000.0);
            ChildProcess worker = job.startWorker();
            job.checkResults();
            assertThat(worker.readLog().lines().filter(line -> line.contains("its tasks are verified again")))
                    .hasSizeLessThanOrEqualTo(2)
                    .allMatch(line -> line.contains("throttled by a Kafka quota"));
        }
    }

    @Test
    void workerNamesAQuotaAsTheCauseOfAStall(@TempDir Path directory) throws InterruptedException {
        try (PaymentsJob job =
                new PaymentsJob(cluster, directory, "throttled", 4, Duration.ofDays(7), Workload.DEFAULT)) {
            job.sendEvents(120_000);
            // Once any quota has existed, the broker charges the input to the same user, for 11 windows of 1 s.
            Thread.sleep(13_000);
            setProducerByteRate(20_000.0);
            ChildProcess worker = job.startWorker();
            TopicPartition output = new TopicPartition(job.getOutputTopic(), 0);
            await().atMost(Duration.ofMinutes(1)).until(() -> hasRecords(job.getOutputTopic(), 4));
            exceedQuota(output);
            await().atMost(Duration.ofMinutes(1))
                    .untilAsserted(
                            () -> assertThat(worker.readLog()).containsPattern("has not advanced for .*THROTTLED"));
            setProducerByteRate(null);
        }
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void exhaustedQuotaIsNamedByTheStatusAndByAStartingWorker(@TempDir Path directory) {
        try (PaymentsJob job =
                new PaymentsJob(cluster, directory, "exhausted", 2, Duration.ofDays(7), Workload.DEFAULT)) {
            job.startWorker();
            job.waitForRunningTasks(status -> true);
            setProducerByteRate(10_000.0);
            TopicPartition output = new TopicPartition(job.getOutputTopic(), 0);
            exceedQuota(output);
            await().atMost(Duration.ofMinutes(1))
                    .untilAsserted(() -> assertThat(job.runCommand("status").output())
                            .contains("THROTTLED", "holds back heartbeats"));
            ChildProcess starting = job.startWorker();
            await().atMost(Duration.ofMinutes(1))
                    .pollInterval(Duration.ofSeconds(2))
                    .untilAsserted(() -> {
                        exceedQuota(output);
                        assertThat(starting.readLog()).contains("THROTTLED");
                    });
        }
    }

    private static boolean hasRecords(String topic, int partitionCount) {
        Map<TopicPartition, OffsetSpec> lookups = IntStream.range(0, partitionCount)
                .boxed()
                .collect(Collectors.toMap(index -> new TopicPartition(topic, index), index -> OffsetSpec.latest()));
        return getResult(cluster.getAdmin().listOffsets(lookups).all()).values().stream()
                .anyMatch(end -> end.offset() > 0);
    }

    /** Uses 20 s of the user's quota. A worker that is alone can shrink its transactions until no task stalls. */
    private static void exceedQuota(TopicPartition partition) {
        Map<String, Object> settings = Map.of("bootstrap.servers", cluster.getBootstrapServers());
        try (var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
            assertThat(producer.send(
                            new ProducerRecord<>(partition.topic(), partition.partition(), null, new byte[400_000])))
                    .succeedsWithin(Duration.ofMinutes(1));
        }
    }

    private static void setProducerByteRate(Double bytesPerSecond) {
        ClientQuotaEntity defaultUser = new ClientQuotaEntity(Collections.singletonMap("user", null));
        var limit = new ClientQuotaAlteration.Op("producer_byte_rate", bytesPerSecond);
        getResult(cluster.getAdmin()
                .alterClientQuotas(List.of(new ClientQuotaAlteration(defaultUser, List.of(limit))))
                .all());
        MetadataBarrier.waitForBrokers(cluster.getAdmin());
    }
}
