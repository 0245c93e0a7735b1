package dev.attest.faults.library;

import static dev.attest.faults.library.MigratingApplication.START_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.faults.Large;
import dev.attest.faults.process.CommandResult;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A restore continues the history that its backup reflects, or is refused. */
@Large
class RestoreHistoryIT {

    @TempDir
    static Path directory;

    @AutoClose
    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = MigratingApplication.startCluster(directory);
    }

    @Test
    void inputWhoseLostOffsetsAreRefilledIsRefused(@TempDir Path root) throws IOException {
        try (var own = MigratingApplication.startCluster(root);
                var source = new MigratingApplication(own, root, "refilled", "refilled", 1);
                var target = new MigratingApplication(own, root, "restored", "refilled", 1)) {
            String data = own.getNodes().get(0).getDataDirectory().toString();
            restartBroker(own, List.of(List.of("cp", "-a", data, data + ".old")));
            source.startWorker();
            source.sendPayment(0, "m", "lost", 100);
            assertThat(source.readResults(1)).hasSize(1);
            source.stopWorker();
            ExportedState backup = source.exportState();
            restartBroker(own, List.of(List.of("rm", "-r", data), List.of("mv", data + ".old", data)));
            source.sendPayment(0, "m", "new", 100);
            target.startWorker("--await-cutover");
            target.importFiles(backup.listFiles("")).requireExitCode(0);

            assertThat(target.cutOver(backup).requireExitCode(2)).contains("other records below offset 1");
        }
    }

    @Test
    void applicationIsNotResumedDuringAnUnfinishedCutover() throws IOException {
        try (var source = new MigratingApplication(cluster, directory, "fenced", "fenced", 1);
                var target = new MigratingApplication(cluster, directory, "unfinished", "fenced", 1)) {
            source.startWorker();
            target.startWorker("--await-cutover", "--output=fenced-output");
            source.sendPayment(0, "m", "a", 100);
            assertThat(source.readResults(1)).hasSize(1);
            source.stopWorker();
            ExportedState backup = source.exportState();
            target.importFiles(backup.listFiles("")).requireExitCode(0);
            deleteRecords("fenced-output");
            resetGroup("fenced", 0);
            assertThat(target.cutOver(backup).requireExitCode(2)).contains("Halted and fenced");

            assertThat(source.getJob().runCommand("recover", "resume").requireExitCode(1))
                    .contains("unfinished has replaced");
            target.runRecover("resume");
        }
    }

    @Test
    void startFromTheBeginningIsRefusedAfterRetention() throws IOException {
        try (var target = new MigratingApplication(cluster, directory, "trimmed", "trimmed", 1)) {
            target.startWorker("--await-cutover");
            target.importTotals("m,EUR,1000,5").requireExitCode(0);
            target.sendPayment(0, "m", "deleted", 100);
            deleteRecords("trimmed-input");
            target.sendPayment(0, "m", "retained", 10);

            assertThat(target.runCommand("cutover", "--from-beginning").requireExitCode(2))
                    .contains("has the offsets 1 to 2", "--positions");
            Path positions = Files.writeString(directory.resolve("starts.csv"), "partition,next_offset\n0,1\n");
            target.runCommand("cutover", "--old-system-stopped", "--positions=" + positions, "--no-imports")
                    .requireExitCode(0);
            assertThat(target.readResults(1).get(0)).contains("\"total_minor\":1010,");
        }
    }

    @Test
    void exportIgnoresPartitionsThatWereAddedToTheChangelog() throws IOException {
        try (var source = new MigratingApplication(cluster, directory, "resized", "resized", 1)) {
            source.startWorker();
            source.sendPayment(0, "m", "a", 100);
            assertThat(source.readResults(1)).hasSize(1);
            source.stopWorker();
            ClusterAdmin.getResult(cluster.getAdmin()
                    .createPartitions(Map.of("resized-changelog", NewPartitions.increaseTo(2)))
                    .all());

            ExportedState backup = source.exportState();

            assertThat(backup.readRows("ids", "partition_count")).containsExactly(List.of("1"));
            assertThat(backup.readNextOffsets()).isEqualTo(Map.of(0, 1L));
        }
    }

    @Test
    void importThatTimesOutBeforeItsFirstRowPreventsTheCutover() throws IOException {
        try (var target = new MigratingApplication(cluster, directory, "waiting", "waiting", 1)) {
            target.startWorker("--await-cutover");
            target.importTotals("m,EUR,1000,5").requireExitCode(0);
            target.stopWorker();
            Path ids = Files.writeString(
                    directory.resolve("unsent.csv"), "merchant_id,payment_id,timestamp_ms\nm,a," + START_MS);
            target.runCommand("import", "--timeout=5s", "--progress-directory=" + directory, ids.toString())
                    .requireExitCode(1);
            target.startWorker("--await-cutover");

            assertThat(target.runCommand("cutover", "--from-beginning").requireExitCode(2))
                    .contains("unsent.csv");
            target.importFiles(List.of(ids)).requireExitCode(0);
            target.runCommand("cutover", "--from-beginning", "--imports=" + ids).requireExitCode(0);
        }
    }

    @Test
    void replacedApplicationResumesOnlyAfterItsSuccessorIsRemoved() throws IOException {
        try (var source = new MigratingApplication(cluster, directory, "replaced", "replaced", 1);
                var target = new MigratingApplication(cluster, directory, "successor", "replaced", 1)) {
            source.startWorker();
            target.startWorker("--await-cutover", "--output=replaced-output");
            source.sendPayment(0, "m", "a", 100);
            assertThat(source.readResults(1)).hasSize(1);
            source.stopWorker();
            ExportedState backup = source.exportState();
            target.importFiles(backup.listFiles("")).requireExitCode(0);
            target.cutOver(backup).requireExitCode(0);

            assertThat(source.getJob().runCommand("recover", "resume").requireExitCode(1))
                    .contains("successor has replaced");
            target.stopWorker();
            await().atMost(MigratingApplication.TIMEOUT)
                    .untilAsserted(() ->
                            target.getJob().runCommand("reset", "--execute").requireExitCode(0));
            source.runRecover("resume");
            source.startWorker();
            source.sendPayment(0, "m", "b", 10);
            assertThat(source.readResults(2).get(1)).contains("\"total_minor\":110,");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "input,0",
        "control,0",
        "control,1",
        "next-control,0",
        "control next-control,0",
        "control next-control,1"
    })
    void replacedApplicationStaysHaltedAfterATopicIsLost(String lostSuffixes, int laterCount) throws IOException {
        assertReplacedApplicationStaysHalted(lostSuffixes, laterCount, /* deletesResults= */ false);
    }

    private static void assertReplacedApplicationStaysHalted(
            String lostSuffixes, int laterCount, boolean deletesResults) throws IOException {
        String id = (deletesResults ? "expired" : "lost") + laterCount + "." + lostSuffixes.replaceAll("[ -]", ".");
        try (var source = new MigratingApplication(cluster, directory, id, id, 1);
                var target = new MigratingApplication(cluster, directory, id + "-next", id, 1)) {
            source.startWorker();
            target.startWorker("--await-cutover", "--output=" + id + "-output");
            source.sendPayment(0, "m", "a", 100);
            assertThat(source.readResults(1)).hasSize(1);
            source.stopWorker();
            ExportedState backup = source.exportState();
            if (laterCount > 0) {
                source.startWorker();
                source.sendPayment(0, "m", "later", 1);
                assertThat(source.readResults(2)).hasSize(2);
                source.stopWorker();
            }
            if (deletesResults) {
                deleteRecords(id + "-output");
            }
            target.importFiles(backup.listFiles("")).requireExitCode(0);
            target.cutOver(backup).requireExitCode(0);
            source.sendPayment(0, "m", "b", 10);
            target.waitForPublishedOffset(2 + laterCount);
            if (!deletesResults) {
                assertThat(source.readResults(2 + laterCount)).hasSize(2 + laterCount);
            }
            target.stopWorker();
            List<String> suffixes = List.of(lostSuffixes.split(" "));
            suffixes.forEach(suffix -> recreateTopic(id + "-" + suffix));

            if (!suffixes.contains("control")) {
                source.runRecover("repin");
            }
            assertThat(source.getJob()
                            .runCommand("recover", suffixes.contains("control") ? "repin" : "resume")
                            .requireExitCode(1))
                    .contains(id + "-next has replaced");
            target.runRecover("repin");
            target.runRecover("resume");
        }
    }

    @Test
    void applicationThatRanAfterItsBackupStaysHaltedWithoutBothControlTopics() throws IOException {
        assertReplacedApplicationStaysHalted("control next-control", 1, /* deletesResults= */ true);
    }

    @Test
    void restoreIntoAnotherOutputIsNoSuccessorAfterALostControlTopic() throws IOException {
        try (var source = new MigratingApplication(cluster, directory, "rehearsed", "rehearsed", 1);
                var target = new MigratingApplication(cluster, directory, "rehearsing", "rehearsed", 1)) {
            source.startWorker();
            target.startWorker("--await-cutover");
            source.sendPayment(0, "m", "a", 100);
            assertThat(source.readResults(1)).hasSize(1);
            source.stopWorker();
            ExportedState backup = source.exportState();
            target.importFiles(backup.listFiles("")).requireExitCode(0);
            target.cutOver(backup).requireExitCode(0);
            recreateTopic("rehearsed-control");

            assertThat(source.getJob().runCommand("recover", "repin").requireExitCode(0))
                    .contains("pin the current");
        }
    }

    @Test
    void retiredApplicationOfAFormerInputIsNoSuccessor() throws IOException {
        try (var retired = new MigratingApplication(cluster, directory, "retired", "retired", 1);
                var current = new MigratingApplication(cluster, directory, "unretired", "retired", 1)) {
            retired.startWorker();
            retired.sendPayment(0, "m", "a", 100);
            assertThat(retired.readResults(1)).hasSize(1);
            retired.stopWorker();
            recreateTopic("retired-input");
            // The output has a result of the other application, which would refuse this first start.
            Path sharing = Files.writeString(directory.resolve("retired.properties"), "topics.shared.with=retired");
            current.startWorker("--output=retired-output", "--config=" + sharing);
            current.sendPayment(0, "m", "b", 10);
            assertThat(retired.readResults(2)).hasSize(2);

            assertThat(current.getJob().runCommand("recover").requireExitCode(0))
                    .doesNotContain("has replaced");
        }
    }

    private static void recreateTopic(String topic) {
        ClusterAdmin.getResult(cluster.getAdmin().deleteTopics(List.of(topic)).all());
        ClusterAdmin.createTopic(
                cluster.getAdmin(),
                topic,
                1,
                topic.endsWith("-input") ? Map.of() : Map.of("cleanup.policy", "compact"));
    }

    private static void restartBroker(LocalCluster own, List<List<String>> commandsWhileStopped) {
        own.getBrokers().get(0).stop();
        commandsWhileStopped.forEach(
                command -> CommandResult.runCommand("", command).requireExitCode(0));
        own.getBrokers().get(0).start();
        own.waitForBrokers();
    }

    /** Deletes all records of partition 0. */
    private static void deleteRecords(String topic) {
        ClusterAdmin.getResult(cluster.getAdmin()
                .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(-1)))
                .all());
    }

    private static void resetGroup(String applicationId, long offset) {
        ClusterAdmin.getResult(cluster.getAdmin()
                .alterConsumerGroupOffsets(
                        applicationId,
                        Map.of(new TopicPartition(applicationId + "-input", 0), new OffsetAndMetadata(offset)))
                .all());
    }
}
