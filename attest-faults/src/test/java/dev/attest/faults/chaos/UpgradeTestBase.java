package dev.attest.faults.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.chaos.ClientHistory.Send;
import dev.attest.faults.process.PaymentsJob;
import dev.attest.faults.process.PreviousRelease;
import dev.attest.harness.check.CheckReport;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.Directories;
import dev.attest.harness.cluster.Installation;
import dev.attest.harness.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Workers whose release can change between their starts. */
abstract class UpgradeTestBase {
    static final int LOAD_DURATION_MS = 2_000;

    /** What an operator does during the load. */
    interface Steps {
        void runSteps(PaymentsJob job) throws Exception;
    }

    final List<ChildProcess> workers = new ArrayList<>();
    Path previousLauncher;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    /** Starts workers of {@code release}, runs {@code steps} under load, and checks as {@link ChaosIT} does. */
    void runUpgrade(PreviousRelease release, int brokerCount, Steps steps) throws Exception {
        previousLauncher = release.buildLauncher();
        try (LocalCluster cluster = LocalCluster.start(directory, brokerCount, BrokerOptions.createForTests());
                PaymentsJob job = new PaymentsJob(
                        cluster, directory, "upgrade", ChaosIT.PARTITION_COUNT, Duration.ofDays(7), ChaosIT.WORKLOAD)) {
            String servers = cluster.getBootstrapServers();
            job.setProperty("memory.budget.bytes", 4 << 20);
            for (int index = 0; index < ChaosIT.WORKER_COUNT; index++) {
                workers.add(job.startWorker(linkLauncher(index, previousLauncher)));
            }
            ClientHistory history;
            CheckReport report;
            try (RecordingReader reader = new RecordingReader(servers, job.getOutputTopic());
                    RecordedLoad load = new RecordedLoad(
                            servers, job.getInputTopic(), ChaosIT.WORKLOAD, ChaosIT.EVENTS_PER_SECOND)) {
                checkAfterLoad(job);
                steps.runSteps(job);
                List<Send> sends = load.stopAndResend();
                report = job.checkResults();
                history = new ClientHistory(sends, reader.readToEnd());
            }
            workers.forEach(ChildProcess::requireAlive);
            workers.forEach(ChildProcess::kill);

            ChaosIT.checkClientHistory(
                    job, history, report, new RecordingReader(servers, job.getOutputTopic()).readToEnd());
            ChaosIT.checkChangelog(cluster, job);
            ChaosIT.checkDisks(job);
        }
    }

    /** Resumes and restarts worker 0, whose release is below the feature level, asserts that it acquires no task, and upgrades it. */
    void resumeOlderWorker(PaymentsJob job) throws IOException, InterruptedException {
        ChildProcess oldWorker = workers.get(0);
        int logLength = oldWorker.readLog().length();
        oldWorker.resume();
        Thread.sleep(2 * LOAD_DURATION_MS);
        job.checkResults();
        oldWorker.restart();
        Thread.sleep(2 * LOAD_DURATION_MS);
        workers.get(1).restart();
        job.checkResults();
        job.waitForRunningTasks(status -> true);
        assertThat(oldWorker.readLog().substring(logLength)).doesNotContain(": REUSE:", ": REPLAY:", ": REBUILD:");
        // Any other halt fails the final check of the logs.
        oldWorker.kill();
        Files.writeString(
                oldWorker.getLogFile(),
                oldWorker
                        .readLog()
                        .replaceAll(
                                ": HALT: .*(has format version 2|'#feature level 4' has the unknown kind 0|feature level . is unknown|identity is not registered yet)",
                                ""));
        replaceWorker(0, Installation.getLauncher());
        checkAfterLoad(job);
    }

    void replaceWorker(int index, Path launcher) throws IOException {
        workers.get(index).stop();
        linkLauncher(index, launcher);
        workers.get(index).start();
    }

    static String runUpgradeCommand(PaymentsJob job, String... arguments) {
        return job.runCommand("upgrade", arguments).requireExitCode(0);
    }

    /** Kills and pauses the worker. Worker 1 also loses its disk, so each build rebuilds from the other's commits. */
    void injectFaults(PaymentsJob job, int index) throws InterruptedException {
        ChildProcess worker = workers.get(index);
        worker.requireAlive();
        worker.kill();
        if (index == 1) {
            Directories.deleteRecursively(job.getStateDirectory(index));
        }
        Thread.sleep(LOAD_DURATION_MS);
        worker.start();
        checkAfterLoad(job);
        worker.pause();
        Thread.sleep(LOAD_DURATION_MS);
        worker.resume();
        checkAfterLoad(job);
    }

    /** Waits until every worker owns a task, lets the load run, and checks the results so far. */
    static void checkAfterLoad(PaymentsJob job) throws InterruptedException {
        job.waitForRunningTasks(status -> status.workers().size() == ChaosIT.WORKER_COUNT
                && status.workers().stream().allMatch(row -> row.runningCount() > 0));
        Thread.sleep(LOAD_DURATION_MS);
        System.out.println(job.checkResults());
    }

    Path linkLauncher(int index, Path launcher) throws IOException {
        Path link = directory.resolve("attest-" + index);
        Files.deleteIfExists(link);
        return Files.createSymbolicLink(link, launcher);
    }
}
