package dev.attest.faults.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.attest.api.Partitioner;
import dev.attest.cli.status.StatusSource;
import dev.attest.cli.status.TaskRow;
import dev.attest.config.AttestConfig;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.Installation;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.Workload;
import dev.attest.log.kafka.KafkaLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntBiFunction;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No payment is counted twice because of a worker's clock, a producer's partitioner, or added partitions. */
class ClockAndPartitioningIT {
    private static final Path FAKETIME = Path.of("/usr/bin/faketime");
    private static final int MERCHANT_COUNT = 400;
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    @TempDir
    static Path directory;

    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = LocalCluster.start(directory, 1, BrokerOptions.createForTests());
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({"slow,-2h", "fast,+8d"})
    void wrongClockOfTheFirstOwnerExpiresNoId(String name, String offset) throws IOException {
        assumeTrue(Files.isExecutable(FAKETIME), "needs the faketime package");
        Path launcher = Files.writeString(
                directory.resolve(name + "-launcher"), """
                #!/bin/sh
                LD_PRELOAD=$(%s -m -f +0 printenv LD_PRELOAD)
                export LD_PRELOAD FAKETIME=%s FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0
                exec '%s' "$@"
                """.formatted(FAKETIME, offset, Installation.getLauncher()));
        assertThat(launcher.toFile().setExecutable(true)).isTrue();
        try (PaymentsJob job = createJob(name, 1)) {
            Stream.of(job.getInputTopic(), job.getOutputTopic()).forEach(ClockAndPartitioningIT::allowAnyTimestamp);
            ChildProcess first = job.startWorker(launcher);
            sendPayments(job, "a", merchant -> 0, Duration.ZERO);
            sendPayments(job, "future", merchant -> 0, Duration.ofDays(8));
            job.checkResults();
            first.kill();
            job.startWorker();
            sendPayments(job, "a", merchant -> 0, Duration.ZERO);
            assertThat(job.checkResults().duplicateCount()).isEqualTo(MERCHANT_COUNT);
        }
    }

    @Test
    void paymentWithoutTimestampIsRememberedAndItsResultHasNone() {
        try (PaymentsJob job = createJob("untimed", 1);
                KafkaLog log = KafkaLog.connect(
                        AttestConfig.of(Map.of(
                                "bootstrap.servers",
                                cluster.getBootstrapServers(),
                                "application.id",
                                "producer",
                                "state.dir",
                                directory.toString())),
                        "producer")) {
            job.startWorker();
            job.waitForRunningTasks(status -> true);
            log.appendRecord(new TopicPartition(job.getInputTopic(), 0), -1, "m0".getBytes(UTF_8), formatPayment("a"))
                    .join();
            sendPayments(job, "a", merchant -> 0, Duration.ZERO);
            assertThat(job.checkResults().duplicateCount()).isEqualTo(1);
            assertThat(readResults(job).get(0).timestamp()).isEqualTo(-1);
        }
    }

    @Test
    void retriesByAnotherPartitionerHaltAndAreRejectedOnceTheFirstIsNamed() {
        try (PaymentsJob job = createJob("mixed", 4)) {
            ChildProcess first = job.startWorker();
            sendPayments(job, "a", merchant -> Partitioner.MURMUR2.selectPartition(merchant, 4), Duration.ZERO);
            sendPayments(job, "a", merchant -> Partitioner.CRC32.selectPartition(merchant, 4), Duration.ZERO);
            waitForHalts(job, "misrouted");
            assertThat(countAccepted(job)).isEqualTo(MERCHANT_COUNT);
            first.stop();
            job.startWorker("--partitioner", "murmur2");
            job.runCommand(
                            "check",
                            "--input=" + job.getInputTopic(),
                            "--output=" + job.getOutputTopic(),
                            "--partitioner=murmur2")
                    .requireExitCode(0);
            assertThat(countAccepted(job)).isEqualTo(MERCHANT_COUNT);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"learned", "murmur2", "any"})
    void addedInputPartitionsGiveNoWrongResult(String partitioner) {
        ToIntBiFunction<byte[], Integer> producerPartitioner = partitioner.equals("any")
                ? (merchant, count) -> Math.floorMod(Arrays.hashCode(merchant), count)
                : Partitioner.MURMUR2::selectPartition;
        try (PaymentsJob job = createJob("grown-" + partitioner, 4)) {
            job.setCheckedPartitioner(partitioner);
            job.startWorker(
                    partitioner.equals("learned") ? new String[0] : new String[] {"--partitioner=" + partitioner});
            sendPayments(job, "a", merchant -> producerPartitioner.applyAsInt(merchant, 4), Duration.ZERO);
            job.checkResults();
            job.waitForRunningTasks(
                    status -> status.countTasksWithoutPartitioner() == (partitioner.equals("any") ? 4 : 0));
            growTopic(job.getInputTopic(), 6);
            sendPayments(job, "a", merchant -> producerPartitioner.applyAsInt(merchant, 6), Duration.ZERO);
            waitForHalts(job, "6 partitions");
            assertThat(countAccepted(job)).isEqualTo(MERCHANT_COUNT);
            assertThat(readResults(job)).noneMatch(result -> new String(result.value(), UTF_8).contains("rejected"));
        }
    }

