package dev.attest.faults.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.chaos.ClientHistory.Send;
import dev.attest.faults.process.PaymentsJob;
import dev.attest.faults.process.PreviousRelease;
import dev.attest.harness.check.CheckReport;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.Directories;
import dev.attest.harness.cluster.Installation;
import dev.attest.harness.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Upgrades from 0.1.0 under load, rolls back, upgrades again, and checks as {@link ChaosIT} does. */
class RollingUpgradeIT {
    private static final int LOAD_DURATION_MS = 2_000;

    private final List<ChildProcess> workers = new ArrayList<>();

    private Path previousLauncher;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    PreviousRelease getRelease() {
        return PreviousRelease.VERSION_0_1_0;
    }

    /** Returns the halt of that release's worker above its feature level. */
    String getRefusalPattern() {
        return "(has format version 2|identity is not registered yet)";
    }

    private String describeOldLevel() {
        return "Feature level: " + getRelease().getFeatureLevel();
    }

    @Test
    void upgradeWithFaultsKeepsEveryPromise() throws Exception {
        previousLauncher = getRelease().buildLauncher();
        try (LocalCluster cluster = LocalCluster.start(directory, 3, BrokerOptions.createForTests());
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
                upgradeWithFaults(job);
                rollBack(job);
                raiseLevelWhileOldWorkerIsPaused(job);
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

    private void upgradeWithFaults(PaymentsJob job) throws IOException, InterruptedException {
        replaceWorker(0, Installation.getLauncher());
        checkAfterLoad(job);
        injectFaults(job, 0);
        injectFaults(job, 1);
        assertThat(runUpgradeCommand(job, "hold")).contains(describeOldLevel(), "Feature level 4 waits for");
        for (int index = 1; index < workers.size(); index++) {
            replaceWorker(index, Installation.getLauncher());
            checkAfterLoad(job);
        }
        assertThat(runUpgradeCommand(job, "remove", "--absent"))
                .contains(describeOldLevel(), "is held")
                .doesNotContain("waits for");
    }

    /** The previous release reuses the files and reads the records that this one wrote. */
    private void rollBack(PaymentsJob job) throws IOException, InterruptedException {
        for (int index = 0; index < workers.size(); index++) {
            replaceWorker(index, previousLauncher);
        }
        checkAfterLoad(job);
        job.requireNoWipe();
    }

    private void raiseLevelWhileOldWorkerIsPaused(PaymentsJob job) throws IOException, InterruptedException {
        runUpgradeCommand(job, "release");
        for (int index = 1; index < workers.size(); index++) {
            replaceWorker(index, Installation.getLauncher());
        }
        checkAfterLoad(job);
        ChildProcess oldWorker = workers.get(0);
        oldWorker.pause();
        job.waitForRunningTasks(status -> status.workers().size() < workers.size());
        Thread.sleep(2 * LOAD_DURATION_MS);
        assertThat(runUpgradeCommand(job, "show"))
                .contains(
                        describeOldLevel(),
                        "absent, up to level " + getRelease().getFeatureLevel());
        runUpgradeCommand(job, "remove", "--absent");
        ClusterAdmin.waitUntil(
                "feature level 4", () -> runUpgradeCommand(job, "show").contains("Feature level: 4"));
        job.checkResults();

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
                oldWorker.getLogFile(), oldWorker.readLog().replaceAll(": HALT: .*" + getRefusalPattern(), ""));
        replaceWorker(0, Installation.getLauncher());
        checkAfterLoad(job);
        injectFaults(job, 1);
    }

    private void replaceWorker(int index, Path launcher) throws IOException {
        workers.get(index).stop();
        linkLauncher(index, launcher);
        workers.get(index).start();
    }

    private static String runUpgradeCommand(PaymentsJob job, String... arguments) {
        return job.runCommand("upgrade", arguments).requireExitCode(0);
    }

    /** Kills and pauses the worker. Worker 1 also loses its disk, so each build rebuilds from the other's commits. */
    private void injectFaults(PaymentsJob job, int index) throws InterruptedException {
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
    private static void checkAfterLoad(PaymentsJob job) throws InterruptedException {
        job.waitForRunningTasks(status -> status.workers().size() == ChaosIT.WORKER_COUNT
                && status.workers().stream().allMatch(row -> row.runningCount() > 0));
        Thread.sleep(LOAD_DURATION_MS);
        System.out.println(job.checkResults());
    }

    private Path linkLauncher(int index, Path launcher) throws IOException {
        Path link = directory.resolve("attest-" + index);
        Files.deleteIfExists(link);
        return Files.createSymbolicLink(link, launcher);
    }
}
