package dev.attest.faults.process;

import static dev.attest.task.Verdict.Kind.REBUILD;
import static dev.attest.task.Verdict.Kind.REPLAY;
import static dev.attest.task.Verdict.Kind.REUSE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.Directories;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.IdStyle;
import dev.attest.harness.load.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One worker without standbys restarts on its own disk: intact, damaged or empty. */
class DiskRecoveryIT {
    private static final int PARTITION_COUNT = 4;
    private static final Duration WEEK = Duration.ofDays(7);

    @TempDir
    static Path directory;

    @AutoClose
    static LocalCluster cluster;

    @BeforeAll
    static void startBroker() {
        cluster = LocalCluster.start(directory, 1, BrokerOptions.createForTests());
    }

    @Test
    void keepsUncommittedIdsOffTheDiskAndReusesItAfterKills() throws IOException {
        try (PaymentsJob job = createJob("reuse", WEEK)) {
            // On an idle machine, a transaction of one request commits before the signal that should pause it arrives.
            job.setProperty("producer.batch.size", 1 << 10);
            Transactions transactions = new Transactions(cluster, job.getApplicationId());
            ChildProcess worker = job.startWorker();
            for (int round = 0; round < 3; round++) {
                job.startLoad(load -> load.setRate(10_000));
                waitForFlushesAndMerges(job);
                String transactionalId = transactions.pauseInTransaction(
                        worker, () -> transactions.hasUncommittedRecords(job.getOutputTopic()));
                worker.kill();
                job.stopLoad();
                transactions.fenceProducer(transactionalId);

                Set<String> committed = readOutputIds(job, IsolationLevel.READ_COMMITTED);
                assertThat(readOutputIds(job, IsolationLevel.READ_UNCOMMITTED))
                        .as("IDs including aborted ones")
                        .hasSizeGreaterThan(committed.size());
                Set<String> onDisk = DiskScan.findIds(job.getStateDirectory(0));
                assertThat(onDisk).as("IDs on disk").isNotEmpty();
                onDisk.removeAll(committed);
                assertThat(onDisk).as("uncommitted IDs on disk").isEmpty();

                worker.start();
                assertThat(job.waitForVerdicts()).isSubsetOf(REUSE, REPLAY);
                job.checkResults();
            }
            job.resendAndCheck();
            job.requireNoWipe();
        }
    }

    @Test
    void rebuildsOnlyADamagedTask() throws IOException {
        try (PaymentsJob job = createJob("damage", WEEK)) {
            ChildProcess worker = job.startWorker();
            job.sendEvents(40_000);
            job.checkResults();
            assertThat(worker.stop()).isZero();
            String stateOption = "--state-directory=" + job.getStateDirectory(0);
            job.runCommand("verify", stateOption, "--deep").requireExitCode(0);

            rewriteLargestRun(job.getTaskDirectory(0, 2), content -> Arrays.copyOf(content, content.length / 2));
            assertThat(CommandResult.runAttest("inspect", stateOption).output())
                    .containsPattern("(?m)^damage +2 +DAMAGED")
                    .containsPattern("(?m)^damage +1 +INTACT");
            worker.start();
            assertThat(job.waitForVerdicts()).containsExactly(REUSE, REUSE, REBUILD, REUSE);
            job.resendAndCheck();
            assertThat(worker.stop()).isZero();

            // A flipped bit passes the check at open, and must be found before its block is used.
            rewriteLargestRun(job.getTaskDirectory(0, 1), content -> {
                content[content.length / 2] ^= 1;
                return content;
            });
            assertThat(job.runCommand("verify", stateOption, "--deep").requireExitCode(1))
                    .containsPattern("(?m)^1 +REBUILD")
                    .contains("3 of 4");
            worker.start();
            job.resendAndCheck();
            job.waitForRunningTasks(status -> status.tasks().get(1).verdict().kind() == REBUILD);
            assertThat(job.waitForVerdicts()).containsExactly(REUSE, REBUILD, REUSE, REUSE);
            job.resendAndCheck();
        }
    }

