package dev.attest.faults.library;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.cli.common.ConnectionOptions;
import dev.attest.cli.status.StatusSource;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.log.Topics;
import dev.attest.payments.Payments;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commands work despite a silent broker, added changelog partitions, and the reset of another application. */
class CommandResilienceIT {
    @TempDir
    static Path directory;

    @AutoClose
    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = MigratingApplication.startCluster(directory);
    }

    @Test
    void connectsDespiteASilentBootstrapServer() throws IOException {
        try (var silent = new ServerSocket(0, 1_000, InetAddress.getLoopbackAddress())) {
            String broker = cluster.getBootstrapServers();
            ConnectionOptions connection = new ConnectionOptions();
            connection.setOption(
                    "--bootstrap-server",
                    String.join(
                            ",",
                            "127.0.0.1:" + silent.getLocalPort(),
                            broker,
                            broker.replace("127.0.0.1", "localhost")));
            // A client selects its first server at random.
            for (int attempt = 0; attempt < 15; attempt++) {
                try (Admin admin = connection.connectAdmin()) {
                    assertThat(ClusterAdmin.getResult(admin.describeCluster().nodes()))
                            .hasSize(1);
                }
            }
        }
    }

    @Test
    void statusIgnoresPartitionsThatWereAddedToTheChangelog() {
        try (var application = new MigratingApplication(cluster, directory, "resized", "resized", 1);
                var status = new StatusSource(cluster.getBootstrapServers(), "resized")) {
            application.startWorker();
            application.getJob().waitForVerdicts();
            ClusterAdmin.getResult(cluster.getAdmin()
                    .createPartitions(Map.of("resized-changelog", NewPartitions.increaseTo(3)))
                    .all());
            application.stopWorker();

            assertThat(status.readStatus().tasks()).hasSize(1);
        }
    }

    @Test
    void cutoverIgnoresUnrelatedApplicationsThatAreBeingReset() throws IOException {
        try (var source = new MigratingApplication(cluster, directory, "source", "source", 1);
                var target = new MigratingApplication(cluster, directory, "target", "source", 1)) {
            source.startWorker();
            target.startWorker("--await-cutover", "--output=source-output");
            source.sendPayment(0, "m", "a", 100);
            assertThat(source.readResults(1)).hasSize(1);
            source.stopWorker();
            ExportedState backup = source.exportState();
            target.importFiles(backup.listFiles("")).requireExitCode(0);
            // A read of a deleted topic ends with this timeout.
            Path config =
                    Files.writeString(directory.resolve("cutover.properties"), "consumer.default.api.timeout.ms=15000");
            AtomicBoolean isDone = new AtomicBoolean();
            CompletableFuture<Void> resets = CompletableFuture.runAsync(
                    () -> {
                        for (int index = 0; !isDone.get(); index++) {
                            listTopics(index).forEach(topic -> cluster.createTopic(topic, 1));
                            if (index >= 2) {
                                ClusterAdmin.getResult(cluster.getAdmin()
                                        .deleteTopics(listTopics(index - 2))
                                        .all());
                            }
                        }
                    },
                    action -> new Thread(action).start());
            try {
                target.cutOver(backup, "--config=" + config).requireExitCode(0);
            } finally {
                isDone.set(true);
                resets.join();
            }
        }
    }

    /** Returns the topics of an application. The oldest has the last ID in alphabetical order, so it is inspected last. */
    private static List<String> listTopics(int index) {
        String id = "unrelated-" + (999_999 - index);
        return List.of(
                Payments.IMPORTS.resolveName(id),
                Topics.createInternal(id).getControl().topic());
    }
}
