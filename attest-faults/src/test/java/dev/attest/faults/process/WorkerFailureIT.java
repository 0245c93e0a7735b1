package dev.attest.faults.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.cli.status.StatusView;
import dev.attest.harness.check.CheckReport;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.IdStyle;
import dev.attest.harness.load.Workload;
import dev.attest.task.Verdict;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.TransactionState;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Workers are killed, paused and stopped under load, on three brokers. */
class WorkerFailureIT {
    private static final Workload WORKLOAD = Workload.DEFAULT
            .withDuplicateShare(0.05)
            .withStormShare(0.02)
            .withMalformedShare(0.01)
            .withIdStyle(IdStyle.MIXED);

    @TempDir
    static Path directory;

    @AutoClose
    static LocalCluster cluster;

    @BeforeAll
    static void startBrokers() {
        cluster = LocalCluster.start(directory, 3, BrokerOptions.createForTests());
    }

    @Test
    void processesEveryInputOnceAcrossRandomKills() throws InterruptedException {
        try (PaymentsJob job = createJob("kills", 12)) {
            job.setProperty("memory.budget.bytes", 8 << 20);
            List<ChildProcess> workers =
                    Stream.generate(job::startWorker).limit(3).toList();
            job.waitForRunningTasks(status -> status.workers().size() == 3);
            job.startLoad(load -> load.setRate(2500).setTransactions(100, 0.1));
            SplittableRandom random = new SplittableRandom(7);
            for (int round = 0; round < 10; round++) {
                Thread.sleep(random.nextInt(2000));
                ChildProcess worker = workers.get(random.nextInt(workers.size()));
                worker.requireAlive();
                worker.kill();
                // Some restarts beat the failure timeout, and some kills hit a recovery in progress.
                Thread.sleep(random.nextInt(2000));
                worker.start();
                if (round % 3 == 2) {
                    job.checkResults();
                }
            }
            job.stopLoad();
            CheckReport report = job.resendAndCheck();
            assertThat(report.rejectedCount()).isPositive();
            job.requireNoWipe();
        }
    }

    @Test
    void fencesAWorkerPausedInATransaction() {
        try (PaymentsJob job = createJob("pause", 4)) {
            ChildProcess paused = job.startWorker();
            job.startLoad(load -> load.setRate(2500));
            job.waitForRunningTasks(status -> true);
            Transactions transactions = new Transactions(cluster, job.getApplicationId());
            String transactionalId = transactions.pauseInTransaction(
                    paused, () -> transactions.hasUncommittedRecords(job.getOutputTopic()));

            ChildProcess replacement = job.startWorker();
            job.waitForRunningTasks(
                    status -> status.tasks().stream().allMatch(task -> "worker-1".equals(task.worker())));
            job.checkResults();
            TransactionState fencedState = transactions.getState(transactionalId);
            assertThat(fencedState).isIn(TransactionState.COMPLETE_ABORT, TransactionState.EMPTY);

            paused.resume();
            job.waitForRunningTasks(status -> status.workers().size() == 2);
            // The woken worker takes every task back, in a new session and from its own disk.
            replacement.kill();
            job.stopLoad();
            job.resendAndCheck();
            assertThat(transactions.getState(transactionalId)).isEqualTo(fencedState);
            job.requireNoWipe();
        }
    }

    @Test
    void handsTasksOverOnSigterm() {
        try (PaymentsJob job = createJob("handover", 4)) {
            // A slow machine must not cause a failure verdict of its own.
            job.setProperty("failure.timeout.ms", 8000);
            ChildProcess leaving = job.startWorker();
            ChildProcess remaining = job.startWorker();
            job.startLoad(load -> load.setRate(2500));
            job.waitForRunningTasks(status -> status.workers().stream()
                            .filter(row -> row.runningCount() > 0)
                            .count()
                    == 2);
            assertThat(leaving.stop()).as(leaving.readLog()).isZero();
            job.waitForRunningTasks(
                    status -> status.tasks().stream().allMatch(task -> "worker-1".equals(task.worker())));
            job.stopLoad();
            job.resendAndCheck();
            assertThat(remaining.readLog()).contains("is down: it has exited").doesNotContain("no heartbeat");
            job.requireNoWipe();
        }
    }

    @Test
    void keepsStandbysInAnotherZoneAndSurvivesTheLossOfOne() {
        try (PaymentsJob job = createJob("zones", 8)) {
            // All copies start in one zone, so the standbys have to move when a second one appears.
            List<ChildProcess> firstZone = List.of(job.startWorker("--zone=a"), job.startWorker("--zone=a"));
            job.startLoad(load -> load.setRate(1000));
            job.waitForRunningTasks(status -> status.workers().size() == 2);
            job.startWorker("--zone=b");
            job.waitForRunningTasks(WorkerFailureIT::hasStandbysInOtherZones);

            firstZone.forEach(ChildProcess::kill);

            StatusView status = job.waitForRunningTasks(next -> next.workers().size() == 1);
            assertThat(status.tasks()).noneMatch(task -> task.verdict().kind() == Verdict.Kind.REBUILD);
            job.stopLoad();
            job.resendAndCheck();
        }
    }

    private static boolean hasStandbysInOtherZones(StatusView status) {
        Map<String, String> zones = new HashMap<>();
        status.workers()
                .forEach(row -> zones.put(row.worker().name(), row.worker().zone()));
        return status.workers().stream().allMatch(row -> row.runningCount() >= 2)
                && status.tasks().stream()
                        .allMatch(task -> task.standbys().size() == 1
                                && task.standbys().get(0).phase().equals("STANDBY")
                                && !zones.get(task.worker())
                                        .equals(zones.get(task.standbys().get(0).worker())));
    }

    private static PaymentsJob createJob(String applicationId, int partitionCount) {
        return new PaymentsJob(cluster, directory, applicationId, partitionCount, Duration.ofDays(7), WORKLOAD);
    }
}
