package dev.attest.faults.library;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import dev.attest.bench.BenchCommand;
import dev.attest.bench.peer.streams.StreamsPayments;
import dev.attest.faults.process.CommandResult;
import dev.attest.faults.process.PaymentsJob;
import dev.attest.harness.check.CheckSettings;
import dev.attest.harness.check.Checker;
import dev.attest.harness.check.WaitRecorder;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.Installation;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Moves one input topic between Kafka Streams and attest under load. One checker sees the results of all systems. */
class CutoverIT {
    private static final int PARTITION_COUNT = 4;
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final String BENCH = BenchCommand.class.getName();

    @TempDir
    static Path directory;

    @AutoClose
    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster() {
        // Kafka's default, which is part of the pause.
        cluster = LocalCluster.start(
                directory.resolve("cluster"),
                1,
                BrokerOptions.createForTests().withProperty("group.initial.rebalance.delay.ms", "3000"));
    }

    @Test
    void takesOverFromKafkaStreamsAndHandsBackUnderLoad() throws IOException {
        try (PaymentsJob job = new PaymentsJob(
                        cluster, directory, "switch", PARTITION_COUNT, Duration.ofDays(7), Workload.DEFAULT);
                ChildProcess streams = startStreams(job, "old")) {
            job.sendEvents(20_000);
            job.startLoad(settings -> settings.setRate(2_000).setTransactions(200, 0.1));
            assertThatCode(job::checkResults).as(streams::readLog).doesNotThrowAnyException();
            ChildProcess worker = job.startWorker("--await-cutover", "--start-from-group=old");
            job.waitForVerdicts();
            ExportedState snapshot = new ExportedState(directory.resolve("snapshot"));
            runBench(
                    job,
                    "streams-snapshot",
                    "--application-id=old",
                    "--directory=" + snapshot.directory(),
                    "--output=" + job.getOutputTopic());
            List<String> command = createCutoverCommand("switch", job, snapshot, "--start-from-group=old");
            assertThat(CommandResult.runCommand("", command).requireExitCode(2)).contains("run 'attest import'");
            snapshot.importInto(cluster, job.getApplicationId(), job.getInputTopic());
            command.add("--imports");
            snapshot.listFiles("").forEach(file -> command.add(file.toString()));

            ChildProcess cutover = cluster.startProcess("cutover-1", command, Map.of());
            waitForLog(cutover, "Stop the old system now");
            cutover.kill();
            worker.kill();
            // The handover is part of the state, so it needs no option and survives a rebuild.
            ChildProcess successor = job.startWorker();
            cutover = cluster.startProcess("cutover-2", command, Map.of());
            waitForLog(cutover, "Stop the old system now");
            try (Checker checker = Checker.start(
                    new CheckSettings(cluster.getBootstrapServers(), job.getInputTopic(), job.getOutputTopic()))) {
                checker.checkHistory(TIMEOUT);
                WaitRecorder waits = checker.startRecordingWaits(WaitRecorder.Origin.INPUT_VISIBLE);
                streams.stop();
                assertThat(cutover.waitForExit(TIMEOUT)).as(cutover.readLog()).isZero();
                checker.checkAllInputs(TIMEOUT);
                System.out.println("Waits during the cut-over: " + waits.summarizeAll());
            }
            job.checkResults();

            streams.start();
            waitForLog(streams, "InconsistentGroupProtocolException");
            streams.kill();
            CommandResult.runCommand("", command).requireExitCode(0);
            job.checkResults();

            successor.stop();
            ExportedState export = ExportedState.exportJob(job, directory.resolve("export"));
            runBench(job, "streams-restore", "--application-id=back", "--directory=" + export.directory());
            try (ChildProcess restored = startStreams(job, "back")) {
                job.stopLoad();
                job.resendAndCheck();
                restored.requireAlive();
            }
        }
    }

