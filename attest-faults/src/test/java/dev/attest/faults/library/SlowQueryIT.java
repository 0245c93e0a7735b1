package dev.attest.faults.library;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.Attest;
import dev.attest.RunningWorker;
import dev.attest.api.Application;
import dev.attest.api.QuerySpec;
import dev.attest.api.Topic;
import dev.attest.config.AttestConfig;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowQueryIT {
    private static final long CALL_DURATION_MS = 1_200;

    @Test
    void queryFunctionMayTakeMoreThanASecond(@TempDir Path directory) {
        var query = new QuerySpec<String, String>(
                "slow",
                Serdes.String(),
                Serdes.String(),
                (state, key) -> new CompletableFuture<String>()
                        .completeOnTimeout("answer for " + key, CALL_DURATION_MS, TimeUnit.MILLISECONDS)
                        .join());
        Application application = Application.builder()
                .addInput(Topic.of("input", Serdes.String(), Serdes.String()), task -> record -> {})
                .addQuery(query)
                .build();
        try (LocalCluster cluster = LocalCluster.start(directory, 1, BrokerOptions.createForTests())) {
            ClusterAdmin.createTopic(cluster.getAdmin(), "input", 1, Map.of());
            AttestConfig config = AttestConfig.of(Map.of(
                    AttestConfig.BOOTSTRAP_SERVERS,
                    cluster.getBootstrapServers(),
                    AttestConfig.APPLICATION_ID,
                    "slow-query",
                    AttestConfig.STATE_DIR,
                    directory.resolve("state")));
            try (RunningWorker worker = Attest.start(application, config)) {
                // Queries fail until the task runs.
                var results = await().atMost(Duration.ofMinutes(1))
                        .ignoreExceptions()
                        .until(() -> worker.runQuery(query, "key", 0).join(), answers -> true);

                assertThat(results).singleElement().matches(result -> "answer for key".equals(result.value()));
            }
        }
    }
}
