package dev.attest.faults.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.Large;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.Installation;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When the log itself is damaged, workers halt, keep their files and name the cause, and the runbook's steps work. */
@Large
class LogDamageIT {
    private static final int PARTITION_COUNT = 2;
    private static final int EVENT_COUNT = 4_000;

    @TempDir
    static Path directory;

    @AutoClose
    static LocalCluster cluster;

    @BeforeAll
    static void startBroker() {
        cluster = LocalCluster.start(directory, 1, BrokerOptions.createForTests());
    }

    @Test
    void reseedsATruncatedChangelog() {
        try (PaymentsJob job = createJob("truncated")) {
            ChildProcess worker = runAndStop(job);
            deleteRecords("truncated-changelog", 2);
            waitForHalt(job, worker.start(), "records were deleted");
            assertThat(job.runCommand("recover").requireExitCode(1))
                    .contains("Task 0:", "reseed")
                    .doesNotContain("Task 1:");
            assertThat(job.runCommand("recover", "reseed", getDiskOption(job)).requireExitCode(1))
                    .contains("is locked");
            worker.stop();
            assertThat(job.runCommand("recover", "reseed", getDiskOption(job), "--dry-run")
                            .requireExitCode(0))
                    .contains("Would write");
            assertThat(getOffset("truncated-changelog", OffsetSpec.earliest())).isEqualTo(2);
            job.runCommand("recover", "reseed", getDiskOption(job)).requireExitCode(0);
            resumeAndCheck(job, worker);
        }
    }

    @Test
    void idleOwnerReportsATruncatedChangelogAndWritesItsStateAgain() throws IOException {
        try (PaymentsJob job = createJob("rewritten")) {
            job.setProperty("log.check.interval.ms", 1_000);
            ChildProcess worker = job.startWorker();
            job.sendEvents(EVENT_COUNT);
            job.checkResults();

            deleteRecords("rewritten-changelog", getOffset("rewritten-changelog", OffsetSpec.latest()));

            Awaitility.await()
                    .atMost(Duration.ofMinutes(1))
                    .untilAsserted(
                            () -> assertThat(worker.readLog()).contains("records were deleted", "wrote the state"));
            worker.kill();
            Files.move(job.getStateDirectory(0), directory.resolve("lost-disk"));
            worker.start();
            job.resendAndCheck();
        }
    }

    @Test
    void reseedsARecreatedChangelog() {
        try (PaymentsJob job = createJob("recreated")) {
            ChildProcess worker = runAndStop(job);
            deleteTopic("recreated-changelog");
            waitForHalt(job, worker.start(), "recreated-changelog was recreated");
            assertThat(job.runCommand("recover", "repin").requireExitCode(1)).contains("is running");
            worker.stop();
            job.runCommand("recover", "repin").requireExitCode(0);
            assertThat(job.runCommand("recover", "resume").requireExitCode(1)).contains("Reseed them first");
            job.runCommand("recover", "reseed", getDiskOption(job)).requireExitCode(0);
            assertThat(job.runCommand("recover", "set-aside", getDiskOption(job))
                            .requireExitCode(0))
                    .contains("2 change(s) made");
            resumeAndCheck(job, worker);
        }
    }

    @Test
    void repinsARecreatedControlTopic() {
        try (PaymentsJob job = createJob("unpinned")) {
            ChildProcess worker = runAndStop(job);
            ClusterAdmin.getResult(cluster.getAdmin()
                    .createPartitions(Map.of(job.getOutputTopic(), NewPartitions.increaseTo(3)))
                    .all());
            loseControlTopicAndRepin(job, "unpinned", worker);
            resumeAndCheck(job, worker);
            assertThat(new Transactions(cluster, "unpinned")
                            .readTopic(job.getOutputTopic(), IsolationLevel.READ_COMMITTED))
                    .allMatch(result -> result.partition() < PARTITION_COUNT);
        }
    }

    private static void loseControlTopicAndRepin(PaymentsJob job, String applicationId, ChildProcess worker) {
        deleteTopic(applicationId + "-control");
        waitForHalt(job, worker.start(), "has no identity record");
        worker.stop();
        assertThat(job.runCommand("recover", "repin").requireExitCode(0)).contains("fence");
    }

