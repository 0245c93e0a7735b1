package dev.attest.faults.library;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.attest.api.Partitioner;
import dev.attest.faults.process.CommandResult;
import dev.attest.faults.process.PaymentsJob;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.payments.ImportBatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Takes over from an old system that sends its offsets with the group ID alone. */
class TakeoverIT {
    @TempDir
    static Path directory;

    @AutoClose
    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = MigratingApplication.startCluster(directory);
    }

    @Test
    void pausedOldProducerCannotCommitAfterTheTakeover() throws Exception {
        // The group's name is a prefix of the worker's own transactional IDs.
        try (var application = new MigratingApplication(cluster, directory, "paused-new", "paused-new", 1);
                var old = application.beginTransaction("paused-0")) {
            application.sendPayment(null, "m", "a", 1);
            old.send(new ProducerRecord<>("paused-new-output", "m", "old")).get();
            commitOffset(old, "paused", application, 1);
            application.sendPayment(null, "m", "b", 1);
            application.startWorker("--start-from-group=paused");
            assertThat(application.readResults(2)).hasSize(2);

            old.beginTransaction();
            assertThatThrownBy(() -> commitOffset(old, "paused", application, 2))
                    .isInstanceOf(KafkaException.class);
        }
    }

    @Test
    void commitOfAnUnidentifiedProducerHaltsTheTask() {
        try (var application = new MigratingApplication(cluster, directory, "monitored", "monitored", 1)) {
            application.sendPayment(null, "m", "a", 1);
            commitPlainOffset("unfenced", application, 1);
            application.sendPayment(null, "m", "b", 1);
            application.startWorker("--start-from-group=unfenced");
            assertThat(application.readResults(1)).hasSize(1);

            try (var old = application.beginTransaction("unrelated-name")) {
                commitOffset(old, "unfenced", application, 2);
            }
            await().atMost(MigratingApplication.TIMEOUT)
                    .untilAsserted(() ->
                            assertThat(application.readWorkerLog()).contains("HALT", "after the handover at offset 1"));

            application.stopWorker();
            application.runRecover("resume");
            application.startWorker();
            application.sendPayment(null, "m", "c", 1);
            assertThat(application.readResults(2).get(1)).contains("\"total_minor\":2,");
        }
    }

    @Test
    void producerThatHasOnlySentOffsetsCommitsNoDuplicate() {
        assertNoDuplicate("duplicated");
    }

    @Test
    void producerThatHasWrittenNothingCommitsNoDuplicate() throws Exception {
        try (var application = new MigratingApplication(cluster, directory, "traceless", "traceless", 1);
                var old = application.beginTransaction("unidentified-traceless")) {
            application.sendPayment(null, "m", "a", 1);
            old.abortTransaction();
            commitPlainOffset("former-traceless", application, 1);
            application.sendPayment(null, "m", "b", 1);
            application.startWorker("--start-from-group=former-traceless");
            await().atMost(MigratingApplication.TIMEOUT)
                    .untilAsserted(() -> assertThat(application.readWorkerLog())
                            .containsAnyOf("[unidentified-traceless] have no visible write", "new tasks start at its"));

            old.beginTransaction();
            old.send(new ProducerRecord<>("traceless-output", "m", "b")).get();
            commitOffset(old, "former-traceless", application, 2);
            application.sendPayment(null, "m", "c", 1);

            assertThat(application.readResults(2))
                    .as("results of the payments after the handover")
                    .satisfiesExactly(
                            first -> assertThat(first).isEqualTo("b"),
                            second -> assertThat(second).contains("\"offset\":2"));
        }
    }

    @Test
    void producerWithTheGroupsNameThatHasWrittenAnotherTopicNeedsTheConfirmationOfItsStop() throws Exception {
        try (var application = new MigratingApplication(cluster, directory, "prefix", "prefix", 1);
                var old = application.beginTransaction("former-prefix.writer")) {
            old.send(new ProducerRecord<>("prefix-input", "m", "invalid")).get();
            old.commitTransaction();
            commitPlainOffset("former-prefix", application, 1);

            application.startWorker("--start-from-group=former-prefix");

            assertThat(waitForFenceOutcome(application)).contains("[former-prefix.writer] start with its name");
        }
    }

    @Test
    void openTransactionThatIncludesTheOutputNeedsTheConfirmationOfItsStop() throws Exception {
        try (var application = new MigratingApplication(cluster, directory, "included", "included", 1);
                var old = application.beginTransaction("other-name")) {
            cluster.getAdmin()
                    .createTopics(List.of(new NewTopic("other-topic", 1, (short) 1)))
                    .all()
                    .get();
            old.send(new ProducerRecord<>("other-topic", "m", "a")).get();
            // The broker adds the partition to the transaction, and then refuses the timestamp.
            assertThatThrownBy(() -> old.send(new ProducerRecord<>("included-output", 0, Long.MAX_VALUE, "m", "a"))
                            .get())
                    .hasCauseInstanceOf(InvalidTimestampException.class);
            commitPlainOffset("former-included", application, 0);

            application.startWorker("--start-from-group=former-included");

            assertThat(waitForFenceOutcome(application)).containsPattern("other-name.*] write topic included-output");
        }
    }

    private static String waitForFenceOutcome(MigratingApplication application) {
        return await().atMost(MigratingApplication.TIMEOUT)
                .until(
                        application::readWorkerLog,
                        log -> log.contains("cannot be fenced") || log.contains("new tasks start at its"));
    }

    @Test
    void unidentifiedWriterOfTheOutputNeedsTheConfirmationOfItsStop() throws Exception {
        try (var application = new MigratingApplication(cluster, directory, "shared", "shared", 1);
                var old = application.beginTransaction("anonymous")) {
            application.sendPayment(null, "m", "a", 1);
            old.send(new ProducerRecord<>("shared-output", "m", "a")).get();
            old.commitTransaction();
            commitPlainOffset("external", application, 1);
            application.sendPayment(null, "m", "b", 1);

            application.startWorker("--start-from-group=external");
            await().atMost(MigratingApplication.TIMEOUT)
                    .until(() ->
                            application.readWorkerLog().contains("cannot be fenced: the transactional IDs [anonymous]")
                                    || application.readResults(1).size() > 1);
            assertThat(application.readResults(1)).hasSize(1);
            application.stopWorker();
            application.startWorker("--start-from-group=external", "--old-system-stopped");

            assertThat(application.readResults(2)).hasSize(2);
        }
    }

    @Test
    void groupOfAnApplicationNeedsACutover() {
        try (var old = new MigratingApplication(cluster, directory, "memberless", "memberless", 1);
                var next = new MigratingApplication(cluster, directory, "refused", "memberless", 1)) {
            old.sendPayment(null, "m", "a", 1);
            old.startWorker();
            old.waitForPublishedOffset(1);

            next.startWorker("--start-from-group=memberless");

            await().atMost(MigratingApplication.TIMEOUT)
                    .until(() -> !next.getWorker().isAlive());
            assertThat(next.readWorkerLog()).contains("Add --await-cutover");
        }
    }

    private static void assertNoDuplicate(String name) {
        String groupId = "former-" + name;
        try (var application = new MigratingApplication(cluster, directory, name, name, 1);
                var old = application.beginTransaction("unidentified-" + name)) {
            application.sendPayment(null, "m", "a", 1);
            commitOffset(old, groupId, application, 1);
            application.sendPayment(null, "m", "b", 1);
            application.startWorker("--start-from-group=" + groupId);
            assertThat(application.readResults(1)).hasSize(1);

            Throwable refusal = catchThrowable(() -> {
                old.beginTransaction();
                old.send(new ProducerRecord<>(name + "-output", "m", "b")).get();
                commitOffset(old, groupId, application, 2);
            });

            assertThat(application.readResults(refusal == null ? 2 : 1))
                    .as("results of the payment after the handover")
                    .hasSize(1);
        }
    }

    @Test
    void snapshotOfTotalsTakesOverAfterTheOldSystemStopsBetweenTwoRuns() throws IOException {
        try (var application = new MigratingApplication(cluster, directory, "repeated", "repeated", 2)) {
            List<String> command =
                    prepareCutover(application, "merchant_id,currency,total_minor,payment_count\nm,EUR,100,1");
            assertThat(readAdvice(application, command, Map.of(), "Stop the old system now"))
                    .contains("Stop the old system now")
                    .doesNotContain("is HALTED");
            assertThat(application.importTotals("m,EUR,200,2").requireExitCode(2))
                    .contains("has begun to replay");

            CommandResult.runCommand("", command).requireExitCode(0);

            application.sendPayment(null, "m", "b", 1);
            assertThat(application.readResults(1)).singleElement().asString().contains("\"total_minor\":101,");
        }
    }

    @Test
    void groupThatTrailsTheReplayOfAnEarlierRunIsRefused() throws IOException {
        try (var application = new MigratingApplication(cluster, directory, "regrouped", "regrouped", 2)) {
            List<String> command =
                    prepareCutover(application, "merchant_id,currency,total_minor,payment_count\nm,EUR,100,1");
            TopicPartition input = new TopicPartition("regrouped-input", selectPartition());
            String positions = "--positions=" + directory.resolve("regrouped-positions.csv");
            String[] corrected = {positions, "--start-from-group=actual", "--old-system-stopped"};
            application.sendPayment(null, "m", "b", 1);
            assertThat(readAdvice(
                            application, command, Map.of(input, new OffsetAndMetadata(2)), "Stop the old system now"))
                    .contains("Stop the old system now");
            ClusterAdmin.getResult(cluster.getAdmin()
                    .alterConsumerGroupOffsets("actual", Map.of(input, new OffsetAndMetadata(1)))
                    .all());

            assertThat(application.runCommand("cutover", corrected).requireExitCode(2))
                    .contains("up to offset 2");
            assertThat(application
                            .runCommand("cutover", positions, "--old-system-stopped")
                            .requireExitCode(2))
                    .contains("up to offset 2");
            ClusterAdmin.getResult(cluster.getAdmin()
                    .alterConsumerGroupOffsets("actual", Map.of(input, new OffsetAndMetadata(2)))
                    .all());
            application.runCommand("cutover", corrected).requireExitCode(0);
            application.sendPayment(null, "m", "c", 1);

            assertThat(application.readResults(1)).singleElement().asString().contains("\"total_minor\":102,");
        }
    }

    @Test
    void haltedTaskKeepsTheOldSystemRunning() throws IOException {
        try (var application = new MigratingApplication(cluster, directory, "halted", "halted", 2)) {
            List<String> command = prepareCutover(
                    application,
                    IntStream.range(0, 400)
                            .mapToObj(index -> "m" + index + ",a," + MigratingApplication.START_MS)
                            .collect(Collectors.joining("\n", "merchant_id,payment_id,timestamp_ms\n", "")));
            int wrongPartition = 1 - selectPartition();
            application.sendPayment(wrongPartition, "m", "misrouted", 1);

            assertThat(readAdvice(
                            application,
                            command,
                            Map.of(new TopicPartition("halted-input", wrongPartition), new OffsetAndMetadata(1)),
                            "Keep the old system running: task " + wrongPartition))
                    .contains("Keep the old system running: task " + wrongPartition)
                    .doesNotContain("Stop the old system now");
        }
    }

    @Test
    void fenceStaysForAPendingHandoverAndReturnsWithTheWorkers() {
        try (var first = new MigratingApplication(cluster, directory, "fencing", "fencing", 1);
                var held = new MigratingApplication(cluster, directory, "pending", "fencing", 1);
                var old = first.beginTransaction("expiring")) {
            String[] release = {"--release-group", "--start-from-group=expiring"};
            first.sendPayment(null, "m", "a", 1);
            commitOffset(old, "expiring", first, 1);
            first.sendPayment(null, "m", "b", 1);
            first.startWorker("--start-from-group=expiring");
            held.startWorker("--await-cutover");
            assertThat(first.readResults(1)).hasSize(1);
            await().atMost(MigratingApplication.TIMEOUT)
                    .until(() -> held.readWorkerLog().contains("HANDOVER"));
            first.stopWorker();
            held.stopWorker();
            ImportBatch handover = new ImportBatch();
            handover.addHandover(1, 1, true, 0);
            held.sendRecords(
                    List.of(new ProducerRecord<>("pending-import", new String(handover.toByteArray(), UTF_8))));

            assertThat(held.runCommand("cutover", release).requireExitCode(2)).contains("can still take over");

            first.runCommand("cutover", release).requireExitCode(0);
            first.startWorker("--await-cutover", "--start-from-group=expiring");
            await().atMost(MigratingApplication.TIMEOUT)
                    .until(() -> !ClusterAdmin.getResult(cluster.getAdmin()
                                    .describeConsumerGroups(List.of("expiring"))
                                    .describedGroups()
                                    .get("expiring"))
                            .members()
                            .isEmpty());
        }
    }

    /** Imports a snapshot that reflects one payment of merchant m, and returns the command that takes over. */
    private static List<String> prepareCutover(MigratingApplication application, String rows) throws IOException {
        String name = application.getJob().getApplicationId();
        application.startWorker("--await-cutover");
        application.sendPayment(null, "m", "a", 100);
        application
                .importFiles(List.of(Files.writeString(directory.resolve(name + ".csv"), rows)))
                .requireExitCode(0);
        Path positions = Files.writeString(
                directory.resolve(name + "-positions.csv"),
                "partition,next_offset\n" + selectPartition() + ",1\n" + (1 - selectPartition()) + ",0\n");
        return application.createCommand(
                "cutover",
                "--positions=" + positions,
                "--start-from-group=old-" + name,
                "--imports=" + directory.resolve(name + ".csv"));
    }

    /** Runs {@code command} beside a member of the old group, until it says whether to stop that. Then ends both. */
    private static String readAdvice(
            MigratingApplication application,
            List<String> command,
            Map<TopicPartition, OffsetAndMetadata> laterOffsets,
            String expectedAdvice) {
        PaymentsJob job = application.getJob();
        try (var old = GroupStartIT.createConsumer(cluster, "old-" + job.getApplicationId(), "classic")) {
            GroupStartIT.joinGroup(old, job);
            old.commitSync(
                    Map.of(new TopicPartition(job.getInputTopic(), selectPartition()), new OffsetAndMetadata(1)));
            old.commitSync(laterOffsets);
            try (ChildProcess cutover = cluster.startProcess(job.getApplicationId() + "-cutover", command, Map.of())) {
                await().atMost(MigratingApplication.TIMEOUT)
                        .until(() -> !cutover.isAlive()
                                || cutover.readLog().contains(expectedAdvice)
                                || cutover.readLog().contains("Stop the old system"));
                return cutover.readLog();
            }
        }
    }

    private static void commitPlainOffset(String groupId, MigratingApplication application, long offset) {
        ClusterAdmin.getResult(cluster.getAdmin()
                .alterConsumerGroupOffsets(
                        groupId,
                        Map.of(
                                new TopicPartition(application.getJob().getInputTopic(), 0),
                                new OffsetAndMetadata(offset)))
                .all());
    }

    private static int selectPartition() {
        return Partitioner.MURMUR2.selectPartition("m".getBytes(UTF_8), 2);
    }

    @SuppressWarnings("removal") // Older clients send this metadata.
    private static void commitOffset(
            KafkaProducer<String, String> producer, String groupId, MigratingApplication application, long offset) {
        producer.sendOffsetsToTransaction(
                Map.of(new TopicPartition(application.getJob().getInputTopic(), 0), new OffsetAndMetadata(offset)),
                new ConsumerGroupMetadata(groupId));
        producer.commitTransaction();
    }
}