    @Test
    void restoresABackupIntoANewApplication() throws IOException {
        try (PaymentsJob job = new PaymentsJob(
                cluster, directory, "original", PARTITION_COUNT, Duration.ofDays(7), Workload.DEFAULT)) {
            ChildProcess worker = job.startWorker();
            job.sendEvents(10_000);
            job.checkResults();
            ExportedState backup = ExportedState.exportJob(job, directory.resolve("backup"));
            job.sendEvents(10_000);
            job.checkResults();
            assertThat(CommandResult.runCommand(
                                    "", createCutoverCommand("original", job, backup, "--old-system-stopped"))
                            .requireExitCode(2))
                    .contains("does not wait for a cut-over");
            await().atMost(TIMEOUT)
                    .until(() -> ClusterAdmin.getResult(cluster.getAdmin()
                                            .listConsumerGroupOffsets("original")
                                            .partitionsToOffsetAndMetadata())
                                    .entrySet()
                                    .stream()
                                    .filter(entry -> entry.getKey().topic().equals(job.getInputTopic()))
                                    .mapToLong(entry -> entry.getValue().offset())
                                    .sum()
                            == 20_000);
            worker.stop();
            job.sendEvents(10_000);

            try (ChildProcess restored = cluster.startProcess(
                    "restored",
                    createAttestCommand(
                            "restored",
                            job,
                            "payments",
                            "--await-cutover",
                            "--output=" + job.getOutputTopic(),
                            "--state-directory=" + directory.resolve("restored")),
                    Map.of())) {
                waitForLog(restored, "HANDOVER");
                backup.importInto(cluster, "restored", job.getInputTopic());
                commitOffsetsPastTheEnd("mirrored", job.getInputTopic());
                assertThat(CommandResult.runCommand(
                                        "",
                                        createCutoverCommand(
                                                "restored",
                                                job,
                                                backup,
                                                "--start-from-group=mirrored",
                                                "--old-system-stopped"))
                                .requireExitCode(2))
                        .contains("which ends at offset");
                CommandResult.runCommand(
                                "",
                                createCutoverCommand(
                                        "restored", job, backup, "--start-from-group=original", "--old-system-stopped"))
                        .requireExitCode(0);
                job.resendAndCheck();
            }
        }
    }

    /** Such offsets result from copying a group to another cluster without translating them. */
    private static void commitOffsetsPastTheEnd(String groupId, String topic) {
        Map<TopicPartition, OffsetSpec> lookups = IntStream.range(0, PARTITION_COUNT)
                .boxed()
                .collect(Collectors.toMap(index -> new TopicPartition(topic, index), index -> OffsetSpec.latest()));
        Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
        ClusterAdmin.getResult(cluster.getAdmin().listOffsets(lookups).all())
                .forEach((partition, end) -> offsets.put(partition, new OffsetAndMetadata(end.offset() + 500)));
        ClusterAdmin.getResult(
                cluster.getAdmin().alterConsumerGroupOffsets(groupId, offsets).all());
    }

    private static void waitForLog(ChildProcess process, String text) {
        await().atMost(TIMEOUT)
                .failFast(
                        () -> assertThat(process.isAlive() || process.readLog().contains(text))
                                .as(process.readLog())
                                .isTrue())
                .untilAsserted(() -> assertThat(process.readLog()).contains(text));
    }

    private static List<String> createCutoverCommand(
            String applicationId, PaymentsJob job, ExportedState snapshot, String... options) {
        List<String> command = createAttestCommand(applicationId, job, "cutover", options);
        command.add("--positions=" + snapshot.getPositionsFile());
        return command;
    }

    private static List<String> createAttestCommand(
            String applicationId, PaymentsJob job, String name, String... options) {
        List<String> command = new ArrayList<>(List.of(
                Installation.getLauncher().toString(),
                name,
                "--bootstrap-server=" + cluster.getBootstrapServers(),
                "--application-id=" + applicationId,
                "--input=" + job.getInputTopic()));
        command.addAll(List.of(options));
        return command;
    }

    private static void runBench(PaymentsJob job, String... arguments) {
        List<String> command = createJavaCommand(BENCH, arguments);
        command.addAll(
                List.of("--bootstrap-server=" + cluster.getBootstrapServers(), "--input=" + job.getInputTopic()));
        CommandResult.runCommand("", command).requireExitCode(0);
    }

    private static ChildProcess startStreams(PaymentsJob job, String applicationId) {
        return cluster.startProcess(
                applicationId,
                createJavaCommand(
                        StreamsPayments.class.getName(),
                        "bootstrap.servers=" + cluster.getBootstrapServers(),
                        "application.id=" + applicationId,
                        "state.dir=" + directory.resolve(applicationId),
                        "payments.input=" + job.getInputTopic(),
                        "payments.output=" + job.getOutputTopic()),
                Map.of());
    }

    private static List<String> createJavaCommand(String mainClass, String... arguments) {
        List<String> command = new ArrayList<>(List.of(
                ChildProcess.getJavaExecutable(),
                "-Xmx512m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-Djava.io.tmpdir=" + directory,
                "-cp",
                System.getProperty("java.class.path"),
                mainClass));
        command.addAll(List.of(arguments));
        return command;
    }
}
