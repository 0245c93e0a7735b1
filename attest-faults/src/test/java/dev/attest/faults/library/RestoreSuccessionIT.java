package dev.attest.faults.library;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.faults.Large;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Applications that replace each other repeat no result and omit no import. */
@Large
class RestoreSuccessionIT {
    @TempDir
    static Path directory;

    @AutoClose
    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = MigratingApplication.startCluster(directory);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void exportedApplicationIsFencedAfterItsOutputIsRecreated(boolean isRepinned) throws IOException {
        String id = "repinned." + isRepinned;
        try (var source = createApplication(id, id);
                var target = createApplication(id + ".next", id)) {
            ExportedState backup = exportFirstPayment(source);
            ClusterAdmin.getResult(
                    cluster.getAdmin().deleteTopics(List.of(id + "-output")).all());
            ClusterAdmin.createTopic(cluster.getAdmin(), id + "-output", 1, Map.of());
            if (isRepinned) {
                source.runRecover("repin");
            }
            importBackup(target, backup, "--output=" + id + "-output");

            assertThat(target.cutOver(backup).requireExitCode(0)).contains("Halted and fenced application " + id);
            assertThat(source.getJob().runCommand("recover").requireExitCode(1)).contains("has replaced " + id);
        }
    }

    @Test
    void restoreIntoAnotherOutputNeedsTheImportsOfAnEarlierRestore() throws IOException {
        try (var first = createApplication("first", "first");
                var second = createApplication("second", "first");
                var third = createApplication("third", "first")) {
            ExportedState backup = exportFirstPayment(first);
            importBackup(second, backup, "--output=first-output");
            second.cutOver(backup).requireExitCode(0);
            second.importTotals("m,EUR,5000,5").requireExitCode(0);
            second.stopWorker();
            importBackup(third, backup, "--output=third-output");

            assertThat(third.cutOver(backup).requireExitCode(2)).contains("1 file(s) of first and second");
            third.importTotals("m,EUR,5000,5").requireExitCode(0);
            assertThat(third.cutOver(backup).requireExitCode(0)).doesNotContain("Halted and fenced");
            first.sendPayment(0, "m", "b", 10);
            assertThat(third.readResults(1).get(0)).contains("\"total_minor\":5110,");
        }
    }

    @Test
    void resumeReplaysTheResultsOfAResetSuccessor() throws IOException {
        try (var source = createApplication("resumed", "resumed");
                var target = createApplication("removed", "resumed")) {
            ExportedState backup = exportFirstPayment(source);
            importBackup(target, backup, "--output=resumed-output");
            target.cutOver(backup).requireExitCode(0);
            source.sendPayment(0, "m", "b", 10);
            assertThat(source.readResults(2)).hasSize(2);
            Set<String> topicNames =
                    ClusterAdmin.getResult(cluster.getAdmin().listTopics().names());
            assertThat(SuccessorSearch.describeReplacement(cluster, "resumed", topicNames))
                    .isPresent();
            resetApplication(target);
            assertThat(SuccessorSearch.describeReplacement(cluster, "resumed", topicNames))
                    .as("successor that is reset after the listing of topics")
                    .isEmpty();

            source.runRecover("resume");
            source.startWorker();
            source.sendPayment(0, "m", "c", 1);

            assertThat(source.readResults(3).get(2)).contains("\"total_minor\":111,");
        }
    }

    @Test
    void resumeWithAKeyHashOutputIsRefusedAfterALostControlTopic() throws IOException {
        try (var source = createApplication("hashed", "hashed");
                var target = createApplication("hashed.reset", "hashed");
                var restored = createApplication("hashed.restored", "hashed")) {
            ClusterAdmin.getResult(cluster.getAdmin()
                    .createPartitions(Map.of("hashed-output", NewPartitions.increaseTo(2)))
                    .all());
            ExportedState backup = exportFirstPayment(source);
            importBackup(target, backup, "--output=hashed-output");
            target.cutOver(backup).requireExitCode(0);
            source.sendPayment(0, "m", "b", 10);
            assertThat(source.readResults(2)).hasSize(2);
            resetApplication(target);
            assertThat(source.getJob().runCommand("recover", "resume").requireExitCode(1))
                    .contains("the output does not tell");
            recreateControlTopic(source);

            assertThat(source.getJob().runCommand("recover", "resume").requireExitCode(1))
                    .contains("the output does not tell");

            importBackup(restored, backup, "--output=hashed-output");
            restored.cutOver(backup).requireExitCode(0);
            source.sendPayment(0, "m", "c", 1);
            assertThat(source.readResults(3).get(2)).contains("\"total_minor\":111,");
        }
    }

