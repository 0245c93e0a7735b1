package dev.attest.faults.library;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.faults.process.Transactions;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restore compares its replay with the results of the application that it replaces. */
class RestoreReplayIT {
    @TempDir
    static Path directory;

    @AutoClose
    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = MigratingApplication.startCluster(directory);
    }

    @Test
    void secondRestoreOfABackupReplacesTheFirst() throws IOException {
        try (var source = new MigratingApplication(cluster, directory, "twice", "twice", 1);
                var first = new MigratingApplication(cluster, directory, "first", "twice", 1);
                var second = new MigratingApplication(cluster, directory, "second", "twice", 1)) {
            ExportedState backup = prepareSecondRestore(source, first, second);
            source.sendPayment(null, "m", "later", 1);
            assertThat(source.readResults(2)).hasSize(2);
            first.stopWorker();
            ClusterAdmin.getResult(cluster.getAdmin()
                    .alterConsumerGroupOffsets(
                            "first", Map.of(new TopicPartition("twice-input", 0), new OffsetAndMetadata(1)))
                    .all());

            second.cutOver(backup, "--start-from-group=first").requireExitCode(0);
            source.sendPayment(null, "m", "next", 1);

            assertThat(source.readResults(3).get(2)).contains("\"next\"", "\"total_minor\":102,");
            first.startWorker("--output=" + source.getJob().getOutputTopic());
            await().atMost(MigratingApplication.TIMEOUT)
                    .until(() -> first.readWorkerLog().contains("has been replaced"));
        }
    }

    @Test
    void secondRestoreKeepsTheImportsOfTheFirst() throws IOException {
        try (var source = new MigratingApplication(cluster, directory, "origin", "origin", 1);
                var first = new MigratingApplication(cluster, directory, "importing", "origin", 1);
                var second = new MigratingApplication(cluster, directory, "successor", "origin", 1)) {
            ExportedState backup = prepareSecondRestore(source, first, second);
            first.waitForPublishedOffset(1);
            first.importTotals("m,EUR,1000,1").requireExitCode(0);
            first.stopWorker();

            assertThat(second.cutOver(backup, "--start-from-group=importing").requireExitCode(2))
                    .contains("Repeat its imports");
            assertThat(second.cutOver(backup).requireExitCode(2)).contains("Repeat its imports");
            second.importTotals("m,EUR,1000,1").requireExitCode(0);
            second.cutOver(backup, "--start-from-group=importing").requireExitCode(0);
            source.sendPayment(null, "m", "next", 1);

            assertThat(source.readResults(2).get(1))
                    .as("the total after the second restore")
                    .contains("\"total_minor\":1101,");
        }
    }

    @Test
    void secondRestoreFindsAndFencesTheFirstWithoutItsName() throws IOException {
        try (var source = new MigratingApplication(cluster, directory, "named", "named", 1);
                var first = new MigratingApplication(cluster, directory, "unnamed", "named", 1);
                var second = new MigratingApplication(cluster, directory, "finding", "named", 1)) {
            ExportedState backup = prepareSecondRestore(source, first, second);
            source.sendPayment(null, "m", "later", 1);
            assertThat(source.readResults(2)).hasSize(2);

            assertThat(second.cutOver(backup, "--start-from-group=named").requireExitCode(0))
                    .contains("Halted and fenced application unnamed");
            source.sendPayment(null, "m", "next", 1);

            await().atMost(MigratingApplication.TIMEOUT)
                    .until(() -> first.readWorkerLog().contains("has been replaced"));
            assertThat(source.readResults(3)).hasSize(3).last().asString().contains("\"next\"", "\"total_minor\":102,");
        }
    }

    /** The tasks share the partitions of the output. */
    @Test
    void backupOfARestoredApplicationNeedsNoImportOfItsPredecessor() throws IOException {
        try (var source = new MigratingApplication(cluster, directory, "ancestor", "ancestor", 1);
                var first = new MigratingApplication(cluster, directory, "exported", "ancestor", 1);
                var second = new MigratingApplication(cluster, directory, "replaced", "ancestor", 1);
                var third = new MigratingApplication(cluster, directory, "last", "ancestor", 1)) {
            ClusterAdmin.getResult(cluster.getAdmin()
                    .createPartitions(Map.of("ancestor-output", NewPartitions.increaseTo(3)))
                    .all());
            await().atMost(MigratingApplication.TIMEOUT)
                    .untilAsserted(() -> assertThat(ClusterAdmin.getResult(cluster.getAdmin()
                                            .describeTopics(List.of("ancestor-output"))
                                            .topicNameValues()
                                            .get("ancestor-output"))
                                    .partitions())
                            .hasSize(3));
            source.startWorker();
            List.of(first, second, third)
                    .forEach(target -> target.startWorker("--await-cutover", "--output=ancestor-output"));
            source.importTotals("m,EUR,1000,1").requireExitCode(0);
            source.sendPayment(null, "m", "first", 100);
            source.waitForPublishedOffset(1);
            ExportedState firstBackup = source.exportState();
            first.importFiles(firstBackup.listFiles("")).requireExitCode(0);
            first.cutOver(firstBackup).requireExitCode(0);
            ExportedState backup = first.exportState();
            List.of("a", "b", "c", "d").forEach(merchant -> source.sendPayment(null, merchant, "later", 1));
            first.waitForPublishedOffset(5);

            for (MigratingApplication target : List.of(second, third)) {
                target.importFiles(backup.listFiles("")).requireExitCode(0);
                target.cutOver(backup, "--start-from-group=exported").requireExitCode(0);
            }
            source.sendPayment(null, "m", "next", 1);

            third.waitForPublishedOffset(6);
            await().atMost(MigratingApplication.TIMEOUT)
                    .untilAsserted(() -> assertThat(new Transactions(cluster, "last")
                                    .readTopic("ancestor-output", IsolationLevel.READ_COMMITTED))
                            .hasSize(6)
                            .anyMatch(result -> new String(result.value(), StandardCharsets.UTF_8)
                                    .contains("\"total_minor\":1101,")));
        }
    }

    @Test
    void replayThatAcceptsAMisroutedPaymentIsRefused() throws IOException {
        try (var source = new MigratingApplication(cluster, directory, "strict", "strict", 2);
                var target = new MigratingApplication(cluster, directory, "lenient", "strict", 2)) {
            source.startWorker("--partitioner=murmur2");
            target.startWorker(
                    "--await-cutover",
                    "--partitioner=any",
                    "--output=" + source.getJob().getOutputTopic());
            ExportedState backup = restoreFirstPayment(source, target);
            source.sendPayment(0, "m", "first", 100);
            source.sendPayment(1, "m", "first", 100);
            assertThat(source.readResults(3)).anyMatch(result -> result.contains("misrouted"));
            await().atMost(MigratingApplication.TIMEOUT).until(() -> sumPublishedOffsets("strict") == 3);
            source.stopWorker();

            assertThat(target.cutOver(backup, "--start-from-group=strict").requireExitCode(1))
                    .contains("has another status than its committed result");
        }
    }

    private static long sumPublishedOffsets(String applicationId) {
        return ClusterAdmin.getResult(cluster.getAdmin()
                        .listConsumerGroupOffsets(applicationId)
                        .partitionsToOffsetAndMetadata())
                .entrySet()
                .stream()
                .filter(entry -> entry.getKey().topic().equals(applicationId + "-input"))
                .mapToLong(entry -> entry.getValue().offset())
                .sum();
    }

    private static ExportedState restoreFirstPayment(MigratingApplication source, MigratingApplication target)
            throws IOException {
        source.sendPayment(null, "m", "first", 100);
        assertThat(source.readResults(1)).hasSize(1);
        ExportedState backup = source.exportState();
        target.importFiles(backup.listFiles("")).requireExitCode(0);
        return backup;
    }

    private static ExportedState prepareSecondRestore(
            MigratingApplication source, MigratingApplication first, MigratingApplication second) throws IOException {
        second.startWorker("--await-cutover", "--output=" + source.getJob().getOutputTopic());
        first.startWorker("--await-cutover", "--output=" + source.getJob().getOutputTopic());
        source.startWorker();
        ExportedState backup = restoreFirstPayment(source, first);
        source.stopWorker();
        first.cutOver(backup).requireExitCode(0);
        second.importFiles(backup.listFiles("")).requireExitCode(0);
        return backup;
    }
}