    @Test
    void rebuildsADeletedDirectoryBeforeAndAfterTheChangelogIsTruncated() {
        try (PaymentsJob job = createJob("deleted", Duration.ofMinutes(10))) {
            job.setProperty("changelog.truncation.delay.ms", 0);
            ChildProcess worker = job.startWorker();
            long startMs = System.currentTimeMillis() - Duration.ofDays(6).toMillis();
            // The window spans 20,000 events.
            job.startLoad(load -> load.setRate(10_000).setEventTime(startMs, 30));
            waitForFlushesAndMerges(job);
            job.stopLoad();
            job.checkResults();
            restartWithoutState(job, worker);

            job.startLoad(load -> load.setRate(10_000).setEventTime(startMs, 30));
            ClusterAdmin.waitUntil("truncated changelogs", () -> isEveryChangelogTruncated(job));
            job.stopLoad();
            job.checkResults();
            restartWithoutState(job, worker);
            // These repeat payments from before the rebuild, both inside and outside the window.
            job.startLoad(load -> load.setRate(10_000).setEventTime(startMs, 30));
            waitForFlushesAndMerges(job);
            job.stopLoad();
            job.resendAndCheck();
        }
    }

    /** Damages one file. A file that the manifest does not name, such as a cancelled merge's output, is never read. */
    private static void rewriteLargestRun(Path taskDirectory, UnaryOperator<byte[]> damage) throws IOException {
        String manifestHex = HexFormat.of().formatHex(Files.readAllBytes(taskDirectory.resolve("MANIFEST")));
        Path run = DiskScan.listFiles(taskDirectory).stream()
                .filter(DiskRecoveryIT::isDataFile)
                .filter(file -> manifestHex.contains(encodeFileId(file)))
                .max(Comparator.comparingLong(file -> file.toFile().length()))
                .orElseThrow();
        Files.write(run, damage.apply(Files.readAllBytes(run)));
    }

    /** Returns the ID in the name of {@code run} as the manifest stores it, in little-endian order. */
    private static String encodeFileId(Path run) {
        long id = HexFormat.fromHexDigitsToLong(run.getFileName().toString(), 0, 16);
        return HexFormat.of().toHexDigits(Long.reverseBytes(id));
    }

    private static boolean isDataFile(Path file) {
        return file.toString().endsWith(".run");
    }

    private static void restartWithoutState(PaymentsJob job, ChildProcess worker) {
        worker.kill();
        Directories.deleteRecursively(job.getStateDirectory(0));
        worker.start();
        assertThat(job.waitForVerdicts()).containsOnly(REBUILD);
    }

    private static boolean isEveryChangelogTruncated(PaymentsJob job) {
        Map<TopicPartition, OffsetSpec> request = IntStream.range(0, PARTITION_COUNT)
                .boxed()
                .collect(Collectors.toMap(
                        index -> new TopicPartition(job.getApplicationId() + "-changelog", index),
                        index -> OffsetSpec.earliest()));
        return ClusterAdmin.getResult(cluster.getAdmin().listOffsets(request).all()).values().stream()
                .allMatch(start -> start.offset() > 0);
    }

    /** Waits until several files have appeared and been deleted again, which only a merge does. */
    private static void waitForFlushesAndMerges(PaymentsJob job) {
        Set<Path> seenFiles = new HashSet<>();
        ClusterAdmin.waitUntil("merges", () -> {
            List<Path> files = DiskScan.listFiles(job.getStateDirectory(0));
            files.stream().filter(DiskRecoveryIT::isDataFile).forEach(seenFiles::add);
            return seenFiles.stream().filter(file -> !files.contains(file)).count() >= 4;
        });
    }

    private static Set<String> readOutputIds(PaymentsJob job, IsolationLevel isolation) {
        return new Transactions(cluster, job.getApplicationId())
                .readTopic(job.getOutputTopic(), isolation).stream()
                        .flatMap(record -> DiskScan.findIds(record.value()).stream())
                        .collect(Collectors.toSet());
    }

    private static PaymentsJob createJob(String applicationId, Duration window) {
        Workload workload = Workload.DEFAULT
                .withMerchants(2000, 0.5)
                .withDuplicateShare(0.1)
                .withIdStyle(IdStyle.PREFIXED);
        PaymentsJob job = new PaymentsJob(cluster, directory, applicationId, PARTITION_COUNT, window, workload);
        // A budget this small makes the store flush and merge all the time.
        job.setProperty("memory.budget.bytes", 2 << 20);
        return job;
    }
}
