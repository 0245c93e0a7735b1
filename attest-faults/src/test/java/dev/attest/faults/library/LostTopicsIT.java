package dev.attest.faults.library;

import static dev.attest.harness.cluster.ClusterAdmin.getResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.harness.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Only the state flag distinguishes the loss of all internal topics and of the consumer group from a reset. */
class LostTopicsIT {
    @TempDir
    static Path directory;

    @AutoClose
    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = MigratingApplication.startCluster(directory);
    }

    @Test
    void lossHaltsAWorkerWithAnEmptyDiskUntilTheFormerDiskIsReseeded() throws IOException {
        try (var application = new MigratingApplication(cluster, directory, "lost", "lost", 1)) {
            Path formerDisk = processPaymentAndRemoveDisk(application);
            Admin admin = cluster.getAdmin();
            getResult(admin.deleteConsumerGroups(List.of("lost")).all());
            getResult(admin.deleteTopics(List.of("lost-import", "lost-changelog", "lost-heartbeat", "lost-control"))
                    .all());

            application.startWorker();
            await().atMost(MigratingApplication.TIMEOUT)
                    .untilAsserted(() -> assertThat(application.readWorkerLog()).contains("lost-state-flag shows"));

            application.stopWorker();
            application.runRecover("reseed", "--state-directory=" + formerDisk);
            application.runRecover("resume");
            application.sendPayment(null, "m", "b", 1);
            application.startWorker();

            assertThat(application.readResults(2)).hasSize(2).last().asString().contains("\"total_minor\":101,");
        }
    }

    @Test
    void startAfterAResetDoesNotHalt() throws IOException {
        try (var application = new MigratingApplication(cluster, directory, "cleared", "cleared", 1)) {
            processPaymentAndRemoveDisk(application);
            application.getJob().runCommand("reset", "--execute").requireExitCode(0);

            application.startWorker();

            assertThat(application.readResults(2)).hasSize(2);
        }
    }

    /** Returns the new path of the stopped worker's state directory. */
    private static Path processPaymentAndRemoveDisk(MigratingApplication application) throws IOException {
        String applicationId = application.getJob().getApplicationId();
        String flagId = applicationId + "-state-flag";
        application.sendPayment(null, "m", "a", 100);
        application.startWorker();
        application.waitForPublishedOffset(1);
        await().atMost(MigratingApplication.TIMEOUT)
                .ignoreExceptions()
                .untilAsserted(() -> assertThat(getResult(cluster.getAdmin()
                                        .describeTransactions(List.of(flagId))
                                        .description(flagId))
                                .transactionTimeoutMs())
                        .as("transaction timeout of %s", flagId)
                        .isEqualTo(60_000));
        application.stopWorker();
        return Files.move(application.getJob().getStateDirectory(0), directory.resolve(applicationId + "-former"));
    }
}
