package dev.attest.faults.chaos;

import dev.attest.faults.chaos.ClientHistory.Send;
import dev.attest.faults.process.PaymentsJob;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Upgrades one worker at a time under load, with faults while both builds run, and checks as {@link ChaosIT} does. */
@EnabledIfSystemProperty(named = "chaos.previousLauncher", matches = ".+")
class RollingUpgradeIT {
    private static final int LOAD_DURATION_MS = 3_000;

    private final List<ChildProcess> workers = new ArrayList<>();

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void upgradeWithFaultsKeepsEveryPromise() throws Exception {
        try (LocalCluster cluster = LocalCluster.start(directory, 3, BrokerOptions.createForTests());
                PaymentsJob job = new PaymentsJob(
                        cluster, directory, "upgrade", ChaosIT.PARTITION_COUNT, Duration.ofDays(7), ChaosIT.WORKLOAD)) {
            String servers = cluster.getBootstrapServers();
            job.setProperty("memory.budget.bytes", 4 << 20);
            for (int index = 0; index < ChaosIT.WORKER_COUNT; index++) {
                workers.add(
                        job.startWorker(linkLauncher(index, Path.of(System.getProperty("chaos.previousLauncher")))));
            }
            ClientHistory history;
            CheckReport report;
            try (RecordingReader reader = new RecordingReader(servers, job.getOutputTopic());
                    RecordedLoad load = new RecordedLoad(
                            servers, job.getInputTopic(), ChaosIT.WORKLOAD, ChaosIT.EVENTS_PER_SECOND)) {
                checkAfterLoad(job);
                for (int index = 0; index < workers.size(); index++) {
                    workers.get(index).stop();
                    linkLauncher(index, Installation.getLauncher());
                    workers.get(index).start();
                    checkAfterLoad(job);
                    if (index + 1 < workers.size()) {
                        injectFaults(job, index);
                        injectFaults(job, index + 1);
                    }
                }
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