    @Test
    void skipsTrimmedInputOnlyWhenTold() {
        try (PaymentsJob job = createJob("trimmed")) {
            ChildProcess worker = runAndStop(job);
            job.sendEvents(EVENT_COUNT);
            long end = getOffset(job.getInputTopic(), OffsetSpec.latest());
            long resultsEnd = getOffset(job.getOutputTopic(), OffsetSpec.latest());
            deleteRecords(job.getInputTopic(), end - 10);
            waitForHalt(job, worker.start(), job.getInputTopic());
            // The end offset can grow by the abort marker of an empty transaction, which begins during the claim.
            assertThat(readInputOffsets(cluster, job.getOutputTopic(), resultsEnd, "read_uncommitted"))
                    .isEmpty();
            assertThat(job.runCommand("verify", getDiskOption(job)).requireExitCode(1))
                    .contains("a halt is published");
            assertThat(job.runCommand("recover", "move-input").requireExitCode(0))
                    .contains(job.getInputTopic() + " at " + (end - 10));
            job.runCommand("recover", "resume").requireExitCode(0);
            List<Long> expected = LongStream.range(end - 10, end).boxed().toList();
            Awaitility.await()
                    .atMost(Duration.ofMinutes(2))
                    .untilAsserted(() -> assertThat(readInputOffsets(cluster, job.getOutputTopic(), resultsEnd))
                            .isEqualTo(expected));
        }
    }

    @Test
    void haltsWhenTheInputGainsPartitions() {
        try (PaymentsJob job = createJob("resized")) {
            job.setProperty("log.check.interval.ms", 1_000);
            ChildProcess worker = runAndStop(job).start();
            job.waitForVerdicts();
            ClusterAdmin.getResult(cluster.getAdmin()
                    .createPartitions(Map.of(job.getInputTopic(), NewPartitions.increaseTo(3)))
                    .all());
            waitForHalt(job, worker, "has 3 partitions");
            worker.stop();
            assertThat(job.runCommand("recover", "repin").requireExitCode(1)).contains("attest import");
            assertThat(job.runCommand("recover").requireExitCode(1))
                    .contains("attest import")
                    .doesNotContain("repin");
        }
    }

    @Test
    void reseedsAChangelogThatGainedPartitions() {
        try (PaymentsJob job = createJob("grown")) {
            job.setProperty("log.check.interval.ms", 1_000);
            ChildProcess worker = runAndStop(job).start();
            job.waitForVerdicts();
            ClusterAdmin.getResult(cluster.getAdmin()
                    .createPartitions(Map.of("grown-changelog", NewPartitions.increaseTo(3)))
                    .all());
            waitForHalt(job, worker, "has 3 tasks");
            worker.stop();
            assertThat(job.runCommand("recover").requireExitCode(1)).contains("delete the changelog");
            deleteTopic("grown-changelog");
            waitForHalt(job, worker.start(), "grown-changelog was recreated");
            worker.stop();
            job.runCommand("recover", "repin").requireExitCode(0);
            job.runCommand("recover", "reseed", getDiskOption(job)).requireExitCode(0);
            job.runCommand("recover", "set-aside", getDiskOption(job)).requireExitCode(0);
            resumeAndCheck(job, worker);
        }
    }