    @Test
    void resumeIsRefusedIfALaterSuccessorHadAnotherOutput() throws IOException {
        try (var source = createApplication("origin", "origin");
                var earlier = createApplication("earlier", "origin");
                var later = createApplication("later", "origin")) {
            ExportedState backup = exportFirstPayment(source);
            importBackup(earlier, backup, "--output=origin-output");
            earlier.cutOver(backup).requireExitCode(0);
            importBackup(later, backup, "--output=later-output");
            earlier.waitForPublishedOffset(1);
            later.cutOver(backup, "--start-from-group=earlier").requireExitCode(0);
            source.sendPayment(0, "m", "b", 10);
            assertThat(later.readResults(1)).hasSize(1);
            later.runCommand("cutover", "--release-group", "--start-from-group=earlier")
                    .requireExitCode(0);
            resetApplication(later);
            resetApplication(earlier);

            assertThat(source.getJob().runCommand("recover", "resume").requireExitCode(1))
                    .contains("another output", "--repeat-results");
            source.runRecover("resume", "--repeat-results");
            source.startWorker();
            assertThat(source.readResults(2).get(1)).contains("\"total_minor\":110,");
        }
    }

    @Test
    void resumeIsRefusedIfAResetSuccessorHadImports() throws IOException {
        try (var source = createApplication("incomplete", "incomplete");
                var target = createApplication("importing", "incomplete")) {
            ExportedState backup = exportFirstPayment(source);
            importBackup(target, backup, "--output=incomplete-output");
            target.cutOver(backup).requireExitCode(0);
            source.sendPayment(0, "m", "b", 10);
            assertThat(source.readResults(2)).hasSize(2);
            target.importTotals("m,EUR,5000,5").requireExitCode(0);
            resetApplication(target);

            assertThat(source.getJob().runCommand("recover", "resume").requireExitCode(1))
                    .contains("import the rows again");
            source.runRecover("resume", "--repeat-results");
            source.startWorker();
            source.waitForPublishedOffset(2);
            source.importTotals("m,EUR,5000,5").requireExitCode(0);
            source.sendPayment(0, "m", "c", 1);
            assertThat(source.readResults(3).get(2)).contains("\"total_minor\":5111,");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void importOfAResetSuccessorIsNoticedAfterALostControlTopic(boolean isLostBeforeReset) throws IOException {
        String id = "unnoted-" + isLostBeforeReset;
        try (var source = createApplication(id, id);
                var target = createApplication(id + ".next", id)) {
            ExportedState backup = exportFirstPayment(source);
            importBackup(target, backup, "--output=" + id + "-output");
            target.cutOver(backup).requireExitCode(0);
            target.importTotals("m,EUR,5000,5").requireExitCode(0);
            if (isLostBeforeReset) {
                ClusterAdmin.getResult(cluster.getAdmin()
                        .deleteTopics(List.of(id + "-control"))
                        .all());
                resetApplication(target);
                ClusterAdmin.createTopic(cluster.getAdmin(), id + "-control", 1, Map.of("cleanup.policy", "compact"));
                source.runRecover("repin");
            } else {
                resetApplication(target);
                recreateControlTopic(source);
            }

            assertThat(source.getJob().runCommand("recover", "resume").requireExitCode(1))
                    .contains("import the rows again");
            source.runRecover("resume", "--repeat-results");
            assertThat(recreateControlTopic(source)).doesNotContain("halt task");
            source.startWorker();
            source.importTotals("m,EUR,5000,5").requireExitCode(0);
            source.sendPayment(0, "m", "b", 10);
            assertThat(source.readResults(2).get(1)).contains("\"total_minor\":5110,");
        }
    }

    @Test
    void resumeIsRefusedIfAResetSuccessorRevertedATotal() throws IOException {
        try (var source = createApplication("corrected", "corrected");
                var target = createApplication("reverting", "corrected")) {
            ExportedState backup = exportFirstPayment(source);
            importBackup(target, backup, "--output=corrected-output");
            source.startWorker();
            source.importTotals("m,EUR,1000,1").requireExitCode(0);
            source.importTotals("m,EUR,2000,2").requireExitCode(0);
            source.stopWorker();
            target.cutOver(backup, "--accept-missing-imports").requireExitCode(0);
            target.importTotals("m,EUR,1000,1").requireExitCode(0);
            resetApplication(target);

            assertThat(source.getJob().runCommand("recover", "resume").requireExitCode(1))
                    .contains("import the rows again");
        }
    }

    @Test
    void abandonedApplicationWithADeletedOutputIsNoSuccessor() throws IOException {
        try (var current = createApplication("current", "current");
                var abandoned = createApplication("current.abandoned", "current")) {
            current.sendPayment(0, "m", "a", 100);
            current.sendPayment(0, "m", "b", 10);
            ClusterAdmin.getResult(cluster.getAdmin()
                    .alterConsumerGroupOffsets(
                            "legacy", Map.of(new TopicPartition("current-input", 0), new OffsetAndMetadata(1)))
                    .all());
            abandoned.startWorker("--start-from-group=legacy", "--output=current-output");
            assertThat(current.readResults(1)).hasSize(1);
            abandoned.stopWorker();
            ClusterAdmin.getResult(
                    cluster.getAdmin().deleteTopics(List.of("current-output")).all());
            ClusterAdmin.createTopic(cluster.getAdmin(), "current-output", 1, Map.of());
            Path sharing =
                    Files.writeString(directory.resolve("sharing.properties"), "topics.shared.with=current.abandoned");
            current.startWorker("--config=" + sharing);
            assertThat(current.readResults(2)).hasSize(2);
            current.stopWorker();

            recreateControlTopic(current);

            current.startWorker();
            current.sendPayment(0, "m", "c", 1);
            assertThat(current.readResults(3).get(2)).contains("\"total_minor\":111,");
        }
    }

    @Test
    void laterResultHaltsNoTaskThatHasReadItsWholeInput() {
        try (var application = new MigratingApplication(cluster, directory, "partial", "partial", 2)) {
            application.startWorker();
            application.sendPayment(0, "m", "a", 100);
            application.sendPayment(1, "n", "a", 100);
            assertThat(application.readResults(2)).hasSize(2);
            application.stopWorker();
            application.sendPayment(0, "m", "b", 10);
            application.sendRecords(List.of(new ProducerRecord<>(
                    "partial-output",
                    0,
                    "m",
                    "{\"status\":\"accepted\",\"payment_id\":\"b\",\"currency\":\"EUR\",\"total_minor\":110,"
                            + "\"payment_count\":2,\"partition\":0,\"offset\":1}")));

            assertThat(recreateControlTopic(application))
                    .contains("task 0: the output has")
                    .as("halts of undamaged tasks")
                    .doesNotContain("task 1");
        }
    }

    private static String recreateControlTopic(MigratingApplication application) {
        String topic = application.getJob().getApplicationId() + "-control";
        ClusterAdmin.getResult(cluster.getAdmin().deleteTopics(List.of(topic)).all());
        ClusterAdmin.createTopic(cluster.getAdmin(), topic, 1, Map.of("cleanup.policy", "compact"));
        return application.getJob().runCommand("recover", "repin").requireExitCode(0);
    }

    private static void resetApplication(MigratingApplication application) {
        application.stopWorker();
        await().atMost(MigratingApplication.TIMEOUT)
                .untilAsserted(() ->
                        application.getJob().runCommand("reset", "--execute").requireExitCode(0));
    }

    private static MigratingApplication createApplication(String id, String inputOwner) {
        return new MigratingApplication(cluster, directory, id, inputOwner, 1);
    }

    /** Returns a backup with a total of 100. The worker of {@code source} is stopped afterwards. */
    private static ExportedState exportFirstPayment(MigratingApplication source) throws IOException {
        source.startWorker();
        source.sendPayment(0, "m", "a", 100);
        assertThat(source.readResults(1)).hasSize(1);
        source.stopWorker();
        return source.exportState();
    }

    private static void importBackup(MigratingApplication target, ExportedState backup, String outputOption)
            throws IOException {
        target.startWorker("--await-cutover", outputOption);
        target.importFiles(backup.listFiles("")).requireExitCode(0);
    }
}
