package dev.attest.faults.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** After the input's offsets have changed their meaning, the runbook's steps give each retained record one result. */
class InputRecoveryIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final String APPLICATION_ID = "moved";

    @TempDir
    Path directory;

    @Test
    void movesToThePointOfDivergenceAfterTheInputLostItsEndAndGrewAgain() throws IOException {
        try (LocalCluster cluster = startCluster("only");
                PaymentsJob job = createJob(cluster)) {
            ChildProcess worker = job.startWorker();
            job.sendEvents(500);
            job.checkResults();
            loseTail(cluster, job.getInputTopic(), () -> {
                job.sendEvents(500);
                job.checkResults();
                worker.stop();
            });
            job.sendEvents(300);
            worker.start();
            Awaitility.await()
                    .atMost(TIMEOUT)
                    .until(() -> job.runCommand("recover").output().contains("Task 0:"));

            job.runCommand("recover", "move-input").requireExitCode(0);
            job.runCommand("recover", "resume").requireExitCode(0);

            waitForResults(cluster, job, LongStream.concat(LongStream.range(0, 1_000), LongStream.range(500, 800)));
        }
    }

    @Test
    void workersContinueWithoutAnOperatorAfterTheControlTopicLostItsEnd() throws IOException {
        try (LocalCluster cluster = startCluster("only");
                PaymentsJob job = createJob(cluster)) {
            ChildProcess worker = job.startWorker();
            job.sendEvents(500);
            job.checkResults();
            loseTail(cluster, APPLICATION_ID + "-control", () -> {
                worker.stop();
                worker.start();
                job.sendEvents(500);
                job.checkResults();
            });
            job.sendEvents(500);
            job.resendAndCheck();
            assertThat(worker.readLog()).contains("restarts itself");
        }
    }

    @Test
    void applyWritesLostResultsAgainAndNeedsAHashForExpiredInput() throws IOException {
        try (LocalCluster cluster = startCluster("only");
                PaymentsJob job = createJob(cluster)) {
            ChildProcess worker = job.startWorker();
            job.sendEvents(100);
            job.checkResults();
            loseTail(cluster, job.getOutputTopic(), () -> {
                job.sendEvents(100);
                job.checkResults();
                worker.stop();
            });

            assertThat(job.runCommand("recover").requireExitCode(1)).contains("has lost committed results");
            job.runCommand("recover", "apply").requireExitCode(0);
            worker.start();
            waitForResults(cluster, job, LongStream.range(0, 200));

            worker.stop();
            job.sendEvents(100);
            ClusterAdmin.getResult(cluster.getAdmin()
                    .deleteRecords(
                            Map.of(new TopicPartition(job.getInputTopic(), 0), RecordsToDelete.beforeOffset(250)))
                    .all());
            String plan = job.runCommand("recover", "apply").requireExitCode(1);
            assertThat(plan).contains("missing results for offsets 200 to 249");
            job.runCommand("recover", "apply", plan.replaceAll("(?s).*--accept (\\w+).*", "--accept=$1"))
                    .requireExitCode(0);
            worker.start();
            waitForResults(cluster, job, LongStream.concat(LongStream.range(0, 200), LongStream.range(250, 300)));
        }
    }

    /** Removes what partition 0 of {@code topic} receives during {@code action}, in a restart of the only broker. */
    private void loseTail(LocalCluster cluster, String topic, Runnable action) throws IOException {
        Path partition = cluster.getNodes().get(0).getDataDirectory().resolve(topic + "-0");
        Path backup = directory.resolve("backup");
        CommandResult.runCommand("", List.of("cp", "-a", partition.toString(), backup.toString()))
                .requireExitCode(0);
        action.run();
        ChildProcess broker = cluster.getBrokers().get(0);
        broker.kill();
        Files.move(partition, directory.resolve("lost"));
        Files.move(backup, partition);
        broker.start();
        cluster.waitForBrokers();
    }

    @Test
    void haltsOnInputThatWasCompactedDuringADowntimeAndThenProcessesTheRest() {
        try (LocalCluster cluster = LocalCluster.start(
                        directory.resolve("only"),
                        1,
                        BrokerOptions.createForTests()
                                .withProperty("log.cleaner.backoff.ms", "100")
                                .withProperty("log.cleaner.min.cleanable.ratio", "0.01"));
                PaymentsJob job = createJob(cluster)) {
            ChildProcess worker = job.startWorker();
            job.sendEvents(100);
            job.checkResults();
            worker.stop();
            job.sendEvents(5_000);
            setInputConfig(cluster, job, "segment.ms", "1");
            setInputConfig(cluster, job, "cleanup.policy", "compact");
            Supplier<List<Long>> unreadOffsets = () -> new Transactions(cluster, APPLICATION_ID)
                    .readTopic(job.getInputTopic(), IsolationLevel.READ_COMMITTED).stream()
                            .map(ConsumerRecord::offset)
                            .filter(offset -> offset >= 100)
                            .toList();
            try (var producer = new KafkaProducer<>(
                    Map.<String, Object>of("bootstrap.servers", cluster.getBootstrapServers()),
                    new ByteArraySerializer(),
                    new ByteArraySerializer())) {
                Awaitility.await().atMost(TIMEOUT).until(() -> {
                    long lastOffset = producer.send(new ProducerRecord<>(job.getInputTopic(), new byte[1], new byte[1]))
                            .get()
                            .offset();
                    return unreadOffsets.get().size() < lastOffset - 200;
                });
            }
            setInputConfig(cluster, job, "cleanup.policy", "delete");
            worker.start();
            Awaitility.await()
                    .atMost(TIMEOUT)
                    .until(() -> job.runCommand("recover").output().contains("Compaction has removed"));
            job.runCommand("recover", "move-input").requireExitCode(0);

            job.runCommand("recover", "resume").requireExitCode(0);
            waitForResults(
                    cluster,
                    job,
                    LongStream.concat(
                            LongStream.range(0, 100),
                            unreadOffsets.get().stream().mapToLong(Long::longValue)));
        }
    }

    private static void setInputConfig(LocalCluster cluster, PaymentsJob job, String key, String value) {
        ClusterAdmin.getResult(cluster.getAdmin()
                .incrementalAlterConfigs(Map.of(
                        new ConfigResource(ConfigResource.Type.TOPIC, job.getInputTopic()),
                        List.of(new AlterConfigOp(new ConfigEntry(key, value), AlterConfigOp.OpType.SET))))
                .all());
    }

    @Test
    void neverReusesTheOffsetsOfAnotherClusterOnItsMirror() {
        try (LocalCluster source = startCluster("source");
                LocalCluster mirror = startCluster("mirror");
                PaymentsJob sourceJob = createJob(source);
                PaymentsJob job = createJob(mirror)) {
            ChildProcess sourceWorker = sourceJob.startWorker();
            sourceJob.sendEvents(1_000);
            sourceJob.checkResults();
            sourceWorker.stop();
            sourceJob.sendEvents(500);
            String control = APPLICATION_ID + "-control";
            ClusterAdmin.getResult(mirror.getAdmin()
                    .createTopics(
                            List.of(new NewTopic(control, 1, (short) 1).configs(Map.of("cleanup.policy", "compact"))))
                    .all());
            copyRecords(source, mirror, control, 0);
            copyRecords(source, mirror, job.getInputTopic(), 200);
            ChildProcess worker = job.startWorker();
            Awaitility.await().atMost(TIMEOUT).until(() -> worker.readLog().contains("the cluster ID is"));
            worker.stop();

            String disk = "--state-directory=" + job.getStateDirectory(0);
            job.runCommand("recover", "repin").requireExitCode(0);
            job.runCommand("recover", "reseed", disk).requireExitCode(0);
            job.runCommand("recover", "set-aside", disk).requireExitCode(0);
            assertThat(job.runCommand("recover", "resume").requireExitCode(1))
                    .contains("another or an unknown topic ID");
            assertThat(job.runCommand("recover", "move-input").requireExitCode(1))
                    .contains("last at 1000", "--offset");
            String topic = "--topic=" + job.getInputTopic();
            assertThat(job.runCommand("recover", "move-input", "--partition=0", topic, "--offset=800")
                            .requireExitCode(1))
                    .contains("lacks the output", "--results-match");
            job.runCommand("recover", "move-input", "--partition=0", topic, "--offset=800", "--results-match")
                    .requireExitCode(0);
            job.runCommand("recover", "resume").requireExitCode(0);
            worker.start();

            waitForResults(mirror, job, LongStream.range(800, 1_300));
        }
    }

    private LocalCluster startCluster(String name) {
        return LocalCluster.start(directory.resolve(name), 1, BrokerOptions.createForTests());
    }

    private PaymentsJob createJob(LocalCluster cluster) {
        return new PaymentsJob(cluster, directory, APPLICATION_ID, 1, Duration.ofDays(7), Workload.DEFAULT);
    }

    private static void waitForResults(LocalCluster cluster, PaymentsJob job, LongStream inputOffsets) {
        List<Long> expected = inputOffsets.boxed().toList();
        Awaitility.await()
                .atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(LogDamageIT.readInputOffsets(cluster, job.getOutputTopic(), 0))
                        .isEqualTo(expected));
    }

    private static void copyRecords(LocalCluster source, LocalCluster target, String topic, long startOffset) {
        TopicPartition partition = new TopicPartition(topic, 0);
        try (var consumer = new KafkaConsumer<>(
                        Map.<String, Object>of("bootstrap.servers", source.getBootstrapServers()),
                        new ByteArrayDeserializer(),
                        new ByteArrayDeserializer());
                var producer = new KafkaProducer<>(
                        Map.<String, Object>of("bootstrap.servers", target.getBootstrapServers()),
                        new ByteArraySerializer(),
                        new ByteArraySerializer())) {
            consumer.assign(List.of(partition));
            consumer.seek(partition, startOffset);
            long endOffset = consumer.endOffsets(List.of(partition)).get(partition);
            while (consumer.position(partition) < endOffset) {
                for (var record : consumer.poll(Duration.ofMillis(100))) {
                    var unused = producer.send(new ProducerRecord<>(
                            topic, 0, record.timestamp(), record.key(), record.value(), record.headers()));
                }
            }
        }
    }
}
