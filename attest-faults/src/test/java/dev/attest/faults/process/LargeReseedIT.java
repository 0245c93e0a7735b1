package dev.attest.faults.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.Installation;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.admin.TransactionState;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A reseed needs neither a heap nor a workers' transaction timeout that fits the task. */
class LargeReseedIT {
    private static final String CHANGELOG = "large-changelog";

    @Test
    void reseedWritesAStateAboveItsHeapWithTheLongestTransactionTimeout(@TempDir Path directory) throws IOException {
        try (LocalCluster cluster = LocalCluster.start(directory, 1, BrokerOptions.createForTests());
                PaymentsJob job =
                        new PaymentsJob(cluster, directory, "large", 1, Duration.ofDays(7), Workload.DEFAULT)) {
            var admin = cluster.getAdmin();
            ChildProcess worker = job.startWorker();
            job.sendEvents(4_000);
            job.checkResults();
            job.runCommand("load", "--import", "--count=4000000", "--seed=987654321")
                    .requireExitCode(0);
            worker.stop();
            ClusterAdmin.getResult(admin.deleteTopics(List.of(CHANGELOG)).all());
            ClusterAdmin.waitUntil(
                    "the deletion of " + CHANGELOG,
                    () -> !ClusterAdmin.getResult(admin.listTopics().names()).contains(CHANGELOG));
            worker.start();
            Awaitility.await()
                    .atMost(Duration.ofMinutes(2))
                    .untilAsserted(() -> assertThat(worker.readLog()).contains(CHANGELOG + " was recreated"));
            worker.stop();
            job.runCommand("recover", "repin").requireExitCode(0);
            var workerIds = ClusterAdmin.getResult(admin.listTransactions().all()).stream()
                    .map(listing -> listing.transactionalId())
                    .toList();

            String output = CommandResult.runCommand(
                            "",
                            List.of(
                                    "env",
                                    "JAVA_OPTS=-Xmx64m -XX:+UseSerialGC",
                                    Installation.getLauncher().toString(),
                                    "recover",
                                    "reseed",
                                    "--bootstrap-server=" + cluster.getBootstrapServers(),
                                    "--application-id=large",
                                    "--state-directory=" + job.getStateDirectory(0)))
                    .requireExitCode(0);

            assertThat(output).contains("Done: write the state of task 0");
            var commandIds = ClusterAdmin.getResult(admin.listTransactions().all()).stream()
                    .filter(listing -> listing.state() == TransactionState.COMPLETE_COMMIT)
                    .map(listing -> listing.transactionalId())
                    .filter(id -> !workerIds.contains(id))
                    .toList();
            assertThat(ClusterAdmin.getResult(
                                    admin.describeTransactions(commandIds).all())
                            .values())
                    .extracting(transaction -> transaction.transactionTimeoutMs())
                    .containsExactly(900_000L);
            job.runCommand("recover", "resume").requireExitCode(0);
            Files.move(job.getStateDirectory(0), directory.resolve("lost-disk"));
            worker.start();
            job.resendAndCheck();
        }
    }
}
