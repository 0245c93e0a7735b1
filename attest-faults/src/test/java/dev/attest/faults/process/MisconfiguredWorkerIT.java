package dev.attest.faults.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.cli.common.ExitCodes;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.Installation;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.IdStyle;
import dev.attest.harness.load.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker with the wrong topics is refused before it can affect a result. */
class MisconfiguredWorkerIT {
    private static final Workload WORKLOAD = Workload.DEFAULT
            .withDuplicateShare(0.05)
            .withStormShare(0.02)
            .withMalformedShare(0.01)
            .withIdStyle(IdStyle.MIXED);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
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
    @ValueSource(strings = {"current", "previous"})
    void swappedInputAndOutputAreRefused(String firstRelease) throws Exception {
        Path launcher = firstRelease.equals("current")
                ? Installation.getLauncher()
                : PreviousRelease.VERSION_0_1_0.buildLauncher();
        try (PaymentsJob job = createJob("swapped-" + firstRelease)) {
            job.startWorker(launcher);
            job.sendEvents(1_000);
            job.checkResults();
            assertThat(startRefusedWorker(job, job.getOutputTopic(), job.getInputTopic()))
                    .contains("topic " + job.getInputTopic() + " as input, which this worker uses as output");
            job.resendAndCheck();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"input", "output"})
    void compactedPaymentsTopicIsRefused(String role) {
        try (PaymentsJob job = createJob("compacted-" + role)) {
            String topic = role.equals("input") ? job.getInputTopic() : job.getOutputTopic();
            AlterConfigOp change =
                    new AlterConfigOp(new ConfigEntry("cleanup.policy", "compact,delete"), AlterConfigOp.OpType.SET);
            ClusterAdmin.getResult(cluster.getAdmin()
                    .incrementalAlterConfigs(
                            Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), List.of(change)))
                    .all());
            ClusterAdmin.waitUntil(
                    "the new cleanup.policy",
                    () -> getSetting(topic, "cleanup.policy").contains("compact"));
            assertThat(startRefusedWorker(job, job.getInputTopic(), job.getOutputTopic()))
                    .contains("Topic " + topic + " has cleanup.policy=compact,delete but needs delete");
        }
    }

    @Test
    void configuredSegmentDurationAppliesToEveryInternalTopic() {
        try (PaymentsJob job = createJob("segments")) {
            job.setProperty("topic.segment.ms", 600_000);
            job.startWorker();
            job.waitForVerdicts();
            assertThat(List.of("segments-control", "segments-heartbeat", "segments-changelog"))
                    .extracting(topic -> getSetting(topic, "segment.ms"))
                    .containsOnly("600000");
        }
    }

    /** Returns the worker's log. */
    private static String startRefusedWorker(PaymentsJob job, String input, String output) {
        String name = job.getApplicationId() + "-refused";
        try (ChildProcess worker = cluster.startProcess(
                name,
                List.of(
                        Installation.getLauncher().toString(),
                        "payments",
                        "--bootstrap-server=" + cluster.getBootstrapServers(),
                        "--application-id=" + job.getApplicationId(),
                        "--input=" + input,
                        "--output=" + output,
                        "--state-directory=" + directory.resolve(name)),
                Map.of())) {
            assertThat(worker.waitForExit(Duration.ofMinutes(1)))
                    .as(worker::readLog)
                    .isEqualTo(ExitCodes.USAGE_ERROR);
            return worker.readLog();
        }
    }

    private static String getSetting(String topic, String key) {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        return ClusterAdmin.getResult(
                        cluster.getAdmin().describeConfigs(List.of(resource)).all())
                .get(resource)
                .get(key)
                .value();
    }

    private static PaymentsJob createJob(String applicationId) {
        return new PaymentsJob(cluster, directory, applicationId, 4, Duration.ofDays(7), WORKLOAD);
    }
}
