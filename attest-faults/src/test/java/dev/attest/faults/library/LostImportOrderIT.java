package dev.attest.faults.library;

import static dev.attest.faults.library.MigratingApplication.START_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.faults.process.CommandResult;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The changelog loses commits that hold an import and payments with earlier timestamps. */
class LostImportOrderIT {
    private static final long IMPORT_TIME_MS = START_MS + 600_000;

    @Test
    void resumeRefusesUntilTheOperatorAcceptsLateExpiry(@TempDir Path directory) throws IOException {
        try (LocalCluster cluster = MigratingApplication.startCluster(directory);
                var application = new MigratingApplication(cluster, directory, "order", "order", 1)) {
            Path changelog = cluster.getNodes().get(0).getDataDirectory().resolve("order-changelog-0");
            Path olderChangelog = directory.resolve("older-changelog");
            application.startWorker();
            application.sendPayment(0, "m", "kept", 1);
            assertThat(application.readResults(1)).hasSize(1);
            application.stopWorker();
            runWithoutBroker(cluster, List.of(List.of("cp", "-a", changelog.toString(), olderChangelog.toString())));

            application.startWorker();
            Path ids = Files.writeString(
                    directory.resolve("ids.csv"),
                    "merchant_id,payment_id,timestamp_ms\nm,other," + IMPORT_TIME_MS + "\n");
            application.importFiles(List.of(ids)).requireExitCode(0);
            application.sendPayment(0, "m", "replayed", 10);
            application.sendPayment(0, "m", "replayed", 10);
            assertThat(application.readResults(3).get(2)).contains("duplicate");
            application.stopWorker();
            runWithoutBroker(
                    cluster,
                    List.of(
                            List.of(
                                    "mv",
                                    changelog.toString(),
                                    directory.resolve("lost-changelog").toString()),
                            List.of("mv", olderChangelog.toString(), changelog.toString())));
            application.startWorker();
            await().atMost(MigratingApplication.TIMEOUT)
                    .until(() ->
                            application.getJob().runCommand("recover").output().contains("ahead of the log"));
            application.stopWorker();
            application.runRecover(
                    "set-aside", "--state-directory=" + application.getJob().getStateDirectory(0));

            assertThat(application.getJob().runCommand("recover", "resume").requireExitCode(1))
                    .contains("pass --late-expiry to keep those IDs for up to 600 s longer");
            application.runRecover("resume", "--late-expiry");

            application.startWorker();
            long lastDuplicateMs = IMPORT_TIME_MS + Duration.ofDays(7).toMillis();
            application.sendRecords(List.of(
                    application.createPayment(0, "m", "replayed", 10, lastDuplicateMs),
                    application.createPayment(0, "m", "replayed", 100, lastDuplicateMs + 1_000)));
            List<String> results = application.readResults(5);
            assertThat(results).hasSize(5);
            assertThat(results.get(3)).contains("duplicate", "\"total_minor\":11,");
            assertThat(results.get(4)).contains("accepted", "\"total_minor\":111,");
        }
    }

    private static void runWithoutBroker(LocalCluster cluster, List<List<String>> commands) {
        ChildProcess broker = cluster.getBrokers().get(0);
        broker.stop();
        commands.forEach(command -> CommandResult.runCommand("", command).requireExitCode(0));
        broker.start();
        cluster.waitForBrokers();
    }
}
