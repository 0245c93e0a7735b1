package dev.attest.faults.chaos;

import static dev.attest.harness.cluster.ClusterAdmin.getResult;
import static dev.attest.harness.cluster.ClusterAdmin.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.process.PaymentsJob;
import dev.attest.faults.process.Transactions;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.LoadGenerator;
import dev.attest.harness.load.LoadSettings;
import dev.attest.harness.load.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A broker that expires transactions and their IDs within seconds and accepts no offset metadata; topics that change. */
class BrokerLimitsIT {
    @TempDir
    static Path directory;

    @AutoClose
    static LocalCluster cluster;

    @BeforeAll
    static void startBroker() {
        cluster = LocalCluster.start(
                directory,
                1,
                BrokerOptions.createForTests()
                        .withProperty("offset.metadata.max.bytes", "0")
                        .withProperty("transactional.id.expiration.ms", "3000")
                        .withProperty("transaction.remove.expired.transaction.cleanup.interval.ms", "200")
                        .withProperty("transaction.abort.timed.out.transaction.cleanup.interval.ms", "200"));
    }

    @Test
    void resumesAfterTheTransactionalIdExpiresWhileIdleAndWhileStopped() {
        try (PaymentsJob job = createJob("expiry")) {
            ChildProcess worker = job.startWorker();
            job.sendEvents(1_000);
            job.checkResults();
            waitForExpiry(job);
            job.sendEvents(1_000);
            job.checkResults();
            worker.kill();
            waitForExpiry(job);
            worker.start();
            job.resendAndCheck();
            job.requireNoWipe();
        }
    }

    @Test
    void transactionOfADeadJobTimesOutAndItsAbortMarkerEndsTheRecovery() {
        try (PaymentsJob job = createJob("dead")) {
            job.setProperty("producer.transaction.timeout.ms", 5_000);
            ChildProcess worker = job.startWorker();
            // A task without any commit has nothing to rebuild.
            job.sendEvents(1_000);
            job.checkResults();
            job.startLoad(load -> load.setRate(2500));
            Transactions transactions = new Transactions(cluster, job.getApplicationId());
            transactions.pauseInTransaction(worker, () -> transactions.hasUncommittedRecords("dead-changelog"));
            worker.kill();
            job.stopLoad();
            waitUntil("the abort", () -> !transactions.hasUncommittedRecords(job.getOutputTopic()));

            // The status can still show the verdicts of the killed worker.
            ChildProcess successor = job.startWorker();
            for (int partition = 0; partition < 2; partition++) {
                Pattern verdict = Pattern.compile("Task " + partition + ": (REUSE|REPLAY|REBUILD|HALT)");
                waitUntil(
                        "the successor's verdict",
                        () -> verdict.matcher(successor.readLog()).find());
                assertThat(verdict.matcher(successor.readLog()).results().map(match -> match.group(1)))
                        .startsWith("REBUILD");
            }
            job.resendAndCheck();
            job.requireNoWipe();
        }
    }

    @Test
    void deletedOutputTopicIsNamedAndNoInputIsSkipped() {
        try (PaymentsJob job = createJob("deleted")) {
            ChildProcess worker = job.startWorker();
            job.sendEvents(1_000);
            job.checkResults();
            getResult(cluster.getAdmin()
                    .deleteTopics(List.of(job.getOutputTopic()))
                    .all());
            LoadGenerator.run(new LoadSettings(cluster.getBootstrapServers(), job.getInputTopic(), Workload.DEFAULT)
                    .setRange(1_000, 1_000));
            waitUntil("the halt", () -> worker.readLog().contains("HALT: topic deleted-output does not exist"));

            var changelog = new Transactions(cluster, job.getApplicationId())
                    .readTopic("deleted-changelog", IsolationLevel.READ_COMMITTED);
            assertThat(ChangelogHistory.decodeRecords(changelog).stream()
                            .mapToLong(task -> task.findLastInputOffset(job.getInputTopic()))
                            .sum())
                    .isEqualTo(1_000);
        }
    }

    @Test
    void compactedChangelogStopsProcessingUntilItIsRepaired() {
        try (PaymentsJob job = createJob("compacted")) {
            ChildProcess worker = job.startWorker();
            job.sendEvents(1_000);
            job.checkResults();
            setCleanupPolicy("compacted-changelog", "compact");
            waitUntil(
                    "the halt",
                    () -> worker.readLog().contains("HALT: Topic compacted-changelog has cleanup.policy=compact"));
            setCleanupPolicy("compacted-changelog", "delete");
            job.resendAndCheck();
        }
    }

    private static PaymentsJob createJob(String applicationId) {
        PaymentsJob job = new PaymentsJob(cluster, directory, applicationId, 2, Duration.ofDays(7), Workload.DEFAULT);
        job.setProperty("log.check.interval.ms", 1_000);
        return job;
    }

    private static void waitForExpiry(PaymentsJob job) {
        waitUntil(
                "the expiry of the transactional IDs",
                () -> getResult(cluster.getAdmin().listTransactions().all()).stream()
                        .noneMatch(listing -> listing.transactionalId().startsWith(job.getApplicationId())));
    }

    private static void setCleanupPolicy(String topic, String policy) {
        AlterConfigOp change = new AlterConfigOp(new ConfigEntry("cleanup.policy", policy), AlterConfigOp.OpType.SET);
        getResult(cluster.getAdmin()
                .incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), List.of(change)))
                .all());
    }
}
