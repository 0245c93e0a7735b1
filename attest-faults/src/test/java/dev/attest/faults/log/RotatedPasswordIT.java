package dev.attest.faults.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.config.AttestConfig;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.log.Log;
import dev.attest.log.kafka.KafkaLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RotatedPasswordIT {
    @TempDir
    Path directory;

    @Test
    void newSessionUsesTheCurrentPasswordOfTheConfigProvider() throws IOException {
        SecuredBroker broker = SecuredBroker.start(directory, BrokerOptions.createForTests());
        try (LocalCluster cluster = broker.cluster();
                KafkaFixture fixture = KafkaFixture.createWithTopics(cluster)) {
            fixture.settings.putAll(broker.clientSettings());
            fixture.settings.putAll(Map.of(
                    "config.providers", "file",
                    "config.providers.file.class", "org.apache.kafka.common.config.provider.FileConfigProvider",
                    "sasl.mechanism", "SCRAM-SHA-256",
                    "sasl.jaas.config", "${file:" + directory.resolve("secret.properties") + ":login}"));
            setPassword(broker, fixture, "first-password");
            try (Log log = connectLog(fixture)) {
                assertThat(log.openWriter(UUID.randomUUID())).succeedsWithin(Duration.ofMinutes(1));

                setPassword(broker, fixture, "second-password");

                await("session with the rotated password")
                        .atMost(Duration.ofSeconds(15))
                        .ignoreExceptions()
                        .untilAsserted(() -> openSession(log));
            }
        }
    }

    /** Returns once a new log can authenticate with {@code password}. */
    private void setPassword(SecuredBroker broker, KafkaFixture fixture, String password) throws IOException {
        broker.setScramPassword(password);
        Files.writeString(
                directory.resolve("secret.properties"),
                "login=" + SecuredBroker.SCRAM_MODULE + "username=\"worker\" password=\"" + password + "\";");
        await().atMost(Duration.ofMinutes(2)).ignoreExceptions().untilAsserted(() -> {
            try (Log log = connectLog(fixture)) {
                openSession(log);
            }
        });
    }

    private static void openSession(Log log) throws Exception {
        log.openWriter(UUID.randomUUID()).get(10, TimeUnit.SECONDS).close();
    }

    private static Log connectLog(KafkaFixture fixture) {
        return KafkaLog.connect(AttestConfig.of(fixture.settings), fixture.topics.applicationId());
    }
}
