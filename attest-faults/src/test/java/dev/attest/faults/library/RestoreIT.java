package dev.attest.faults.library;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.api.Partitioner;
import dev.attest.faults.Large;
import dev.attest.faults.process.CommandResult;
import dev.attest.faults.process.Transactions;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.payments.ImportContent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restore gives the exact state, or is refused with a way on. */
@Large
class RestoreIT {
    @TempDir
    static Path directory;

    @AutoClose
    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = MigratingApplication.startCluster(directory);
    }

    @Test
    void incompleteBackupIsRefusedUntilItsLastFileIsImported() throws IOException {
        try (var source = new MigratingApplication(cluster, directory, "whole", "whole", 1);
                var target = new MigratingApplication(cluster, directory, "parts", "whole", 1)) {
            source.startWorker();
            target.startWorker("--await-cutover");
            ExportedState backup = exportAfterPayment(source, 1);
            ExportedState later = exportAfterPayment(source, 2);

            target.importFiles(backup.listFiles("ids")).requireExitCode(0);
            assertThat(target.cutOver(backup).requireExitCode(2)).contains("totals-00000.csv.gz");
            assertThat(target.importFiles(later.listFiles("totals")).requireExitCode(2))
                    .contains("not of one backup");
            assertThat(source.importFiles(later.listFiles("")).requireExitCode(2))
                    .contains("did not start at offset 2");
            Files.copy(
                    backup.listFiles("totals").get(0),
                    later.listFiles("totals").get(0),
                    StandardCopyOption.REPLACE_EXISTING);
            assertThat(target.importFiles(later.listFiles(""), "--dry-run").requireExitCode(2))
                    .contains("SHA-256");
            Files.writeString(
                    later.getPositionsFile(),
                    Files.readString(later.getPositionsFile()).replace("\n0,2,", "\n0,1,"));
            assertThat(target.cutOver(later).requireExitCode(2)).contains("row_sha256");

            target.importFiles(backup.listFiles("totals")).requireExitCode(0);
            assertThat(target.runCommand("cutover", "--from-beginning").requireExitCode(2))
                    .contains("continues at offset 1");
            target.cutOver(backup).requireExitCode(0);
            assertThat(target.readResults(1))
                    .singleElement()
                    .isEqualTo(source.readResults(2).get(1));
        }
    }

    @Test
    void groupOfTheExportedApplicationMayTrailTheBackup() throws IOException {
        try (var source = new MigratingApplication(cluster, directory, "trailing", "trailing", 1);
                var target = new MigratingApplication(cluster, directory, "successor", "trailing", 1)) {
            source.startWorker();
            target.startWorker("--await-cutover");
            ExportedState backup = exportAfterPayment(source, 1);
            source.stopWorker();
            ClusterAdmin.getResult(cluster.getAdmin()
                    .alterConsumerGroupOffsets(
                            "trailing", Map.of(new TopicPartition("trailing-input", 0), new OffsetAndMetadata(0)))
                    .all());
            target.importFiles(backup.listFiles("")).requireExitCode(0);

            target.cutOver(backup, "--start-from-group=trailing").requireExitCode(0);

            target.sendPayment(null, "m", "next", 1);
            assertThat(target.readResults(1)).singleElement().asString().contains("\"total_minor\":101,");
        }
    }

    @Test
    void otherPartitionCountAddsTheTotalsOfAMerchantInTwoTasks() throws IOException {
        try (var source = new MigratingApplication(cluster, directory, "two", "two", 2);
                var target = new MigratingApplication(cluster, directory, "three", "three", 3)) {
            source.startWorker("--partitioner=any");
            target.startWorker("--await-cutover");
            source.sendPayment(0, "m", "a", 100);
            source.sendPayment(1, "m", "b", 20);
            assertThat(source.readResults(2)).hasSize(2);
            List<Path> files = source.exportState().listFiles("");
            target.importFiles(files).requireExitCode(0);
            target.runCommand("cutover", "--from-beginning").requireExitCode(0);

            target.sendPayment(null, "m", "a", 100);
            assertThat(target.readResults(1).get(0)).contains("duplicate", "\"total_minor\":120,\"payment_count\":2,");
            assertThat(target.importFiles(files, "--partitioner=fnv1a").requireExitCode(2))
                    .contains("partitioner");
        }
    }

    /** The fixture has m0 to m5 with the payments a and 1.2E+17. m0 also has an opening balance and an untimed payment. */
    @Test
    void backupOfExportVersion1IsRestoredAndKeepsItsPayments() throws IOException {
        ExportedState backup =
                new ExportedState(Path.of("src/test/resources/backup-0.2.0").toAbsolutePath());
        try (var target = new MigratingApplication(cluster, directory, "former", "former", 2)) {
            target.startWorker("--await-cutover");
            String output = target.importFiles(backup.listFiles("")).requireExitCode(0);
            target.runCommand("cutover", "--from-beginning", "--old-input-drained")
                    .requireExitCode(0);

            target.sendPayment(null, "m0", "1.2E+17", 1);
            assertThat(target.readResults(1).get(0)).contains("duplicate", "\"total_minor\":1205,\"payment_count\":4,");
            assertThat(output).contains("completeness is unchecked");
            assertThat(target.importTotals("m0,EUR,1000,1").requireExitCode(1))
                    .contains("does not state the opening balance");
            ExportedState restored = target.exportState();
            assertThat(restored.readIds()).hasSize(13).isEqualTo(backup.readIds());
            assertThat(restored.readTotals()).isEqualTo(backup.readTotals());
            assertThat(restored.readRows("totals", "opening_total_minor")).containsExactly(List.of("unknown"));
        }
    }

    @Test
    void resizedCopyIsComparedWithTheLatestStreamTimeOfExportVersion1(@TempDir Path backup) throws IOException {
        long laterMs = MigratingApplication.START_MS + 60_000;
        Files.writeString(
                backup.resolve("positions.csv"),
                "partition,next_offset,stream_time_ms,topic_id\n0,2," + laterMs + ",cG7D2RFsQ9-w7UvEg_e5sQ\n1,1,"
                        + MigratingApplication.START_MS + ",cG7D2RFsQ9-w7UvEg_e5sQ\n");
        Path totals = Files.writeString(
                backup.resolve("totals-00000.csv"),
                "merchant_id,currency,total_minor,payment_count,partition,partition_count,export_version\nm,EUR,110,2,0,2,1\n");
        try (var target = new MigratingApplication(cluster, directory, "resized.copy", "resized.copy", 1)) {
            target.startWorker("--await-cutover");
            target.sendRecords(List.of(target.createPayment(0, "m", "first", 100, MigratingApplication.START_MS + 1)));
            target.importFiles(List.of(totals), "--partitioner=murmur2").requireExitCode(0);

            assertThat(target.runCommand("cutover", "--from-beginning").requireExitCode(2))
                    .contains("stream time of " + laterMs, "processed twice");
        }
    }

    @Test
    void backupOfExportVersion1NeedsAWindowThatHoldsItsIds(@TempDir Path backup) throws IOException {
        Files.writeString(backup.resolve("positions.csv"), "partition,next_offset,stream_time_ms\n0,2,1701000000000\n");
        Path ids = Files.writeString(
                backup.resolve("ids-00000.csv"),
                "merchant_id,payment_id,timestamp_ms,partition,partition_count,export_version\nm,a,1700000000000,0,1,1\n");
        try (var target = new MigratingApplication(cluster, directory, "narrower", "narrower", 1)) {
            target.startWorker("--await-cutover");

            assertThat(target.importFiles(List.of(ids)).requireExitCode(2)).contains("up to 1000000 s old");
        }
    }

    @Test
    void csvThatIsCutInsideItsLastQuotedFieldIsRefused() throws IOException {
        Path file = Files.writeString(
                directory.resolve("cut.csv"), "merchant_id,currency,payment_count,total_minor\nm,EUR,5,\"12");

        assertThat(CommandResult.runAttest(
                                "import",
                                "--dry-run",
                                "--bootstrap-server=" + cluster.getBootstrapServers(),
                                "--application-id=cut",
                                "--input=cut-input",
                                file.toString())
                        .requireExitCode(2))
                .contains("line 2", "Unclosed quoted field");
    }

    @Test
    void csvThatIsCutInsideItsLastUnquotedFieldIsRefused() throws IOException {
        String header = "merchant_id,currency,payment_count,total_minor\n";
        String rows = "m".repeat(230) + ",EUR,5,1200\n" + "n".repeat(214) + ",EUR,5,1200\n";
        Path file = Files.writeString(directory.resolve("unquoted.csv"), (header + rows).substring(0, 512));
        assertThat(file).content().endsWith(",EUR,5,12");

        assertThat(CommandResult.runAttest("import", "--dry-run", file.toString())
                        .requireExitCode(2))
                .contains("line 3", "its last row can be cut");

        Files.writeString(file, (header + rows).substring(0, 511) + "\n");
        CommandResult.runAttest("import", "--dry-run", file.toString()).requireExitCode(0);
    }

    @Test
    void totalThatOverflowsFailsTheImportUntilItIsCorrected() throws IOException {
        try (var application = new MigratingApplication(cluster, directory, "overflow", "overflow", 1)) {
            application.startWorker();
            application.sendPayment(null, "m", "a", 1);
            assertThat(application.readResults(1)).hasSize(1);

            assertThat(application
                            .importTotals("m,EUR," + Long.MAX_VALUE + ",5")
                            .requireExitCode(1))
                    .contains("EUR total of merchant m", "overflow");
            application.importTotals("m,EUR,1000,5").requireExitCode(0);

            application.sendPayment(null, "m", "b", 1);
            assertThat(application.readResults(2).get(1)).contains("\"total_minor\":1002,\"payment_count\":7,");
        }
    }

    @Test
    void skippedBatchFailsTheImport() throws IOException {
        try (var application = new MigratingApplication(cluster, directory, "skipped", "skipped", 2)) {
            application.startWorker("--partitioner=murmur2");
            int wrongPartition = 1 - Partitioner.MURMUR2.selectPartition("m".getBytes(UTF_8), 2);
            Path rows = Files.writeString(
                    directory.resolve("misrouted.csv"),
                    "merchant_id,payment_id,timestamp_ms,partition\nm,a,1700000000000," + wrongPartition);
            var result = CompletableFuture.supplyAsync(() -> application.importFiles(List.of(rows)));
            await().atMost(MigratingApplication.TIMEOUT)
                    .until(() -> application.readWorkerLog().contains("HALT"));

            // The partition of the preceding receipt depends on the path of the file.
            long batchOffset = new Transactions(cluster, "skipped")
                    .readTopic("skipped-import", IsolationLevel.READ_COMMITTED).stream()
                            .filter(record -> ImportContent.hasRows(record.value()))
                            .findFirst()
                            .orElseThrow()
                            .offset();
            application.runRecover(
                    "skip", "--partition=" + wrongPartition, "--topic=skipped-import", "--offset=" + batchOffset);

            assertThat(result.join().requireExitCode(1)).contains("an operator removed the batch");
        }
    }

    @Test
    void replayThatDiffersFromTheCommittedResultsIsRefused() throws IOException {
        try (var source = new MigratingApplication(cluster, directory, "decided", "decided", 1);
                var target = new MigratingApplication(cluster, directory, "diverged", "decided", 1)) {
            source.startWorker();
            target.startWorker("--await-cutover", "--output=decided-output");
            ExportedState backup = exportAfterPayment(source, 1);
            source.importTotals("m,EUR,1000,1").requireExitCode(0);
            source.sendPayment(null, "m", "later", 1);
            target.importFiles(backup.listFiles("")).requireExitCode(0);

            source.waitForPublishedOffset(2);
            source.stopWorker();

            assertThat(target.cutOver(backup, "--start-from-group=decided", "--accept-missing-imports")
                            .requireExitCode(1))
                    .contains("has another total than its committed result");

            target.cutOver(
                            backup,
                            "--start-from-group=decided",
                            "--accept-missing-imports",
                            "--accept-different-results")
                    .requireExitCode(0);
            target.sendPayment(null, "m", "next", 1);
            assertThat(source.readResults(3).get(2)).contains("\"total_minor\":102,");
        }
    }

    @Test
    void grownOutputIsRefusedUntilTheOperatorConfirmsIt() throws IOException {
        try (var source = new MigratingApplication(cluster, directory, "narrow", "narrow", 1);
                var target = new MigratingApplication(cluster, directory, "wide", "narrow", 1)) {
            source.startWorker();
            source.getJob().waitForVerdicts();
            ClusterAdmin.getResult(cluster.getAdmin()
                    .createPartitions(Map.of("narrow-output", NewPartitions.increaseTo(2)))
                    .all());
            ExportedState backup = exportAfterPayment(source, 1);
            target.startWorker("--await-cutover", "--output=narrow-output");
            target.importFiles(backup.listFiles("")).requireExitCode(0);

            assertThat(target.cutOver(backup).requireExitCode(2)).contains("out of order");

            Path positions = backup.getPositionsFile();
            Files.writeString(positions, Files.readString(positions).replaceAll("(?m)^((?:[^,]*,){3}[^,]*),.*$", "$1"));
            target.cutOver(backup).requireExitCode(0);
        }
    }

    private static ExportedState exportAfterPayment(MigratingApplication source, int paymentCount) throws IOException {
        source.sendPayment(null, "m", "p" + paymentCount, 100);
        assertThat(source.readResults(paymentCount)).hasSize(paymentCount);
        return source.exportState();
    }
}