    @Test
    void recreatesADeletedHeartbeatTopicWithoutARestart() {
        try (PaymentsJob job = createJob("deleted")) {
            job.setProperty("log.check.interval.ms", 1_000);
            ChildProcess worker = job.startWorker();
            job.sendEvents(EVENT_COUNT);
            job.checkResults();

            deleteTopic("deleted-heartbeat");

            Awaitility.await()
                    .atMost(Duration.ofMinutes(1))
                    .untilAsserted(() -> assertThat(worker.readLog()).contains("The checks on Kafka pass again"));
            job.resendAndCheck();
            job.waitForVerdicts();
            worker.stop();
            deleteTopic("deleted-heartbeat");
            assertThat(job.runCommand("status").requireExitCode(2)).contains("lacks the topics [deleted-heartbeat]");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesAShorterWindowUntilItIsUnpinned(boolean isControlTopicLost) {
        String applicationId = "shorter-" + isControlTopicLost;
        try (PaymentsJob job = createJob(applicationId)) {
            ChildProcess first = runAndStop(job);
            if (isControlTopicLost) {
                loseControlTopicAndRepin(job, applicationId, first);
            }
            ChildProcess worker = cluster.startProcess(
                    applicationId + "-window",
                    List.of(
                            Installation.getLauncher().toString(),
                            "payments",
                            "--bootstrap-server=" + cluster.getBootstrapServers(),
                            "--application-id=" + applicationId,
                            "--input=" + job.getInputTopic(),
                            "--output=" + job.getOutputTopic(),
                            "--window=1d",
                            getDiskOption(job)),
                    Map.of());
            assertThat(worker.waitForExit(Duration.ofMinutes(2))).isEqualTo(2);
            assertThat(worker.readLog()).contains("a window of 604800 s", "unpin-windows");
            job.runCommand("recover", "unpin-windows").requireExitCode(0);
            worker.start();
            job.resendAndCheck();
            worker.stop();
        }
    }

    /** The broker returns with an older copy of its disk, as after a power loss without fsync. */
    @Test
    void rebuildsFromALogThatLostCommits(@TempDir Path ownDirectory) throws IOException {
        try (LocalCluster ownCluster = LocalCluster.start(ownDirectory, 1, BrokerOptions.createForTests());
                PaymentsJob job = new PaymentsJob(
                        ownCluster, ownDirectory, "lost", PARTITION_COUNT, Duration.ofDays(7), Workload.DEFAULT)) {
            ChildProcess worker = runAndStop(job);
            job.sendEvents(EVENT_COUNT);
            ChildProcess broker = ownCluster.getBrokers().get(0);
            Path data = ownCluster.getNodes().get(0).getDataDirectory();
            broker.stop();
            CommandResult.runCommand("", List.of("cp", "-a", data.toString(), data + ".old"))
                    .requireExitCode(0);
            broker.start();
            ownCluster.waitForBrokers();
            worker.start();
            job.checkResults();
            worker.stop();
            broker.stop();
            Files.move(data, Path.of(data + ".lost"));
            Files.move(Path.of(data + ".old"), data);
            broker.start();
            ownCluster.waitForBrokers();

            waitForHalt(job, worker.start(), "the disk is ahead of the log");
            worker.stop();
            job.runCommand("recover", "set-aside", getDiskOption(job)).requireExitCode(0);
            job.runCommand("recover", "resume").requireExitCode(0);
            for (int partition = 0; partition < PARTITION_COUNT; partition++) {
                assertThat(job.getTaskDirectory(0, partition).resolve("MANIFEST"))
                        .doesNotExist();
            }
            worker.start();

            // A copy that is rebuilt as a standby before the new placement arrives is then reused.
            assertThat(job.waitForRunningTasks(status -> true).tasks())
                    .allSatisfy(task -> assertThat(task.verdict().reason())
                            .containsAnyOf("no manifest; rebuilt up to commit", "is at the last commit"));
            job.restartChecker();
            job.resendAndCheck();
        }
    }

    private static PaymentsJob createJob(String applicationId) {
        return new PaymentsJob(
                cluster, directory, applicationId, PARTITION_COUNT, Duration.ofDays(7), Workload.DEFAULT);
    }

    private static ChildProcess runAndStop(PaymentsJob job) {
        ChildProcess worker = job.startWorker();
        for (int round = 0; round < 2; round++) {
            job.sendEvents(EVENT_COUNT);
            job.checkResults();
        }
        worker.stop();
        return worker;
    }

    private static void waitForHalt(PaymentsJob job, ChildProcess worker, String cause) {
        Awaitility.await()
                .atMost(Duration.ofMinutes(2))
                .pollInSameThread()
                .untilAsserted(() -> assertThat(worker.readLog().lines())
                        .anyMatch(line -> line.contains("Task 0: HALT") && line.contains(cause)));
        assertThat(job.runCommand("status").output()).contains("HALT");
        assertThat(worker.readLog()).doesNotContain("deleting the local state");
        assertThat(job.getTaskDirectory(0, 0)).isNotEmptyDirectory();
    }

    private static void resumeAndCheck(PaymentsJob job, ChildProcess worker) {
        job.runCommand("recover", "resume").requireExitCode(0);
        job.runCommand("recover").requireExitCode(0);
        worker.start();
        job.resendAndCheck();
    }

    private static String getDiskOption(PaymentsJob job) {
        return "--state-directory=" + job.getStateDirectory(0);
    }

    /** Returns the input offsets that the committed results of partition 0 name, from {@code startOffset} to the end. */
    static List<Long> readInputOffsets(LocalCluster cluster, String outputTopic, long startOffset) {
        return readInputOffsets(cluster, outputTopic, startOffset, "read_committed");
    }

    private static List<Long> readInputOffsets(
            LocalCluster cluster, String outputTopic, long startOffset, String isolationLevel) {
        TopicPartition partition = new TopicPartition(outputTopic, 0);
        Map<String, Object> settings =
                Map.of("bootstrap.servers", cluster.getBootstrapServers(), "isolation.level", isolationLevel);
        List<Long> offsets = new ArrayList<>();
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(partition));
            consumer.seek(partition, startOffset);
            long endOffset = consumer.endOffsets(List.of(partition)).get(partition);
            while (consumer.position(partition) < endOffset) {
                consumer.poll(Duration.ofMillis(100))
                        .forEach(result ->
                                offsets.add(Long.valueOf(result.value().replaceFirst(".*\"offset\":(\\d+).*", "$1"))));
            }
        }
        return offsets;
    }

    private static long getOffset(String topic, OffsetSpec spec) {
        TopicPartition partition = new TopicPartition(topic, 0);
        return ClusterAdmin.getResult(
                        cluster.getAdmin().listOffsets(Map.of(partition, spec)).partitionResult(partition))
                .offset();
    }

    private static void deleteRecords(String topic, long offset) {
        ClusterAdmin.getResult(cluster.getAdmin()
                .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(offset)))
                .all());
    }

    private static void deleteTopic(String topic) {
        ClusterAdmin.getResult(cluster.getAdmin().deleteTopics(List.of(topic)).all());
    }
}
