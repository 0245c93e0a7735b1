package dev.attest.faults.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.Installation;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.Workload;
import dev.attest.log.Topics;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** First starts that would write every result again. */
class FirstStartIT {
    @Test
    void secondApplicationIsRefusedAlsoAfterTheFirstOneHasLostItsTopics(@TempDir Path directory) {
        try (LocalCluster cluster = LocalCluster.start(directory, 1, BrokerOptions.createForTests());
                PaymentsJob job =
                        new PaymentsJob(cluster, directory, "first", 4, Duration.ofDays(7), Workload.DEFAULT)) {
            ChildProcess worker = job.startWorker();
            job.sendEvents(20_000);
            job.checkResults();
            String server = "--bootstrap-server=" + cluster.getBootstrapServers();
            List<String> command = List.of(
                    Installation.getLauncher().toString(),
                    "payments",
                    server,
                    "--application-id=second",
                    "--input=" + job.getInputTopic(),
                    "--output=" + job.getOutputTopic(),
                    "--state-directory=" + directory.resolve("second"));

            assertThat(CommandResult.runCommand("", command).requireExitCode(2))
                    .contains("application 'first' also reads");
            job.resendAndCheck();

            // An ID without topics, offsets and a state flag also stands for an application that has lost all of them.
            worker.stop();
            ClusterAdmin.getResult(cluster.getAdmin()
                    .deleteTopics(Topics.createInternal("first").listAll())
                    .all());
            assertThat(CommandResult.runCommand("", command).requireExitCode(2)).contains("is already the result of");
            job.checkResults();

            CommandResult.runAttest("reset", server, "--application-id=second", "--execute")
                    .requireExitCode(0);
            try (ChildProcess second = cluster.startProcess("second", command, Map.of())) {
                ClusterAdmin.waitUntil("the start after the reset", () -> {
                    second.requireAlive();
                    return second.readLog().contains("joins application 'second'");
                });
            }
        }
    }
}
