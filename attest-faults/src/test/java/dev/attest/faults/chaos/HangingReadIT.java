package dev.attest.faults.chaos;

import static dev.attest.faults.chaos.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.Attest;
import dev.attest.RunningWorker;
import dev.attest.api.Application;
import dev.attest.api.Topic;
import dev.attest.config.AttestConfig;
import dev.attest.faults.KnownBug;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.serialization.Serdes;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HangingReadIT {
    @Test
    @KnownBug("the task's thread continues")
    void readThatHangsIsAbandoned(@TempDir Path directory) {
        Application application = Application.builder()
                .addInput(Topic.of("input", Serdes.String(), Serdes.String()), task -> record -> {})
                .build();
        CompletableFuture<Boolean> hangEnd = new CompletableFuture<>();
        try (LocalCluster cluster = LocalCluster.start(directory, 1, BrokerOptions.createForTests())) {
            cluster.createTopic("input", 1);
            AttestConfig config = AttestConfig.of(Map.of(
                    "bootstrap.servers",
                    cluster.getBootstrapServers(),
                    "application.id",
                    "hanging-read",
                    "progress.timeout.ms",
                    2_000,
                    "state.dir",
                    directory.resolve("state")));
            try (RunningWorker worker = Attest.start(application, config)) {
                ThrowingRunnable checkRead =
                        () -> assertThat(worker.readCommitted(0, state -> true)).succeedsWithin(Duration.ofSeconds(1));
                waitUntil(checkRead);

                var unused = worker.readCommitted(0, state -> hangEnd.join());

                try {
                    await("the task's thread continues")
                            .atMost(Duration.ofSeconds(8))
                            .untilAsserted(checkRead);
                } finally {
                    hangEnd.complete(true);
                }
            }
        }
    }
}
