package dev.attest.faults.library;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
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
