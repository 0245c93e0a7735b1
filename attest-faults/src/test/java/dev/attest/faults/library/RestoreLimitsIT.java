package dev.attest.faults.library;

import static dev.attest.faults.library.MigratingApplication.START_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.faults.Large;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.migration.ApplicationTasks;
import dev.attest.migration.RetiredInput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Imports and restores with incomplete evidence. A fix of a known bug can also be a refusal. */
@Large
class RestoreLimitsIT {
    private static final String ID_HEADER = "merchant_id,payment_id,timestamp_ms\n";

    @TempDir
    static Path directory;

    @AutoClose
    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = MigratingApplication.startCluster(directory);
    }

    /** The JVM's log of loaded classes shows in which order the monitor has read the ledger and opened its clients. */
    @Test
    void workerWithoutARetiredInputOpensNoClientsForIt() {
        try (var application = createApplication("unmoved", "unmoved")) {
            application.setJavaOptions("-Xlog:class+load");
            application.startWorker();
            application.sendPayment(0, "m", "first", 100);
            assertThat(application.readResults(1)).hasSize(1);

            await().atMost(MigratingApplication.TIMEOUT).until(() -> hasLoadedClass(application, RetiredInput.class));

            assertThat(hasLoadedClass(application, ApplicationTasks.class))
                    .as("the monitor has read the changelog with a client of its own")
                    .isFalse();
        }
    }

    private static boolean hasLoadedClass(MigratingApplication application, Class<?> type) {
        return application.readWorkerLog().contains(" " + type.getName() + " source:");
    }

    @Test
    void paymentToTheOldInputAfterTheCutoverIsCounted() throws IOException {
        try (var source = createApplication("retired", "retired");
                var target = createApplication("moved", "moved")) {
            target.startWorker("--await-cutover");
            restoreFirstPayment(source, target);
            source.stopWorker();
            target.runCommand("cutover", "--from-beginning").requireExitCode(0);
            source.sendPayment(0, "m", "second", 10);
            await().atMost(MigratingApplication.TIMEOUT)
                    .untilAsserted(() ->
                            assertThat(target.readWorkerLog()).contains("HALT", "retired-input-0 from offset 1 to 2"));

            target.stopWorker();
            target.sendPayment(0, "m", "second", 10);
            target.runRecover("resume");
            target.startWorker();
            target.sendPayment(0, "m", "third", 1);

            assertThat(target.readResults(2).get(1))
                    .as("total after a late payment to the old input")
                    .contains("\"total_minor\":111,");
        }
    }

    @Test
    void inputOnAnotherClusterNeedsAConfirmationOrAnAcceptedLoss(@TempDir Path otherDirectory) throws IOException {
        try (var otherCluster = MigratingApplication.startCluster(otherDirectory);
                var source = new MigratingApplication(otherCluster, otherDirectory, "remote", "remote", 1);
                var target = createApplication("local", "local")) {
            target.startWorker("--await-cutover");
            restoreFirstPayment(source, target);
            source.stopWorker();
            source.sendPayment(0, "m", "second", 10);
            String refusal = target.runCommand("cutover", "--from-beginning", "--accept=0")
                    .requireExitCode(2);
            assertThat(refusal).contains("lacks the exported input", "--old-input-drained");

            target.sendPayment(0, "m", "second", 10);
            String hash = refusal.replaceAll("(?s).*--accept (\\w+).*", "$1");
            target.runCommand("cutover", "--from-beginning", "--accept=" + hash).requireExitCode(0);
            target.sendPayment(0, "m", "third", 1);

            assertThat(target.readResults(2).get(1)).contains("\"total_minor\":111,");
        }
    }

    @Test
    void failedComparisonLeavesNoWrongResultInANewOutput() throws IOException {
        try (var source = createApplication("compared", "compared");
                var target = createApplication("separate", "compared")) {
            target.startWorker("--await-cutover");
            ExportedState backup = restoreFirstPayment(source, target);
            source.sendPayment(0, "m", "second", 10);
            assertThat(source.readResults(2).get(1)).contains("accepted");
            source.waitForPublishedOffset(2);
            List<Path> ids =
                    List.of(Files.writeString(directory.resolve("accepted.csv"), ID_HEADER + "m,second," + START_MS));
            source.importFiles(ids).requireExitCode(0);
            source.stopWorker();
            target.importFiles(ids).requireExitCode(0);
            assertThat(target.cutOver(backup).requireExitCode(2)).contains("only after they are committed");
            assertThat(target.cutOver(backup, "--start-from-group=compared").requireExitCode(1))
                    .contains("another status");

            assertThat(target.readResults(0))
                    .as("results of the failed cut-over")
                    .noneMatch(result -> result.contains("duplicate"));
        }
    }

    @Test
    void restoreWithTheIdOfTheResetApplicationNeedsItsOutput() throws IOException {
        try (var application = createApplication("same", "same")) {
            application.startWorker();
            application.sendPayment(0, "m", "first", 100);
            assertThat(application.readResults(1)).hasSize(1);
            ExportedState backup = application.exportState();
            application.sendPayment(0, "m", "second", 10);
            assertThat(application.readResults(2)).hasSize(2);
            resetApplication(application);
            Files.move(application.getJob().getStateDirectory(0), directory.resolve("reset-state"));
            cluster.createTopic("second-output", 1);
            application.startWorker("--await-cutover", "--output=second-output");
            application.importFiles(backup.listFiles("")).requireExitCode(0);
            Path ids = Files.writeString(directory.resolve("repeated.csv"), ID_HEADER + "m,second," + START_MS);
            application.importFiles(List.of(ids)).requireExitCode(0);

            assertThat(application.cutOver(backup, "--accept-missing-imports").requireExitCode(2))
                    .contains("compared with those in same-output");
            ClusterAdmin.getResult(
                    cluster.getAdmin().deleteTopics(List.of("same-output")).all());
            assertThat(application
                            .cutOver(backup, "--accept-missing-imports", "--accept-provisional-results")
                            .requireExitCode(2))
                    .contains("cannot be verified");
        }
    }

    @Test
    void newInputNeedsTheImportsOfAResetApplication() throws IOException {
        try (var source = createApplication("unaudited", "unaudited");
                var target = createApplication("resized", "resized")) {
            target.startWorker("--await-cutover");
            restoreFirstPayment(source, target);
            resetApplication(source);

            assertThat(target.runCommand("cutover", "--from-beginning").requireExitCode(2))
                    .contains("not all known");
            target.runCommand("cutover", "--from-beginning", "--accept-missing-imports")
                    .requireExitCode(0);
        }
    }

    @Test
    void backupOfExportVersion1CountsNoPaymentOfAMirrorTwice(@TempDir Path backup) throws IOException {
        // The ID of the first payment has expired at laterMs.
        long laterMs = START_MS + Duration.ofDays(8).toMillis();
        Files.writeString(
                backup.resolve("positions.csv"),
                "partition,next_offset,stream_time_ms,topic_id\n0,2," + laterMs + ",cG7D2RFsQ9-w7UvEg_e5sQ\n");
        Path ids = Files.writeString(
                backup.resolve("ids-00000.csv"),
                "merchant_id,payment_id,timestamp_ms,partition,partition_count,export_version\nm,second," + laterMs
                        + ",0,1,1\n");
        Path totals = Files.writeString(
                backup.resolve("totals-00000.csv"),
                "merchant_id,currency,total_minor,payment_count,partition,partition_count,export_version\nm,EUR,110,2,0,1,1\n");
        try (var target = createApplication("mirror", "mirror")) {
            target.startWorker("--await-cutover");
            target.sendRecords(List.of(
                    target.createPayment(0, "m", "first", 100, START_MS),
                    target.createPayment(0, "m", "second", 10, laterMs),
                    target.createPayment(0, "m", "third", 1, laterMs)));
            target.importFiles(List.of(ids, totals)).requireExitCode(0);
            assertThat(target.runCommand("cutover", "--from-beginning").requireExitCode(2))
                    .contains("processed twice");
            String positions =
                    "--positions=" + Files.writeString(directory.resolve("mirror.csv"), "partition,next_offset\n0,2\n");
            assertThat(target.runCommand("cutover", positions, "--old-system-stopped")
                            .requireExitCode(2))
                    .contains("cannot check the old results");
            target.runCommand(
                            "cutover",
                            positions,
                            "--old-system-stopped",
                            "--skip-results",
                            "--accept-different-results",
                            "--accept-missing-imports")
                    .requireExitCode(0);

            assertThat(readResultsUntil(target, "third"))
                    .last()
                    .asString()
                    .as("total after the start of the mirror")
                    .contains("\"total_minor\":111,");
        }
    }

    @Test
    void replacedApplicationWithoutItsControlTopicRepeatsNoResultOfAResetSuccessor() throws IOException {
        try (var source = createApplication("replaced", "replaced");
                var target = createApplication("removed", "replaced")) {
            target.startWorker("--await-cutover", "--output=replaced-output");
            ExportedState backup = restoreFirstPayment(source, target);
            source.stopWorker();
            target.cutOver(backup).requireExitCode(0);
            source.sendPayment(0, "m", "second", 10);
            assertThat(source.readResults(2)).hasSize(2);
            ClusterAdmin.getResult(
                    cluster.getAdmin().deleteTopics(List.of("replaced-control")).all());
            ClusterAdmin.createTopic(cluster.getAdmin(), "replaced-control", 1, Map.of("cleanup.policy", "compact"));
            resetApplication(target);
            source.runRecover("repin");
            source.runRecover("resume");
            source.startWorker();
            source.sendPayment(0, "m", "third", 1);

            assertThat(readResultsUntil(source, "third"))
                    .as("results of three payments")
                    .hasSize(3);
        }
    }

    @Test
    void restoreWithTheIdOfAResetSuccessorOmitsNoImport() throws IOException {
        try (var source = createApplication("origin", "origin");
                var target = createApplication("reused", "origin")) {
            target.startWorker("--await-cutover", "--output=origin-output");
            ExportedState backup = restoreFirstPayment(source, target);
            source.stopWorker();
            target.cutOver(backup).requireExitCode(0);
            target.importTotals("m,EUR,5000,5").requireExitCode(0);
            resetApplication(target);
            Files.move(target.getJob().getStateDirectory(0), directory.resolve("former-state"));
            target.startWorker("--await-cutover", "--output=origin-output");
            target.importFiles(backup.listFiles("")).requireExitCode(0);
            assertThat(target.cutOver(backup).requireExitCode(2))
                    .contains("imports of application reused are not all known");
            target.importTotals("m,EUR,5000,5").requireExitCode(0);
            target.cutOver(backup, "--accept-missing-imports").requireExitCode(0);
            source.sendPayment(0, "m", "second", 10);

            assertThat(source.readResults(2).get(1))
                    .as("total with the reset successor's import")
                    .contains("\"total_minor\":5110,");
        }
    }

    @Test
    void backupOfExportVersion1NeedsItsImportsAndRepeatsNoResult(@TempDir Path backupDirectory) throws IOException {
        try (var source = createApplication("unnamed", "unnamed");
                var target = createApplication("continued", "unnamed");
                var resized = createApplication("enlarged", "enlarged")) {
            source.startWorker();
            target.startWorker("--await-cutover", "--output=unnamed-output");
            resized.startWorker("--await-cutover");
            source.sendPayment(0, "m", "first", 100);
            source.sendPayment(0, "m", "second", 10);
            assertThat(source.readResults(2)).hasSize(2);
            var input = ClusterAdmin.getResult(cluster.getAdmin()
                            .describeTopics(List.of("unnamed-input"))
                            .allTopicNames())
                    .get("unnamed-input");
            ExportedState backup = new ExportedState(backupDirectory);
            Files.writeString(
                    backup.getPositionsFile(),
                    "partition,next_offset,stream_time_ms,topic_id\n0,1," + START_MS + "," + input.topicId() + "\n");
            List<Path> totals = List.of(
                    Files.writeString(
                            backupDirectory.resolve("totals-00000.csv"),
                            "merchant_id,currency,total_minor,payment_count,partition,partition_count,export_version\nm,EUR,100,1,0,1,1\n"));
            resized.importFiles(totals).requireExitCode(0);
            assertThat(resized.runCommand("cutover", "--from-beginning", "--skip-results")
                            .requireExitCode(2))
                    .contains("not all known", "continued and unnamed");

            resetApplication(source);
            target.importFiles(totals).requireExitCode(0);
            assertThat(target.cutOver(backup).requireExitCode(2)).contains("not all known");
            target.cutOver(backup, "--accept-missing-imports").requireExitCode(0);
            source.sendPayment(0, "m", "third", 1);
            assertThat(readResultsUntil(source, "third"))
                    .hasSize(3)
                    .last()
                    .asString()
                    .contains("\"total_minor\":111,");
        }
    }

    @Test
    void outdatedBackupOfADeletedInputIsRefused() throws IOException {
        try (var source = createApplication("outdated", "outdated");
                var target = createApplication("recreated", "recreated")) {
            target.startWorker("--await-cutover");
            restoreFirstPayment(source, target);
            source.sendPayment(0, "m", "second", 10);
            assertThat(source.readResults(2)).hasSize(2);
            source.stopWorker();
            ClusterAdmin.getResult(
                    cluster.getAdmin().deleteTopics(List.of("outdated-input")).all());

            assertThat(target.runCommand("cutover", "--from-beginning", "--old-input-drained")
                            .requireExitCode(2))
                    .contains("Application outdated has continued to offset 2");
            target.sendPayment(0, "m", "second", 10);
            target.runCommand("cutover", "--from-beginning", "--skip-results").requireExitCode(0);
            assertThat(target.readResults(1).get(0)).contains("\"total_minor\":110,");
        }
    }

    @Test
    void resumeReleasesTheGroupFenceOfAResetSuccessor() throws IOException {
        try (var source = createApplication("resumed", "resumed");
                var target = createApplication("abandoned", "resumed")) {
            target.startWorker("--await-cutover", "--output=resumed-output");
            ExportedState backup = restoreFirstPayment(source, target);
            source.waitForPublishedOffset(1);
            source.stopWorker();
            target.cutOver(backup, "--start-from-group=resumed").requireExitCode(0);
            resetApplication(target);
            source.runRecover("resume");

            var groups = ClusterAdmin.getResult(cluster.getAdmin()
                    .describeConsumerGroups(List.of("resumed"))
                    .all());
            assertThat(groups.get("resumed").members()).isEmpty();
            source.startWorker();
            source.importTotals("m,EUR,5000,5").requireExitCode(0);
        }
    }

    @Test
    void noImportOvertakesTheReplayIntoANewOutput() throws IOException {
        int backlogCount = 1_000_000;
        try (var source = createApplication("backlog", "backlog");
                var finished = createApplication("finished", "backlog")) {
            finished.startWorker("--await-cutover");
            ExportedState backup = restoreFirstPayment(source, finished);
            source.stopWorker();
            source.sendRecords(Collections.nCopies(backlogCount, source.createPayment(0, "m", "first", 100, START_MS)));
            finished.cutOver(backup).requireExitCode(0);
            assertThat(fetchPublishedOffset("finished", "backlog-input")).isEqualTo(backlogCount + 1);
        }
    }

    @Test
    void importAfterAKilledCutoverIsRefused() throws IOException {
        // The quota makes a replay last for minutes, and small fetches keep each throttle time short.
        Path smallFetches = Files.writeString(
                directory.resolve("small-fetches.properties"), "consumer.max.partition.fetch.bytes=32768\n");
        try (var source = createApplication("lagging", "lagging");
                var repeated = createApplication("interrupted", "lagging");
                var unrepeated = createApplication("unrepeated", "lagging")) {
            repeated.startWorker("--await-cutover", "--config=" + smallFetches);
            unrepeated.startWorker("--await-cutover", "--config=" + smallFetches);
            ExportedState backup = restoreFirstPayment(source, repeated);
            unrepeated.importFiles(backup.listFiles("")).requireExitCode(0);
            source.stopWorker();
            source.sendRecords(Collections.nCopies(500_000, source.createPayment(0, "m", "first", 100, START_MS)));
            // The replay ends with a transaction marker.
            try (var producer = source.beginTransaction("lagging-producer")) {
                var unused = producer.send(source.createPayment(0, "m", "last", 10, START_MS));
                producer.commitTransaction();
            }
            List<Path> ids = List.of(Files.writeString(
                    directory.resolve("replayed-ids.csv"),
                    "merchant_id,payment_id,timestamp_ms\nm,last," + START_MS + "\n"));

            setInputByteRate(repeated, 200_000.0);
            killCutoverAfterTakeover(repeated, backup, "lagging-input");
            assertThat(repeated.importFiles(ids).requireExitCode(2)).contains("Repeat 'attest cutover'");
            setInputByteRate(repeated, null);
            repeated.cutOver(backup).requireExitCode(0);
            repeated.importFiles(ids).requireExitCode(0);
            assertThat(repeated.exportState().readRows("totals", "total_minor")).containsExactly(List.of("110"));

            // A finished replay permits imports, although no command has seen its end.
            setInputByteRate(unrepeated, 200_000.0);
            killCutoverAfterTakeover(unrepeated, backup, "lagging-input");
            setInputByteRate(unrepeated, null);
            await().atMost(MigratingApplication.TIMEOUT)
                    .until(() -> fetchPublishedOffset("unrepeated", "lagging-input") >= 500_002);
            unrepeated.importFiles(ids).requireExitCode(0);
        }
    }

    @Test
    void longerWindowAfterAKilledCutoverChangesNoReplayedPayment() throws IOException {
        Path smallFetches = Files.writeString(
                directory.resolve("window-fetches.properties"), "consumer.max.partition.fetch.bytes=32768\n");
        try (var source = createApplication("recurring", "recurring");
                var target = createApplication("lengthened", "recurring")) {
            long firstMs = System.currentTimeMillis() - Duration.ofDays(10).toMillis();
            var first = source.createPayment(0, "m", "first", 100, firstMs);
            source.startWorker();
            target.startWorker("--await-cutover", "--config=" + smallFetches);
            source.sendRecords(List.of(first));
            assertThat(source.readResults(1)).hasSize(1);
            ExportedState backup = source.exportState();
            target.importFiles(backup.listFiles("")).requireExitCode(0);
            source.stopWorker();
            source.sendRecords(Collections.nCopies(500_000, first));
            source.sendRecords(List.of(source.createPayment(
                    0, "m", "first", 10, firstMs + Duration.ofDays(8).toMillis())));
            setInputByteRate(target, 200_000.0);
            killCutoverAfterTakeover(target, backup, "recurring-input");

            target.stopWorker();
            setInputByteRate(target, null);
            target.startWorker("--window=30d");
            await().atMost(MigratingApplication.TIMEOUT)
                    .until(() -> fetchPublishedOffset("lengthened", "recurring-input") >= 500_002);

            assertThat(target.exportState().readRows("totals", "total_minor"))
                    .as("total after a longer window")
                    .containsExactly(List.of("110"));
        }
    }

    /** Sets the quota of the worker's input readers, whose client IDs end with a counter. Null removes it. */
    private static void setInputByteRate(MigratingApplication application, Double bytesPerSecond) {
        String prefix = application.getJob().getApplicationId() + "-input-";
        var limit = List.of(new ClientQuotaAlteration.Op("consumer_byte_rate", bytesPerSecond));
        var quotas = IntStream.range(0, 100)
                .mapToObj(index ->
                        new ClientQuotaAlteration(new ClientQuotaEntity(Map.of("client-id", prefix + index)), limit))
                .toList();
        ClusterAdmin.getResult(cluster.getAdmin().alterClientQuotas(quotas).all());
    }

    private static void killCutoverAfterTakeover(
            MigratingApplication application, ExportedState backup, String inputTopic) {
        List<String> command = application.createCommand(
                "cutover", "--old-system-stopped", "--positions=" + backup.getPositionsFile());
        String id = application.getJob().getApplicationId();
        try (var cutover = cluster.startProcess(id + "-cutover", command, Map.of())) {
            // Only the final handover lets the task pass the backup's offset.
            await().atMost(MigratingApplication.TIMEOUT).until(() -> fetchPublishedOffset(id, inputTopic) > 1);
            cutover.kill();
        }
    }

    private static long fetchPublishedOffset(String applicationId, String topic) {
        var published = ClusterAdmin.getResult(cluster.getAdmin()
                        .listConsumerGroupOffsets(applicationId)
                        .partitionsToOffsetAndMetadata())
                .get(new TopicPartition(topic, 0));
        return published == null ? 0 : published.offset();
    }

    private static MigratingApplication createApplication(String id, String inputOwner) {
        return new MigratingApplication(cluster, directory, id, inputOwner, 1);
    }

    /** Imports a backup of {@code source} with a total of 100 into {@code target}. */
    private static ExportedState restoreFirstPayment(MigratingApplication source, MigratingApplication target)
            throws IOException {
        source.startWorker();
        source.sendPayment(0, "m", "first", 100);
        assertThat(source.readResults(1)).hasSize(1);
        ExportedState backup = source.exportState();
        target.importFiles(backup.listFiles("")).requireExitCode(0);
        return backup;
    }

    private static List<String> readResultsUntil(MigratingApplication application, String paymentId) {
        return await().atMost(MigratingApplication.TIMEOUT)
                .until(
                        () -> application.readResults(1),
                        results -> results.stream().anyMatch(result -> result.contains("\"" + paymentId + "\"")));
    }

    private static void resetApplication(MigratingApplication application) {
        application.stopWorker();
        await().atMost(MigratingApplication.TIMEOUT)
                .untilAsserted(() ->
                        application.getJob().runCommand("reset", "--execute").requireExitCode(0));
    }
}
