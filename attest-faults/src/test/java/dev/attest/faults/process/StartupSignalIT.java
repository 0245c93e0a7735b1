package dev.attest.faults.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.Installation;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The exit code of a worker that ends during its start-up, while the only broker answers nothing. */
class StartupSignalIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    @TempDir
    Path directory;

    @Test
    void sigtermDuringStartupExitsWithZero() throws IOException {
        try (ServerSocket broker = openSilentBroker();
                ChildProcess worker = startWorker(broker);
                Socket unused = broker.accept()) {
            assertThat(worker.stop()).as(worker.readLog()).isZero();
        }
    }

    @Test
    void failedStartupKeepsItsExitCode() throws IOException {
        Files.createFile(directory.resolve("state"));
        try (ServerSocket broker = openSilentBroker();
                ChildProcess worker = startWorker(broker)) {
            assertThat(worker.waitForExit(TIMEOUT)).as(worker.readLog()).isEqualTo(2);
        }
    }

    private static ServerSocket openSilentBroker() throws IOException {
        ServerSocket broker = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        broker.setSoTimeout((int) TIMEOUT.toMillis());
        return broker;
    }

    private ChildProcess startWorker(ServerSocket broker) {
        return new ChildProcess(
                        List.of(
                                Installation.getLauncher().toString(),
                                "payments",
                                "--bootstrap-server=127.0.0.1:" + broker.getLocalPort(),
                                "--state-directory=" + directory.resolve("state")),
                        Map.of("JAVA_OPTS", "-Xmx256m"),
                        directory.resolve("worker.log"),
                        ChildProcess.Lifetime.ATTACHED)
                .start();
    }
}
