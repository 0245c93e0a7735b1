package dev.attest.faults.library;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.process.CommandResult;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code attest preflight} should pass exactly the command lines with which a worker runs. */
class PreflightIT {
    private static final String OUTPUT_OPTION = "--output=first-output";

    @TempDir
    static Path directory;

    @AutoClose
    private static LocalCluster cluster;

    private static MigratingApplication first;

    @BeforeAll
    static void runApplication() {
        cluster = MigratingApplication.startCluster(directory);
        try (var application = new MigratingApplication(cluster, directory, "first", "first", 1)) {
            application.startWorker();
            application.sendPayment(null, "m", "a", 1);
            application.waitForPublishedOffset(1);
            application.stopWorker();
            first = application;
        }
    }

    @Test
    void passesTheUnchangedJob() {
        first.runCommand("preflight", OUTPUT_OPTION).requireExitCode(0);
    }

    @Test
    void acceptsTheOptionsOfAWorker() {
        first.runCommand(
                        "preflight",
                        OUTPUT_OPTION,
                        "--state-directory=" + directory.resolve("state"),
                        "--snapshot-store=" + directory.toUri())
                .requireExitCode(0);
    }

    /** The brokers' {@code transaction.max.timeout.ms} is 900,000. */
    @Test
    void reportsATransactionTimeoutThatTheBrokersRefuse() throws IOException {
        Path config = Files.writeString(directory.resolve("timeout"), "producer.transaction.timeout.ms=900001");

        assertReportsProblem(
                first.runCommand("preflight", OUTPUT_OPTION, "--config=" + config), "transaction.max.timeout.ms");
    }

    @Test
    void reportsASnapshotStoreThatCannotBeListed() throws IOException {
        Path file = Files.writeString(directory.resolve("no-directory"), "");

        assertReportsProblem(
                first.runCommand("preflight", OUTPUT_OPTION, "--snapshot-store=" + file.toUri()), "is unusable");
    }

    @Test
    void reportsAShorterWindow() {
        assertReportsProblem(first.runCommand("preflight", OUTPUT_OPTION, "--window=1h"), "has had a window of");
    }

    @Test
    void reportsASecondApplicationOnTheSameTopics() {
        try (var second = new MigratingApplication(cluster, directory, "second", "first", 1)) {
            assertReportsProblem(second.runCommand("preflight", OUTPUT_OPTION), "so results would repeat");
            assertThat(ClusterAdmin.getResult(cluster.getAdmin().listTopics().names()))
                    .noneMatch(name -> name.endsWith("second-control"));
        }
    }

    @Test
    void reportsAnAddedFormatWithoutAStartTime() {
        assertReportsProblem(
                first.runCommand("preflight", OUTPUT_OPTION, "--input-format=connect"),
                "a replay would give other results");
    }

    @Test
    void passesANewApplicationUnlessItsStartIsRefused() {
        try (var third = new MigratingApplication(cluster, directory, "third", "third", 1)) {
            third.runCommand("preflight", "--output=third-output", "--start-from=end")
                    .requireExitCode(0);

            assertReportsProblem(
                    third.runCommand("preflight", "--output=third-output", "--start-from=2999-01-01T00:00:00Z"),
                    "ahead of the brokers' clock");
        }
    }

    private static void assertReportsProblem(CommandResult result, String cause) {
        assertThat(result.output()).contains("FAILED: 1 problem", cause);
    }
}
