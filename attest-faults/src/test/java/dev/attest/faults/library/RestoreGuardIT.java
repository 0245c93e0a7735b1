package dev.attest.faults.library;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.api.Partitioner;
import dev.attest.faults.Large;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.payments.ImportBatch;
import dev.attest.payments.ImportMarker;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restore accounts for what the exported application has done since its backup, and can still do. */
@Large
class RestoreGuardIT {
    @TempDir
    static Path directory;

    @AutoClose
    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = MigratingApplication.startCluster(directory);
    }

    @Test
    void pausedWorkerOfTheExportedApplicationCommitsNothing() throws IOException {
        try (var source = new MigratingApplication(cluster, directory, "paused", "paused", 1);
                var target = new MigratingApplication(cluster, directory, "replacement", "paused", 1)) {
            ExportedState backup = restoreOnePayment(source, target);
            source.getWorker().pause();

            target.cutOver(backup).requireExitCode(0);
            source.sendPayment(null, "m", "next", 1);
            assertThat(source.readResults(2)).hasSize(2);
            source.getWorker().resume();

            await().atMost(MigratingApplication.TIMEOUT)
                    .until(() -> source.readWorkerLog().contains("has been replaced")
                            || source.readResults(2).size() > 2);
            assertThat(source.readResults(2)).hasSize(2);
        }
    }

    @Test
    void resetRefusesAPausedWorkerUntilTheOperatorConfirmsItsEnd() {
        try (var application = new MigratingApplication(cluster, directory, "silent", "silent", 1)) {
            application.startWorker();
            application.sendPayment(null, "m", "first", 100);
            assertThat(application.readResults(1)).hasSize(1);
            application.getWorker().pause();

            assertThat(application.getJob().runCommand("reset", "--execute").requireExitCode(1))
                    .containsAnyOf("has not announced its exit", "is running");
            application.getWorker().kill();

            await().atMost(MigratingApplication.TIMEOUT)
                    .untilAsserted(() -> assertThat(application
                                    .getJob()
                                    .runCommand("reset", "--execute", "--workers-killed")
                                    .output())
                            .contains("Deleted topic silent-changelog"));
        }
    }

    @Test
    void resetOfAReplacedApplicationNamesTheFenceAndSucceedsAfterItsRelease() throws IOException {
        try (var source = new MigratingApplication(cluster, directory, "retired", "retired", 1);
                var target = new MigratingApplication(cluster, directory, "current", "retired", 1)) {
            ExportedState backup = restoreOnePayment(source, target);
            source.stopWorker();
            target.cutOver(backup, "--start-from-group=retired").requireExitCode(0);
            source.sendPayment(null, "m", "next", 1);
            assertThat(source.readResults(2)).hasSize(2);

            for (String mode : List.of("--dry-run", "--execute")) {
                await().atMost(MigratingApplication.TIMEOUT)
                        .untilAsserted(() -> assertThat(source.getJob()
                                        .runCommand("reset", mode)
                                        .requireExitCode(1))
                                .contains("attest-fence", "attest cutover --release-group --start-from-group retired"));
            }

            target.runCommand("cutover", "--release-group", "--start-from-group=retired")
                    .requireExitCode(0);
            source.getJob().runCommand("reset", "--execute").requireExitCode(0);
        }
    }

    @Test
    void resultsAfterTheGroupOffsetAreNotRepeated() throws IOException {
        try (var source = new MigratingApplication(cluster, directory, "unpublished", "unpublished", 1);
                var target = new MigratingApplication(cluster, directory, "continued", "unpublished", 1)) {
            ExportedState backup = restoreOnePayment(source, target);
            source.sendPayment(null, "m", "later", 1);
            assertThat(source.readResults(2)).hasSize(2);
            source.stopWorker();
            ClusterAdmin.getResult(cluster.getAdmin()
                    .alterConsumerGroupOffsets(
                            "unpublished", Map.of(new TopicPartition("unpublished-input", 0), new OffsetAndMetadata(1)))
                    .all());

            target.cutOver(backup, "--start-from-group=unpublished").requireExitCode(0);
            source.sendPayment(null, "m", "next", 1);

            assertThat(source.readResults(3).get(2)).contains("\"next\"", "\"total_minor\":102,");
        }
    }

    /** The output has the broker's timestamps and a result of a former input, and the last result is a rejection. */
    @Test
    void lastResultIsFoundAlthoughItDiffersFromItsPayment() throws IOException {
        try (var source = new MigratingApplication(cluster, directory, "appended", "appended", 1);
                var target = new MigratingApplication(cluster, directory, "matching", "appended", 1)) {
            ClusterAdmin.getResult(cluster.getAdmin()
                    .incrementalAlterConfigs(Map.of(
                            new ConfigResource(ConfigResource.Type.TOPIC, "appended-output"),
                            List.of(new AlterConfigOp(
                                    new ConfigEntry("message.timestamp.type", "LogAppendTime"),
                                    AlterConfigOp.OpType.SET))))
                    .all());
            source.sendRecords(List.of(new ProducerRecord<>(
                    "appended-output",
                    "m",
                    "{\"status\":\"rejected\",\"reason\":\"value is null\",\"partition\":0,\"offset\":900}")));
            ExportedState backup = restoreOnePayment(source, target);
            source.sendPayment(null, "m", "later", 1);
            source.sendPayment(0, null, "rejected", 1);
            assertThat(source.readResults(4)).hasSize(4);
            source.stopWorker();
            ClusterAdmin.getResult(cluster.getAdmin()
                    .alterConsumerGroupOffsets(
                            "appended", Map.of(new TopicPartition("appended-input", 0), new OffsetAndMetadata(1)))
                    .all());

            target.cutOver(backup, "--start-from-group=appended").requireExitCode(0);
            source.sendPayment(null, "m", "next", 1);

            assertThat(source.readResults(5).get(4)).contains("\"next\"", "\"total_minor\":102,");
        }
    }

    @Test
    void importAfterTheBackupMustBeRepeated() throws IOException {
        try (var source = new MigratingApplication(cluster, directory, "corrected", "corrected", 1);
                var target = new MigratingApplication(cluster, directory, "repeated", "corrected", 1)) {
            ExportedState backup = restoreOnePayment(source, target);
            source.sendPayment(null, "m", "later", 1);
            source.waitForPublishedOffset(2);
            source.importTotals("m,EUR,1000,1").requireExitCode(0);
            source.stopWorker();

            assertThat(target.cutOver(backup, "--start-from-group=corrected").requireExitCode(2))
                    .contains("Repeat its imports");
            target.importTotals("m,EUR,1000,1").requireExitCode(0);
            target.cutOver(backup, "--start-from-group=corrected").requireExitCode(0);

            target.sendPayment(null, "m", "next", 1);
            assertThat(source.readResults(3).get(2)).contains("\"total_minor\":1102,");
        }
    }

    @Test
    void everyImportAfterTheBackupMustBeRepeated() throws IOException {
        try (var source = new MigratingApplication(cluster, directory, "twice", "twice", 1);
                var target = new MigratingApplication(cluster, directory, "once", "twice", 1)) {
            ExportedState backup = restoreOnePayment(source, target);
            source.importTotals("repeated,EUR,1000,1").requireExitCode(0);
            source.importTotals("omitted,EUR,1000,1").requireExitCode(0);
            source.sendPayment(null, "m", "later", 1);
            source.waitForPublishedOffset(2);
            source.stopWorker();
            target.importTotals("repeated,EUR,1000,1").requireExitCode(0);

            // The evidence is in neither of these topics.
            ClusterAdmin.getResult(
                    cluster.getAdmin().deleteTopics(List.of("twice-changelog")).all());
            ClusterAdmin.getResult(cluster.getAdmin()
                    .deleteRecords(Map.of(new TopicPartition("twice-import", 0), RecordsToDelete.beforeOffset(-1)))
                    .all());

            assertThat(target.cutOver(backup, "--start-from-group=twice").requireExitCode(2))
                    .contains("Repeat its imports", "1 file(s) of twice");
            assertThat(target.cutOver(backup).requireExitCode(2)).contains("Repeat its imports");
            target.importTotals("omitted,EUR,1000,1").requireExitCode(0);
            target.cutOver(backup, "--start-from-group=twice").requireExitCode(0);
            target.sendPayment(null, "omitted", "next", 1);

            assertThat(source.readResults(3).get(2)).contains("\"total_minor\":1001,");
        }
    }

    @Test
    void repeatedTakeoverRepeatsNoResultAfterTheGroupOffset() throws IOException {
        try (var source = new MigratingApplication(cluster, directory, "trailing", "trailing", 2);
                var target = new MigratingApplication(cluster, directory, "interrupted", "trailing", 2)) {
            int partition = Partitioner.MURMUR2.selectPartition("m".getBytes(StandardCharsets.UTF_8), 2);
            ExportedState backup = restoreOnePayment(source, target);
            source.sendPayment(null, "m", "later", 1);
            assertThat(source.readResults(2)).hasSize(2);
            source.stopWorker();
            ClusterAdmin.getResult(cluster.getAdmin()
                    .alterConsumerGroupOffsets(
                            "trailing",
                            Map.of(new TopicPartition("trailing-input", partition), new OffsetAndMetadata(1)))
                    .all());
            // An interrupted command has sent the final handover only to the other task.
            ImportBatch handover = new ImportBatch();
            handover.addHandover(0, 0, true, 0);
            target.sendRecords(List.of(new ProducerRecord<>(
                    "interrupted-import",
                    1 - partition,
                    null,
                    new String(handover.toByteArray(), StandardCharsets.UTF_8))));

            target.cutOver(backup, "--start-from-group=trailing").requireExitCode(0);
            source.sendPayment(null, "m", "next", 1);

            assertThat(source.readResults(3).get(2))
                    .as("results after the repeated takeover")
                    .contains("\"next\"");
        }
    }

    @Test
    void replayOfASkippedPaymentIsRefused() throws IOException {
        try (var source = new MigratingApplication(cluster, directory, "skipping", "skipping", 1);
                var target = new MigratingApplication(cluster, directory, "accepting", "skipping", 1)) {
            ExportedState backup = restoreOnePayment(source, target);
            source.stopWorker();
            source.sendPayment(null, "m", "skipped", 1);
            source.getJob().runCommand("recover", "skip", "--partition=0", "--topic=skipping-input", "--offset=1");
            source.startWorker();
            assertThat(source.readResults(2).get(1)).contains("by an operator");
            source.waitForPublishedOffset(2);
            source.stopWorker();
            ClusterAdmin.getResult(cluster.getAdmin()
                    .alterConsumerGroupOffsets(
                            "skipping", Map.of(new TopicPartition("skipping-input", 0), new OffsetAndMetadata(1)))
                    .all());

            assertThat(target.cutOver(backup, "--start-from-group=skipping").requireExitCode(1))
                    .contains("has another status than its committed result");
            target.cutOver(backup, "--start-from-group=skipping", "--accept-different-results")
                    .requireExitCode(0);
            source.sendPayment(null, "m", "next", 1);
            assertThat(source.readResults(3).get(2)).contains("\"next\"");
        }
    }

    @Test
    void applicationRefusesItsOwnBackupWithAnotherInput() throws IOException {
        try (var source = new MigratingApplication(cluster, directory, "own", "own", 1)) {
            source.startWorker();
            source.sendPayment(null, "m", "first", 100);
            assertThat(source.readResults(1)).hasSize(1);
            List<Path> files = source.exportState().listFiles("");

            assertThat(source.getJob()
                            .runCommand(
                                    "import",
                                    "--input=own-output",
                                    "--progress-directory=" + directory,
                                    files.get(0).toString(),
                                    files.get(1).toString())
                            .requireExitCode(2))
                    .contains("does not read topic own-output");

            source.stopWorker();
            ClusterAdmin.getResult(
                    cluster.getAdmin().deleteTopics(List.of("own-input")).all());
            cluster.createTopic("own-input", 1);
            source.runRecover("repin");
            source.runRecover("resume");
            source.startWorker();
            assertThat(source.importFiles(files).requireExitCode(2)).contains("count twice");
        }
    }

    @Test
    void failedImportBlocksTheCutoverUntilItIsRepeated() throws IOException {
        try (var target = new MigratingApplication(cluster, directory, "partial", "partial", 1)) {
            target.startWorker("--await-cutover");
            String validRows = "merchant_id,payment_id,timestamp_ms\nm,a,1700000000000\n";
            Path file = Files.writeString(directory.resolve("partial.csv"), validRows + "m,b,yesterday\n");
            target.importFiles(List.of(file)).requireExitCode(2);

            assertThat(target.runCommand("cutover", "--from-beginning", "--imports=" + file)
                            .requireExitCode(2))
                    .contains("partial.csv");

            Files.writeString(file, validRows + "m,b,1700000000000\n");
            target.importFiles(List.of(file)).requireExitCode(0);
            target.runCommand("cutover", "--from-beginning", "--imports=" + file)
                    .requireExitCode(0);
            target.sendPayment(null, "m", "b", 1);
            assertThat(target.readResults(1).get(0)).contains("duplicate");
        }
    }

    @Test
    void refusedImportBlocksTheCutoverUntilItIsRepeatedOrAbandoned(@TempDir Path backup) throws IOException {
        Files.writeString(backup.resolve("positions.csv"), "partition,next_offset,stream_time_ms\n0,2,1701000000000\n");
        Path expired = Files.writeString(
                backup.resolve("ids-00000.csv"),
                "merchant_id,payment_id,timestamp_ms,partition,partition_count,export_version\nm,a,1700000000000,0,1,1\n");
        Path empty = Files.createFile(directory.resolve("empty.csv.gz"));
        Path missing = directory.resolve("missing.csv");
        try (var target = new MigratingApplication(cluster, directory, "refused", "refused", 1)) {
            target.startWorker("--await-cutover");
            for (Path file : List.of(empty, missing, expired)) {
                target.importFiles(List.of(file)).requireExitCode(2);
            }
            assertThat(target.runCommand("cutover", "--from-beginning").requireExitCode(2))
                    .contains("3 file(s)", "empty.csv.gz", "missing.csv", "ids-00000.csv", "--abandon");

            assertThat(target.importFiles(List.of(empty, expired), "--abandon").requireExitCode(0))
                    .contains("Abandoned 2 ");
            Files.writeString(missing, "merchant_id,payment_id,timestamp_ms\nm,a,1700000000000\n");
            target.importFiles(List.of(missing)).requireExitCode(0);
            target.runCommand("cutover", "--from-beginning", "--imports=" + missing)
                    .requireExitCode(0);
            target.sendPayment(null, "m", "a", 1);
            assertThat(target.readResults(1).get(0)).contains("duplicate");
        }
    }

    @Test
    void importThatNeverReachesTheApplicationBlocksTheCutover() throws IOException {
        try (var target = new MigratingApplication(cluster, directory, "unreached", "unreached", 1)) {
            target.startWorker("--await-cutover");
            Path file = Files.writeString(
                    directory.resolve("unreached.csv"), "merchant_id,payment_id,timestamp_ms\nm,a,1700000000000\n");
            target.importFiles(List.of(file), "--unknown-option").requireExitCode(2);

            assertThat(target.runCommand("cutover", "--from-beginning").exitCode())
                    .as("exit code of a cut-over without the snapshot")
                    .isNotZero();
            assertThat(target.runCommand("cutover", "--from-beginning", "--imports=" + file)
                            .requireExitCode(2))
                    .contains("are not imported", "unreached.csv");

            // A file of another machine is identified by its path.
            target.importFiles(List.of(file)).requireExitCode(0);
            Files.delete(file);
            assertThat(target.runCommand("cutover", "--from-beginning", "--imports", file.toString(), "other.csv")
                            .requireExitCode(2))
                    .contains("1 file(s)", "other.csv");
            target.runCommand("cutover", "--from-beginning", "--imports=" + file)
                    .requireExitCode(0);
        }
    }

    @Test
    void otherFileAtTheSamePathCompletesNoFailedImport() throws IOException {
        try (var target = new MigratingApplication(cluster, directory, "parts", "parts", 1)) {
            target.startWorker("--await-cutover");
            String header = "merchant_id,payment_id,timestamp_ms\n";
            Path file = Files.writeString(
                    directory.resolve("part.csv"), header + "m,invalid,yesterday\nm,first,1700000000000");
            target.importFiles(List.of(file)).requireExitCode(2);
            Files.writeString(file, header + "other,unrelated,1700000000000");
            target.importFiles(List.of(file)).requireExitCode(0);
            assertThat(target.runCommand("cutover", "--from-beginning", "--imports=" + file)
                            .requireExitCode(2))
                    .contains(file.toString(), "--abandon");

            Files.writeString(file, header + "m,first,1700000000000");
            target.importFiles(List.of(file)).requireExitCode(0);
            target.importFiles(List.of(file), "--abandon").requireExitCode(0);
            target.runCommand("cutover", "--from-beginning", "--imports=" + file)
                    .requireExitCode(0);
            target.sendPayment(0, "m", "first", 100);
            assertThat(target.readResults(1).get(0)).contains("duplicate");
        }
    }

    @Test
    void killedImportIsClosedOnceItsReplacedFileIsAbandoned() throws IOException {
        try (var target = new MigratingApplication(cluster, directory, "killed", "killed", 1);
                var consumer = new KafkaConsumer<>(
                        Map.<String, Object>of(
                                "bootstrap.servers", cluster.getBootstrapServers(), "auto.offset.reset", "earliest"),
                        new ByteArrayDeserializer(),
                        new ByteArrayDeserializer())) {
            target.startWorker("--await-cutover");
            target.getJob().waitForVerdicts();
            String header = "merchant_id,currency,total_minor,payment_count\n";
            // The invalid last row keeps the file incomplete even if the kill is late.
            Path file = Files.writeString(
                    directory.resolve("killed.csv"),
                    header + "other,EUR,5,1\n".repeat(1_000_000) + "other,EUR,invalid,1\n");
            var command = cluster.startProcess(
                    "killed-import",
                    target.createCommand("import", "--progress-directory=" + directory, file.toString()),
                    Map.of());
            consumer.assign(List.of(new TopicPartition("killed-import", 0)));
            // Only a marker has a key, and the first one other than ledgerRequest opens the import.
            byte[] ledgerRequest = ImportMarker.createClosing(0).encodeKey();
            await().pollInSameThread()
                    .atMost(MigratingApplication.TIMEOUT)
                    .untilAsserted(() -> assertThat(consumer.poll(Duration.ofMillis(100)))
                            .anyMatch(record -> record.key() != null && !Arrays.equals(record.key(), ledgerRequest)));
            command.kill();
            target.startWorker("--await-cutover");

            Files.writeString(file, header + "m,EUR,500,1\n");
            target.importFiles(List.of(file)).requireExitCode(0);
            assertThat(target.importFiles(List.of(file), "--abandon").requireExitCode(0))
                    .contains("Abandoned 1 ");
            target.runCommand("cutover", "--from-beginning", "--imports=" + file)
                    .requireExitCode(0);
            target.sendPayment(null, "m", "a", 1);
            assertThat(target.readResults(1).get(0)).contains("\"total_minor\":501,");
        }
    }

    private static ExportedState restoreOnePayment(MigratingApplication source, MigratingApplication target)
            throws IOException {
        source.startWorker();
        target.startWorker("--await-cutover", "--output=" + source.getJob().getOutputTopic());
        source.sendPayment(null, "m", "first", 100);
        assertThat(source.readResults(1)).hasSize(1);
        ExportedState backup = source.exportState();
        target.importFiles(backup.listFiles("")).requireExitCode(0);
        return backup;
    }
}
