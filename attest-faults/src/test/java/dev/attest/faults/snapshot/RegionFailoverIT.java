package dev.attest.faults.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.faults.process.CommandResult;
import dev.attest.faults.simulation.PaymentLedger;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.Installation;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.testkit.simulation.Scheduler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Follows {@code docs/regions.md} to a second Kafka cluster and back, with MirrorMaker 2. */
class RegionFailoverIT {
    private static final String INPUT = "payments";
    private static final String OUTPUT = "merchant-totals";
    private static final int TASK_COUNT = 2;
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private final List<LocalCluster> clusters = new ArrayList<>();
    private final PaymentLedger ledger = new PaymentLedger(
            new Scheduler(1), System::currentTimeMillis, Duration.ofDays(7).toSeconds());

    @AfterEach
    void stopClusters() {
        clusters.forEach(LocalCluster::close);
    }

    @Test
    void everyMirroredPaymentHasOneResultAfterAFailoverAndAFailback() throws IOException {
        Files.createDirectory(directory.resolve("snapshots"));
        LocalCluster first = startCluster("first");
        LocalCluster second = startCluster("second");
        ChildProcess firstWorker = startWorker(first, "first-worker");
        ChildProcess secondWorker = failOver(first, firstWorker, second, "second");

        firstWorker.start();
        await().atMost(TIMEOUT).until(() -> firstWorker.readLog().contains("has failed over to the Kafka cluster"));
        firstWorker.stop();
        runAttest(first, "reset", "--execute").requireExitCode(0);
        Utils.delete(directory.resolve("first-worker").toFile());
        ClusterAdmin.getResult(
                first.getAdmin().deleteTopics(List.of(INPUT, OUTPUT)).all());
        await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(() -> first.createTopic(INPUT, TASK_COUNT));
        await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(() -> first.createTopic(OUTPUT, TASK_COUNT));

        failOver(second, secondWorker, first, "first");
    }

    private LocalCluster startCluster(String name) {
        LocalCluster cluster = LocalCluster.start(directory.resolve(name), 1, BrokerOptions.createForTests());
        clusters.add(cluster);
        cluster.createTopic(INPUT, TASK_COUNT);
        cluster.createTopic(OUTPUT, TASK_COUNT);
        return cluster;
    }

    /** The producers switch while the mirror runs, and the source has results that it never copies. Returns the new worker. */
    private ChildProcess failOver(LocalCluster source, ChildProcess sourceWorker, LocalCluster target, String name)
            throws IOException {
        ChildProcess mirror = MirrorMaker.startMirror("to-" + name, source, target, directory);
        ChildProcess worker = startWorker(target, name + "-waiting-worker", "--await-cutover");
        sendPayments(source, 3_000);
        waitForResults(source, 3_000);
        runAttest(source, "snapshot", "create").requireExitCode(0);
        sendPayments(source, 1_000);
        waitUntilMirrored(source, target);
        await().atMost(TIMEOUT).until(() -> worker.readLog().contains("prefetched and verified"));

        sendPayments(target, 100);
        sendPayments(source, 500);
        waitUntilMirrored(source, target);
        mirror.stop();
        sendPayments(source, 100);
        sourceWorker.kill();
        sendPayments(target, 100);
        List<List<Integer>> mirroredNumbers = IntStream.range(0, TASK_COUNT)
                .mapToObj(task -> PaymentLedger.listNumbers(readRecords(target, OUTPUT, task)))
                .toList();

        String from = "--from=" + directory.resolve("snapshots").toUri();
        assertThat(runAttest(target, "restore", from, "--source-stopped").requireExitCode(0))
                .containsPattern("a replay of [1-9]\\d* records, and [1-9]\\d* further")
                .contains("Every task is running");
        sendPayments(target, 1_000);
        for (int task = 0; task < TASK_COUNT; task++) {
            int partition = task;
            List<Integer> expected =
                    PaymentLedger.listExpectedNumbers(mirroredNumbers.get(task), readRecords(target, INPUT, task));
            await().atMost(TIMEOUT)
                    .until(() -> readRecords(target, OUTPUT, partition).size() >= expected.size());
            assertThat(PaymentLedger.listNumbers(readRecords(target, OUTPUT, task)))
                    .isEqualTo(expected);
            ledger.checkResults(readRecords(target, OUTPUT, task));
        }
        return worker;
    }

    private void waitForResults(LocalCluster cluster, int count) {
        await().atMost(TIMEOUT).until(() -> listNumbers(cluster, OUTPUT).size() >= count);
    }

    private void waitUntilMirrored(LocalCluster source, LocalCluster target) {
        List<Integer> numbers = listNumbers(source, INPUT);
        await().atMost(TIMEOUT)
                .until(() -> Stream.of(INPUT, OUTPUT)
                        .allMatch(
                                topic -> Set.copyOf(listNumbers(target, topic)).containsAll(numbers)));
    }

    private ChildProcess startWorker(LocalCluster cluster, String name, String... options) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Installation.getLauncher().toString(),
                "payments",
                "--bootstrap-server=" + cluster.getBootstrapServers(),
                "--state-directory=" + directory.resolve(name),
                "--snapshot-store=" + directory.resolve("snapshots").toUri(),
                "--config="
                        + Files.writeString(directory.resolve("worker.properties"), "snapshot.directory.shared=true")));
        command.addAll(List.of(options));
        return cluster.startProcess(name, command, Map.of("JAVA_OPTS", "-XX:TieredStopAtLevel=1"));
    }

    private static CommandResult runAttest(LocalCluster cluster, String... arguments) {
        return CommandResult.runAttest(
                Stream.concat(Stream.of(arguments), Stream.of("--bootstrap-server=" + cluster.getBootstrapServers()))
                        .toArray(String[]::new));
    }

    /** The transaction's markers give the mirror other offsets. */
    private void sendPayments(LocalCluster cluster, int count) {
        Map<String, Object> settings =
                Map.of("bootstrap.servers", cluster.getBootstrapServers(), "transactional.id", "sender");
        try (var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
            producer.initTransactions();
            producer.beginTransaction();
            var unused = producer.send(ledger.createPayment());
            producer.flush();
            producer.abortTransaction();
            producer.beginTransaction();
            for (int index = 0; index < count; index++) {
                unused = producer.send(ledger.createPayment());
            }
            producer.commitTransaction();
        }
    }

    private static List<Integer> listNumbers(LocalCluster cluster, String topic) {
        return PaymentLedger.listNumbers(IntStream.range(0, TASK_COUNT)
                .boxed()
                .flatMap(partition -> readRecords(cluster, topic, partition).stream())
                .toList());
    }

    /** Reads up to the high watermark, and so waits for the markers of earlier transactions. */
    private static List<ConsumerRecord<byte[], byte[]>> readRecords(LocalCluster cluster, String topic, int partition) {
        TopicPartition name = new TopicPartition(topic, partition);
        long endOffset = ClusterAdmin.getResult(cluster.getAdmin()
                        .listOffsets(Map.of(name, OffsetSpec.latest()))
                        .partitionResult(name))
                .offset();
        Map<String, Object> settings = Map.of(
                "bootstrap.servers",
                cluster.getBootstrapServers(),
                "isolation.level",
                "read_committed",
                "fetch.max.wait.ms",
                20);
        try (var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            consumer.assign(List.of(name));
            consumer.seek(name, 0);
            List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
            while (consumer.position(name) < endOffset) {
                consumer.poll(Duration.ofMillis(100)).forEach(records::add);
            }
            return records;
        }
    }
}
