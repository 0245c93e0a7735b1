package dev.attest.faults.library;

import static dev.attest.faults.library.MigratingApplication.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.Large;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cut-over that names no consumer group exits with 0 only for an exact state. */
@Large
class RestoreExactnessIT {
    private static final String ID_HEADER = "merchant_id,payment_id,timestamp_ms\n";

    @TempDir
    static Path directory;

    @AutoClose
    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = MigratingApplication.startCluster(directory);
    }

    @Test
    void windowThatGrewAfterTheBackupIsRequired() throws IOException {
        try (var source = new MigratingApplication(cluster, directory, "longer", "longer", 1);
                var target = new MigratingApplication(cluster, directory, "shorter", "longer", 1)) {
            target.startWorker("--await-cutover", "--output=longer-output");
            ExportedState backup = restoreFirstPayment(source, target);
            source.stopWorker();
            source.startWorker("--window=30d");
            source.sendPayment(0, "m", "second", 10);
            assertThat(source.readResults(2)).hasSize(2);

            assertThat(target.cutOver(backup).requireExitCode(2)).contains("--window 2592000s");
            target.cutOver(backup, "--accept-shorter-window").requireExitCode(0);
        }
    }

    @Test
    void newInputNeedsAllPaymentsAndImportsOfTheExportedApplication() throws IOException {
        try (var source = new MigratingApplication(cluster, directory, "unread", "unread", 1);
                var target = new MigratingApplication(cluster, directory, "resized", "resized", 2)) {
            target.startWorker("--await-cutover");
            restoreFirstPayment(source, target);
            source.importTotals("m,EUR,1000,1").requireExitCode(0);
            source.stopWorker();

            assertThat(target.runCommand("cutover", "--from-beginning").requireExitCode(2))
                    .contains("1 file(s) of unread");
            target.importTotals("m,EUR,1000,1").requireExitCode(0);
            try (var producer = source.beginTransaction("late-producer")) {
                var unused = producer.send(source.createPayment(0, "m", "second", 10, START_MS));
                producer.flush();
                assertThat(target.runCommand("cutover", "--from-beginning").requireExitCode(2))
                        .contains("an open transaction");
                producer.commitTransaction();
            }
            assertThat(target.runCommand("cutover", "--from-beginning").requireExitCode(2))
                    .contains("unread-input-0 only up to offset 1");

            target.sendPayment(null, "m", "second", 10);
            target.runCommand("cutover", "--from-beginning", "--skip-results").requireExitCode(0);
            assertThat(target.readResults(1).get(0)).contains("\"total_minor\":1110,");
        }
    }

    @Test
    void copyOfTheInputContinuesAfterTheLastPaymentOfTheBackup() throws IOException {
        try (var source = new MigratingApplication(cluster, directory, "primary", "primary", 1);
                var target = new MigratingApplication(cluster, directory, "mirror", "mirror", 1);
                var started = new MigratingApplication(cluster, directory, "started", "mirror", 1)) {
            // The copy lacks this transaction, so its offsets are lower.
            try (var producer = source.beginTransaction("aborted-producer")) {
                var unused = producer.send(source.createPayment(0, "m", "aborted", 1, START_MS));
                producer.flush();
                producer.abortTransaction();
            }
            target.startWorker("--await-cutover");
            ExportedState backup = restoreFirstPayment(source, target);
            source.stopWorker();
            assertThat(target.cutOver(backup).requireExitCode(2)).contains("0 copies", "earlier backup");
            target.sendPayment(0, "m", "first", 100);
            target.sendPayment(0, "m", "second", 10);
            started.startWorker();

            assertThat(target.runCommand("cutover", "--from-beginning").requireExitCode(2))
                    .contains("twice", "--positions");
            assertThat(started.importFiles(backup.listFiles("")).requireExitCode(2))
                    .contains("twice");
            assertThat(target.cutOver(backup).requireExitCode(2))
                    .contains("cannot check the old results", "original offset");
            target.cutOver(backup, "--skip-results", "--accept-different-results")
                    .requireExitCode(0);
            assertThat(target.readResults(1)).singleElement().asString().contains("\"second\"", "\"total_minor\":110,");
        }
    }

    @Test
    void fileOfAnotherDirectoryCompletesNoFailedImport(@TempDir Path idDirectory, @TempDir Path otherDirectory)
            throws IOException {
        try (var target = new MigratingApplication(cluster, directory, "parts", "parts", 1)) {
            target.startWorker("--await-cutover");
            Path failed = Files.writeString(idDirectory.resolve("part-0.csv"), ID_HEADER + "m,a,yesterday\n");
            Path other = Files.writeString(otherDirectory.resolve("part-0.csv"), ID_HEADER + "m,b," + START_MS);
            target.importFiles(List.of(failed)).requireExitCode(2);
            target.importFiles(List.of(other)).requireExitCode(0);

            assertThat(target.runCommand("cutover", "--from-beginning").requireExitCode(2))
                    .contains(failed.toString());
        }
    }

    @Test
    void cutoverWaitsForPaymentsThatWereCopiedToANewInput() throws IOException {
        int copyCount = 500_000;
        try (var source = new MigratingApplication(cluster, directory, "former.input", "former.input", 1);
                var target = new MigratingApplication(cluster, directory, "backlog", "backlog", 1)) {
            target.startWorker("--await-cutover");
            restoreFirstPayment(source, target);
            source.stopWorker();
            target.sendRecords(Collections.nCopies(copyCount, target.createPayment(0, "m", "second", 10, START_MS)));
            target.runCommand("cutover", "--from-beginning", "--skip-results").requireExitCode(0);

            assertThat(ClusterAdmin.getResult(cluster.getAdmin()
                            .listConsumerGroupOffsets("backlog")
                            .partitionsToOffsetAndMetadata()))
                    .hasEntrySatisfying(
                            new TopicPartition("backlog-input", 0),
                            published -> assertThat(published.offset()).isEqualTo(copyCount));
        }
    }

    @Test
    void abortedRecordsOfADeletedInputDoNotOutdateTheBackup() throws IOException {
        try (var source = new MigratingApplication(cluster, directory, "aborted", "aborted", 1);
                var target = new MigratingApplication(cluster, directory, "current", "current", 1)) {
            target.startWorker("--await-cutover");
            restoreFirstPayment(source, target);
            try (var producer = source.beginTransaction("aborted-producer")) {
                var unused = producer.send(source.createPayment(0, "m", "second", 10, START_MS));
                producer.flush();
                producer.abortTransaction();
            }
            source.waitForPublishedOffset(3);
            source.stopWorker();
            ClusterAdmin.getResult(
                    cluster.getAdmin().deleteTopics(List.of("aborted-input")).all());

            assertThat(target.runCommand("cutover", "--from-beginning").requireExitCode(2))
                    .contains("--old-input-drained")
                    .doesNotContain("has continued");
            target.runCommand("cutover", "--from-beginning", "--old-input-drained")
                    .requireExitCode(0);
        }
    }

    private static ExportedState restoreFirstPayment(MigratingApplication source, MigratingApplication target)
            throws IOException {
        source.startWorker();
        source.sendPayment(0, "m", "first", 100);
        assertThat(source.readResults(1)).hasSize(1);
        ExportedState backup = source.exportState();
        target.importFiles(backup.listFiles("")).requireExitCode(0);
        return backup;
    }
}