    @Test
    void paymentsOfAnUnevenCountAreRejectedAfterGrowthToAMultiple() {
        try (PaymentsJob job = createJob("uneven", 4)) {
            job.startWorker("--partitioner=murmur2");
            sendPayments(job, "a", merchant -> Partitioner.MURMUR2.selectPartition(merchant, 4), Duration.ZERO);
            job.checkResults();
            growTopic(job.getInputTopic(), 6);
            sendPayments(job, "b", merchant -> Partitioner.MURMUR2.selectPartition(merchant, 6), Duration.ZERO);
            waitForHalts(job, "Increase its partition count to 8");

            growTopic(job.getInputTopic(), 8);
            sendPayments(job, "b", merchant -> Partitioner.MURMUR2.selectPartition(merchant, 8), Duration.ZERO);

            job.runCommand(
                            "check",
                            "--input=" + job.getInputTopic(),
                            "--output=" + job.getOutputTopic(),
                            "--partitioner=murmur2")
                    .requireExitCode(0);
            assertThat(countAccepted(job)).isEqualTo(2 * MERCHANT_COUNT);
            assertThat(readResults(job)).anyMatch(result -> new String(result.value(), UTF_8).contains("misrouted"));
        }
    }

    @Test
    void lagIncludesAddedInputPartitions() {
        try (PaymentsJob job = createJob("grown-lag", 4);
                StatusSource source = new StatusSource(cluster.getBootstrapServers(), job.getApplicationId())) {
            job.startWorker();
            job.waitForRunningTasks(status -> true);
            growTopic(job.getInputTopic(), 6);
            waitForHalts(job, "6 partitions");
            sendPayments(job, "a", merchant -> 5, Duration.ZERO);

            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(source.readStatus().tasks())
                            .map(TaskRow::inputLag)
                            .containsExactly(0L, (long) MERCHANT_COUNT, 0L, 0L));
        }
    }

    @Test
    void addedOutputPartitionsMoveNoResult() {
        try (PaymentsJob job = createJob("output", 4)) {
            ChildProcess worker = job.startWorker();
            job.sendEvents(2_000);
            job.checkResults();
            growTopic(job.getOutputTopic(), 6);
            worker.restart();
            job.restartChecker();
            job.resendAndCheck();
            job.requireNoWipe();
        }
    }

    private static PaymentsJob createJob(String name, int partitionCount) {
        return new PaymentsJob(cluster, directory, name, partitionCount, Duration.ofDays(7), Workload.DEFAULT);
    }

    private static void allowAnyTimestamp(String topic) {
        var limit = new ConfigEntry("message.timestamp.after.max.ms", Long.toString(Long.MAX_VALUE));
        ClusterAdmin.getResult(cluster.getAdmin()
                .incrementalAlterConfigs(Map.of(
                        new ConfigResource(ConfigResource.Type.TOPIC, topic),
                        List.of(new AlterConfigOp(limit, AlterConfigOp.OpType.SET))))
                .all());
    }

    private static void growTopic(String topic, int partitionCount) {
        ClusterAdmin.getResult(cluster.getAdmin()
                .createPartitions(Map.of(topic, NewPartitions.increaseTo(partitionCount)))
                .all());
    }

    private static void waitForHalts(PaymentsJob job, String reason) {
        try (StatusSource source = new StatusSource(cluster.getBootstrapServers(), job.getApplicationId())) {
            source.waitForStatus(
                    "halts for " + reason,
                    status -> status.tasks().stream()
                            .allMatch(task -> task.phase().equals("HALTED")
                                    && String.valueOf(task.verdict()).contains(reason)));
        }
    }

    private static byte[] formatPayment(String paymentId) {
        return ("{\"payment_id\":\"" + paymentId + "\",\"amount_minor\":1,\"currency\":\"EUR\"}").getBytes(UTF_8);
    }

    private static void sendPayments(
            PaymentsJob job, String paymentId, ToIntFunction<byte[]> partitioner, Duration lead) {
        try (var producer = new KafkaProducer<>(
                Map.<String, Object>of(
                        "bootstrap.servers", cluster.getBootstrapServers(), "max.in.flight.requests.per.connection", 1),
                new ByteArraySerializer(),
                new ByteArraySerializer())) {
            var sends = IntStream.range(0, MERCHANT_COUNT)
                    .mapToObj(index -> ("m" + index).getBytes(UTF_8))
                    .map(merchant -> producer.send(new ProducerRecord<>(
                            job.getInputTopic(),
                            partitioner.applyAsInt(merchant),
                            System.currentTimeMillis() + lead.toMillis(),
                            merchant,
                            formatPayment(paymentId))))
                    .toList();
            sends.forEach(send -> assertThat(send).succeedsWithin(TIMEOUT));
        }
    }

    private static long countAccepted(PaymentsJob job) {
        return readResults(job).stream()
                .filter(result -> new String(result.value(), UTF_8).contains("\"accepted\""))
                .count();
    }

    private static List<ConsumerRecord<byte[], byte[]>> readResults(PaymentsJob job) {
        List<ConsumerRecord<byte[], byte[]>> results = new ArrayList<>();
        Map<TopicPartition, OffsetSpec> partitions = IntStream.range(0, job.getPartitionCount())
                .boxed()
                .collect(Collectors.toMap(
                        index -> new TopicPartition(job.getOutputTopic(), index), index -> OffsetSpec.latest()));
        var ends = ClusterAdmin.getResult(
                cluster.getAdmin().listOffsets(partitions).all());
        try (var consumer = new KafkaConsumer<>(
                Map.<String, Object>of(
                        "bootstrap.servers",
                        cluster.getBootstrapServers(),
                        "isolation.level",
                        "read_committed",
                        "auto.offset.reset",
                        "earliest"),
                new ByteArrayDeserializer(),
                new ByteArrayDeserializer())) {
            consumer.assign(partitions.keySet());
            await().atMost(TIMEOUT).pollInSameThread().until(() -> {
                consumer.poll(Duration.ofMillis(100)).forEach(results::add);
                return ends.entrySet().stream()
                        .allMatch(end -> consumer.position(end.getKey())
                                >= end.getValue().offset());
            });
        }
        return results;
    }
}
