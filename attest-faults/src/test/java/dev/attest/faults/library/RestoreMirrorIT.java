package dev.attest.faults.library;

import static dev.attest.faults.library.MigratingApplication.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cut-over on a copy of the input refuses before the fence if it cannot check the old results. */
class RestoreMirrorIT {
    @TempDir
    static Path directory;

    @AutoClose
    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = MigratingApplication.startCluster(directory);
    }

    @Test
    void copyWithoutTheExportedApplicationNeedsOverrides() throws IOException {
        try (var source = new MigratingApplication(cluster, directory, "absent", "absent", 1);
                var target = new MigratingApplication(cluster, directory, "copy", "copy", 1)) {
            target.startWorker("--await-cutover");
            ExportedState backup = exportFirstPayment(source);
            source.stopWorker();
            List<String> sourceTopics = ClusterAdmin.getResult(
                            cluster.getAdmin().listTopics().names())
                    .stream()
                    .filter(name -> name.startsWith("absent-"))
                    .toList();
            ClusterAdmin.getResult(cluster.getAdmin().deleteTopics(sourceTopics).all());
            restoreOnCopy(target, backup);

            assertThat(target.cutOver(backup, "--skip-results").requireExitCode(2))
                    .contains("lacks the topics", "add --accept-different-results --accept-missing-imports");
            target.cutOver(backup, "--skip-results", "--accept-different-results", "--accept-missing-imports")
                    .requireExitCode(0);
            assertThat(target.readResults(1)).singleElement().asString().contains("\"total_minor\":110,");
        }
    }

    @Test
    void otherOffsetsAfterTheBackupAreRefusedBeforeTheFence() throws IOException {
        try (var source = new MigratingApplication(cluster, directory, "primary", "primary", 1);
                var target = new MigratingApplication(cluster, directory, "shifted", "shifted", 1)) {
            target.startWorker("--await-cutover", "--output=primary-output");
            ExportedState backup = exportFirstPayment(source);
            try (var producer = source.beginTransaction("aborted-producer")) {
                var unused = producer.send(source.createPayment(0, "m", "aborted", 1, START_MS));
                producer.flush();
                producer.abortTransaction();
            }
            source.sendPayment(0, "m", "second", 10);
            assertThat(source.readResults(2)).hasSize(2);
            source.stopWorker();
            ClusterAdmin.getResult(
                    cluster.getAdmin().deleteTopics(List.of("primary-input")).all());
            restoreOnCopy(target, backup);

            assertThat(target.cutOver(backup).requireExitCode(2))
                    .contains("cannot check the old results", "other offsets after the backup")
                    .doesNotContain("Halted and fenced");
            assertThat(target.cutOver(backup, "--skip-results", "--accept-different-results")
                            .requireExitCode(0))
                    .contains("Halted and fenced");
            assertThat(source.readResults(3)).hasSize(3).last().asString().contains("\"total_minor\":110,");
        }
    }

    @Test
    void outputThatTrailsTheCopyIsRefused() throws IOException {
        try (var source = new MigratingApplication(cluster, directory, "original", "original", 1);
                var target = new MigratingApplication(cluster, directory, "lagging", "lagging", 1)) {
            target.startWorker("--await-cutover", "--output=original-output");
            ExportedState backup = exportFirstPayment(source);
            source.stopWorker();
            ClusterAdmin.getResult(
                    cluster.getAdmin().deleteTopics(List.of("original-input")).all());
            restoreOnCopy(target, backup);
            Path ids = Files.writeString(
                    directory.resolve("ids.csv"), "merchant_id,payment_id,timestamp_ms\nm,second," + START_MS);
            target.importFiles(List.of(ids)).requireExitCode(0);

            assertThat(target.cutOver(backup).requireExitCode(2))
                    .contains("The mirror does not show", "cannot be verified");
            ClusterAdmin.getResult(cluster.getAdmin()
                    .deleteRecords(Map.of(new TopicPartition("original-output", 0), RecordsToDelete.beforeOffset(-1)))
                    .all());
            assertThat(target.cutOver(backup, "--accept-different-results").requireExitCode(2))
                    .contains("has no result of task 0");
            target.cutOver(backup, "--accept-different-results", "--skip-results")
                    .requireExitCode(0);
        }
    }

    private static ExportedState exportFirstPayment(MigratingApplication source) throws IOException {
        source.startWorker();
        source.sendPayment(0, "m", "first", 100);
        assertThat(source.readResults(1)).hasSize(1);
        return source.exportState();
    }

    private static void restoreOnCopy(MigratingApplication target, ExportedState backup) throws IOException {
        target.importFiles(backup.listFiles("")).requireExitCode(0);
        target.sendPayment(0, "m", "first", 100);
        target.sendPayment(0, "m", "second", 10);
    }
}
