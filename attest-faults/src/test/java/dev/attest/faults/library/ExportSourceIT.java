package dev.attest.faults.library;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.api.Partitioner;
import dev.attest.config.AttestConfig;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlWriter;
import dev.attest.control.HaltCause;
import dev.attest.faults.process.CommandResult;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.log.Log;
import dev.attest.log.Topics;
import dev.attest.log.kafka.KafkaLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An export has every confirmed commit of the application's own changelog, or fails. */
class ExportSourceIT {
    @TempDir
    static Path directory;

    @AutoClose
    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = MigratingApplication.startCluster(directory);
    }

    /** An open transaction holds the last stable offset before a confirmed commit, as a delayed marker does. */
    @Test
    void waitsForACommitAboveTheLastStableOffset() throws Exception {
        try (var application = startWithOnePayment("delayed");
                var producer = application.beginTransaction("blocker")) {
            producer.send(new ProducerRecord<>("delayed-changelog", null, null)).get();
            application.sendPayment(null, "m", "b", 1);
            assertThat(application.readResults(2)).hasSize(2);
            ExportedState backup = new ExportedState(directory.resolve("delayed-backup"));
            try (ChildProcess export = cluster.startProcess(
                    "export", application.createCommand("export", "--directory=" + backup.directory()), Map.of())) {
                await().atMost(MigratingApplication.TIMEOUT)
                        .until(() -> !export.isAlive() || export.readLog().split("tasks done", -1).length > 2);
                producer.abortTransaction();
                assertThat(export.waitForExit(MigratingApplication.TIMEOUT))
                        .as(export.readLog())
                        .isZero();
            }
            assertThat(backup.readIds()).hasSize(2);
        }
    }

    /** Partition 0 has every merchant of the one task, but murmur2 puts "m" elsewhere among 7. */
    @Test
    void getFindsTheTotalsOfAGrownChangelog() {
        try (var application = startWithOnePayment("grown")) {
            application.stopWorker();
            ClusterAdmin.getResult(cluster.getAdmin()
                    .createPartitions(Map.of("grown-changelog", NewPartitions.increaseTo(7)))
                    .all());
            ClusterAdmin.waitForLeaders(cluster.getAdmin(), "grown-changelog", 7);

            assertThat(Partitioner.MURMUR2.selectPartition(new byte[] {'m'}, 7)).isNotZero();
            assertThat(application.getJob().runCommand("get", "m").requireExitCode(0))
                    .contains("\"total_minor\":1,");
        }
    }

    /** The consumer group is not ahead, so only the halt shows that the last commit can be a snapshot's. */
    @Test
    void getRefusesATaskWhoseRestoreIsUnfinished() {
        try (var application = startWithOnePayment("restoring")) {
            application.stopWorker();
            AttestConfig config = AttestConfig.of(Map.of(
                    AttestConfig.BOOTSTRAP_SERVERS,
                    cluster.getBootstrapServers(),
                    AttestConfig.APPLICATION_ID,
                    "restoring"));
            try (Log log = KafkaLog.connect(config, "restoring")) {
                new ControlWriter(log, Topics.createInternal("restoring").getControl())
                        .append(new ControlRecord.Halt(0, "its topics were lost", new HaltCause.LostTopics()))
                        .join();
            }

            assertThat(application.getJob().runCommand("get", "m").requireExitCode(1))
                    .contains("the changelog can lack commits of task 0");
        }
    }

    @Test
    void refusesARecreatedChangelog() {
        try (var application = startWithOnePayment("recreated")) {
            application.waitForPublishedOffset(1);
            application.stopWorker();
            ClusterAdmin.getResult(cluster.getAdmin()
                    .deleteTopics(List.of("recreated-changelog"))
                    .all());
            cluster.createTopic("recreated-changelog", 1);

            assertThat(runExport(application).requireExitCode(1)).contains("was recreated");
            assertThat(application.getJob().runCommand("get", "m").requireExitCode(1))
                    .contains("lacks the commit of offset 1");
        }
    }

    @Test
    void refusesAChangelogThatEndsBeforeThePublishedOffsets() {
        try (var application = startWithOnePayment("behind")) {
            application.stopWorker();
            ClusterAdmin.getResult(cluster.getAdmin()
                    .alterConsumerGroupOffsets(
                            "behind", Map.of(new TopicPartition("behind-input", 0), new OffsetAndMetadata(2)))
                    .all());
            assertThat(runExport(application).requireExitCode(1)).contains("consumer group has offset 2");

            application.startWorker();
            await().atMost(MigratingApplication.TIMEOUT)
                    .untilAsserted(() -> runExport(application).requireExitCode(0));
        }
    }

    @Test
    void refusesATaskBeforeItsCutover() throws IOException {
        try (var application = new MigratingApplication(cluster, directory, "held", "held", 1)) {
            application.startWorker("--await-cutover");
            application.importTotals("m,EUR,1000,1").requireExitCode(0);
            assertThat(runExport(application).requireExitCode(1)).contains("Export after 'attest cutover'");

            application
                    .runCommand("cutover", "--from-beginning", "--no-imports")
                    .requireExitCode(0);
            runExport(application).requireExitCode(0);
        }
    }

    @Test
    void exportsAnApplicationThatAResizedInputHasHalted() throws IOException {
        try (var application = startWithOnePayment("resized", 2)) {
            ClusterAdmin.getResult(cluster.getAdmin()
                    .createPartitions(Map.of("resized-input", NewPartitions.increaseTo(3)))
                    .all());
            await().atMost(MigratingApplication.TIMEOUT)
                    .untilAsserted(() -> assertThat(
                                    application.getJob().runCommand("status").output())
                            .contains("HALTED"));

            assertThat(application.exportState().readIds()).hasSize(1);
        }
    }

    private static MigratingApplication startWithOnePayment(String name) {
        return startWithOnePayment(name, 1);
    }

    private static MigratingApplication startWithOnePayment(String name, int taskCount) {
        var application = new MigratingApplication(cluster, directory, name, name, taskCount);
        application.startWorker();
        application.sendPayment(null, "m", "a", 1);
        assertThat(application.readResults(1)).hasSize(1);
        return application;
    }

    private static CommandResult runExport(MigratingApplication application) {
        return application.runCommand(
                "export",
                "--directory=" + directory.resolve(application.getJob().getApplicationId() + "-backup"));
    }
}
