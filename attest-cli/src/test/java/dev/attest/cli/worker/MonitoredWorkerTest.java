package dev.attest.cli.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.Application;
import dev.attest.api.Topic;
import dev.attest.cli.common.HttpEndpoints;
import dev.attest.config.AttestConfig;
import dev.attest.harness.cluster.FreePorts;
import dev.attest.log.LogException;
import dev.attest.runtime.Clock;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MonitoredWorkerTest {
    @Test
    void workerIsLiveBeforeItReachesKafkaWhoseOutageIsNoConfigurationError(@TempDir Path directory) throws IOException {
        Application application = Application.builder()
                .addInput(Topic.of("input", Serdes.String(), Serdes.String()), task -> record -> {})
                .build();
        AttestConfig config = AttestConfig.of(Map.of(
                "application.id",
                "app",
                "state.dir",
                directory,
                "bootstrap.servers",
                "127.0.0.1:" + FreePorts.choosePort(),
                "admin.default.api.timeout.ms",
                1_000,
                "admin.request.timeout.ms",
                500));
        try (HttpEndpoints endpoints = new HttpEndpoints("127.0.0.1", 0)) {
            assertThatThrownBy(() -> MonitoredWorker.startWorker(
                            application, config, endpoints, null, new RejectionMonitor(Clock.SYSTEM, warning -> {})))
                    .isInstanceOf(LogException.class);
            assertThat(fetchStatusCode(endpoints, "/live")).isEqualTo(200);
            assertThat(fetchStatusCode(endpoints, "/ready")).isEqualTo(503);
        }
    }

    private static int fetchStatusCode(HttpEndpoints endpoints, String path) throws IOException {
        var connection = (HttpURLConnection) URI.create("http://127.0.0.1:" + endpoints.getPort() + path)
                .toURL()
                .openConnection();
        connection.setReadTimeout(30_000);
        return connection.getResponseCode();
    }
}
