package dev.attest.faults.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.faults.process.CommandResult;
import dev.attest.faults.process.PaymentsJob;
import dev.attest.faults.snapshot.S3Proxy.Action;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.FreePorts;
import dev.attest.harness.cluster.Installation;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.PaymentSource;
import dev.attest.harness.load.Workload;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Workers under load keep their snapshots on a real S3 server. */
class SnapshotIT {
    private static final String APPLICATION_ID = "backed-up";
    private static final String STORE = "s3://" + S3Server.BUCKET + "/snapshots";
    private static final int TASK_COUNT = 3;

    @TempDir
    Path directory;

    private final List<AutoCloseable> resources = new ArrayList<>();
    private final List<ChildProcess> workers = new ArrayList<>();
    private final int metricsPort = FreePorts.choosePort();
    private S3Proxy proxy;
    private Admin admin;
    private PaymentsJob job;
    private String bootstrapOption;
    private String awsOptions;

    @BeforeEach
    void startJob() throws IOException {
        S3Server server = register(new S3Server(directory));
        proxy = register(new S3Proxy(server.getPort()));
        LocalCluster cluster = register(LocalCluster.start(directory, 1, BrokerOptions.createForTests()));
        admin = register(Admin.create(Map.of("bootstrap.servers", cluster.getBootstrapServers())));
        job = register(
                new PaymentsJob(cluster, directory, APPLICATION_ID, TASK_COUNT, Duration.ofDays(7), Workload.DEFAULT));
        bootstrapOption = "--bootstrap-server=" + cluster.getBootstrapServers();
        awsOptions = "-Daws.endpointUrl=http://localhost:" + proxy.getPort() + " -Daws.region=us-east-1"
                + " -Daws.disableEc2Metadata=true -Daws.accessKeyId=" + S3Server.ACCESS_KEY + " -Daws.secretAccessKey="
                + S3Server.SECRET_KEY;
        job.addJvmOption(awsOptions);
        job.setProperty("snapshot.interval.ms", 3_000);
        job.setProperty("snapshot.retention.ms", 5_000);
        job.setProperty("log.check.interval.ms", 2_000);
        job.setProperty("changelog.truncation.delay.ms", 1_000);
        workers.add(job.startWorker("--snapshot-store", STORE, "--http-port=" + metricsPort));
        workers.add(job.startWorker("--snapshot-store", STORE));
    }

    private <T extends AutoCloseable> T register(T resource) {
        resources.add(0, resource);
        return resource;
    }

    @AfterEach
    void closeResources() {
        resources.forEach(resource -> Utils.closeQuietly(resource, "a resource of the test"));
    }

    private CommandResult runAttest(String... arguments) {
        List<String> command = new ArrayList<>(List.of(
                "env", "JAVA_OPTS=" + awsOptions, Installation.getLauncher().toString()));
        command.addAll(List.of(arguments));
        command.add("--application-id=" + APPLICATION_ID);
        return CommandResult.runCommand("", command);
    }

    private long fetchLogStart(int task) {
        TopicPartition partition = new TopicPartition(APPLICATION_ID + "-changelog", task);
        return admin.listOffsets(Map.of(partition, OffsetSpec.earliest()))
                .partitionResult(partition)
                .toCompletionStage()
                .toCompletableFuture()
                .join()
                .offset();
    }

    /** No ID expires, so only snapshots move the log start that far. */
    private void waitForTruncation() {
        long[] starts =
                IntStream.range(0, TASK_COUNT).mapToLong(this::fetchLogStart).toArray();
        await().atMost(Duration.ofMinutes(2))
                .until(() -> IntStream.range(0, TASK_COUNT).allMatch(task -> fetchLogStart(task) > starts[task] + 20));
    }

    private void loseAllDisks() throws IOException {
        workers.forEach(ChildProcess::kill);
        for (int index = 0; index < workers.size(); index++) {
            Utils.delete(job.getStateDirectory(index).toFile());
        }
        workers.forEach(ChildProcess::start);
    }

    @Test
    void resultsStayRightThroughKillsOutagesLostDisksAndARestore() throws IOException {
        AtomicInteger requestCount = new AtomicInteger();
        proxy.setRule(line -> switch (requestCount.incrementAndGet() % 40) {
            case 7 -> Action.THROTTLE;
            case 23 -> Action.LOSE_RESPONSE;
            default -> Action.FORWARD;
        });
        job.waitForRunningTasks(status -> status.workers().size() == 2);
        job.sendEvents(30_000);
        job.startLoad(load -> load.setRate(300));
        waitForTruncation();
        workers.get(1).restart();

        proxy.setRule(line -> Action.EXPIRE_CREDENTIALS);
        assertThat(runAttest("snapshot", "create", bootstrapOption).requireExitCode(1))
                .contains("ExpiredToken");
        job.checkResults();
        try (InputStream metrics = URI.create("http://127.0.0.1:" + metricsPort + "/metrics")
                .toURL()
                .openStream()) {
            assertThat(new String(metrics.readAllBytes(), StandardCharsets.UTF_8))
                    .containsPattern("attest_task_snapshot_age_seconds\\{task=\"\\d\"} \\d")
                    .containsPattern("attest_task_changelog_size_bytes\\{task=\"\\d\"} [1-9]")
                    .containsPattern("attest_snapshot_failures_total [1-9]");
        }
        proxy.setRule(line -> Action.FORWARD);

        loseAllDisks();
        job.waitForRunningTasks(status -> true);
        assertThat(workers.get(0).readLog() + workers.get(1).readLog())
                .contains("loaded and verified a snapshot")
                .doesNotContain(": HALT:", "records were deleted", S3Server.SECRET_KEY);

        checkCommands();
        restoreLostChangelog();
        job.stopLoad();
        job.resendAndCheck();
    }

    /** The workers create the topic, stop for the repin, and set their files aside. */
    private void restoreLostChangelog() {
        admin.deleteTopics(List.of(APPLICATION_ID + "-changelog"))
                .all()
                .toCompletionStage()
                .toCompletableFuture()
                .join();
        assertThat(runAttest("restore", bootstrapOption, "--from=" + STORE).requireExitCode(0))
                .contains("commit the snapshot of task 0", "Every task is running");
    }

    private void checkCommands() {
        runAttest("snapshot", "create", bootstrapOption).requireExitCode(0);
        assertThat(runAttest("snapshot", "list", "--latest", "--snapshot-store", STORE)
                        .requireExitCode(0)
                        .lines())
                .filteredOn(line -> line.startsWith(APPLICATION_ID))
                .hasSize(TASK_COUNT);
        runAttest("snapshot", "verify", "--snapshot-store", STORE).requireExitCode(0);
        assertThat(runAttest("export", bootstrapOption, "--directory=" + directory.resolve("export"))
                        .requireExitCode(0))
                .containsPattern("Exported [1-9][\\d,]{5,} payment IDs");
        assertThat(runAttest("get", bootstrapOption, new PaymentSource(Workload.DEFAULT).getMerchantId(0))
                        .requireExitCode(0))
                .contains("total_minor");
        workers.get(0).stop();
        // The other worker soon truncates past this disk.
        assertThat(runAttest("verify", bootstrapOption, "--deep", "--state-directory=" + job.getStateDirectory(0))
                        .output())
                .contains("task directories match the log")
                .doesNotContain("HALT");
        workers.get(0).start();
    }
}
