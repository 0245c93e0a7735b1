package dev.attest.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.runtime.WorkerSettings;
import dev.attest.store.FeatureLevel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AttestConfigTest {
    private static AttestConfig createConfig(Map<String, ?> additionalSettings) {
        Map<String, Object> settings =
                new HashMap<>(Map.of("bootstrap.servers", "127.0.0.1:9092", "application.id", "app"));
        settings.putAll(additionalSettings);
        return AttestConfig.of(settings);
    }

    @Test
    void defaultBudgetLeavesRoomForBuffersInASmallHeap() {
        assertThat(AttestConfig.computeDefaultBudgetBytes(1170L << 20)).isEqualTo(702L << 20);
        assertThat(AttestConfig.computeDefaultBudgetBytes(400L << 20)).isEqualTo(140L << 20);
        assertThat(AttestConfig.computeDefaultBudgetBytes(128L << 20)).isEqualTo(16L << 20);
    }

    @Test
    void appliesDefaults() {
        assertThat(createConfig(Map.of("worker.name", "w")).getWorkerSettings())
                .isEqualTo(new WorkerSettings(
                        "app", "w", "", 1, 1, 100, 16 << 20, 200, 300, 10_000, 3_600_000, 30_000, FeatureLevel.LATEST));
    }

    @Test
    void prefixedKeyOverridesSharedKeyForOneClient() {
        AttestConfig config = createConfig(Map.of(
                "request.timeout.ms",
                "7",
                "consumer.request.timeout.ms",
                9,
                "client.id",
                "a",
                "producer.client.id",
                "b",
                "linger.ms",
                "3",
                "topic.segment.bytes",
                1 << 20));
        assertThat(config.getOverrides(KafkaScope.CONSUMER))
                .containsEntry("request.timeout.ms", 9)
                .containsEntry("client.id", "a")
                .doesNotContainKey("linger.ms");
        assertThat(config.getOverrides(KafkaScope.PRODUCER))
                .containsEntry("request.timeout.ms", 7)
                .containsEntry("client.id", "b")
                .containsEntry("linger.ms", 3L);
        assertThat(config.getOverrides(KafkaScope.TOPIC)).isEqualTo(Map.of("segment.bytes", "1048576"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        comit.interval.ms | 5 | nearest valid key is commit.interval.ms
        producer.linger.sm | 5 | nearest valid key is producer.linger.ms
        topic.min.insync.replica | 2 | nearest valid key is topic.min.insync.replicas
        producer.acks | 1 | producer.acks must be all
        acks | 0 | acks must be all
        isolation.level | read_uncommitted | isolation.level must be read_committed
        consumer.auto.offset.reset | latest | must be none
        producer.transactional.id | x | cannot be set
        topic.cleanup.policy | compact | cannot be set
        topic.unclean.leader.election.enable | true | must be false
        processing.guarantee | at_least_once | exactly_once_v2
        num.stream.threads | 0 | num.stream.threads
        consumer.fetch.min.bytes | many | consumer.fetch.min.bytes
        security.protocol | TLS | security.protocol
        application.id | ../x | application.id must be
        bootstrap.servers | '' | bootstrap.servers
        replication.factor | 0 | replication.factor must be
        """)
    void refusesInvalidSetting(String key, String value, String expectedMessage) {
        assertThatThrownBy(() -> createConfig(Map.of(key, value)))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void reportsMisspeltRequiredKey() {
        assertThatThrownBy(() -> AttestConfig.of(Map.of("bootstrap.server", "127.0.0.1:1", "application.id", "a")))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("nearest valid key is bootstrap.servers");
    }

    @ParameterizedTest
    @CsvSource({"+CE9lK7x, -----END", "+Q, -----END", "MIIEvQIBADANBgkqhkiG9w0BAQEFAASC, client.id"})
    void lineOfAPastedPrivateKeyIsNotPrinted(String line, String otherKey) {
        assertThatThrownBy(() -> createConfig(Map.of(line, "", otherKey, "")))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageNotContaining(line)
                .hasMessageContaining("backslash");
    }

    @Test
    void redactsSecrets() {
        AttestConfig config =
                createConfig(Map.of("sasl.jaas.config", "secret-1", "admin.ssl.key.password", "secret-2"));
        assertThat(config.toString()).contains("sasl.jaas.config=[hidden]").doesNotContain("secret-");
        assertThatThrownBy(() -> createConfig(Map.of("ssl.key.password", 987654)))
                .hasMessageNotContaining("987654")
                .hasNoCause();
        assertThatThrownBy(() -> createConfig(Map.of("ssl.key.pasword", "secret-3")))
                .hasMessageNotContaining("secret-3");
    }

    @Test
    void loadsFileWithByteOrderMarkAndCrlf(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(
                directory.resolve("a.properties"),
                "\uFEFFapplication.id=app \r\nbootstrap.servers=127.0.0.1:1\r\nworker.zone=z\u00fcrich\r\n");
        assertThat(AttestConfig.load(file).getApplicationId()).isEqualTo("app");
        assertThat(AttestConfig.load(file).getWorkerSettings().zone()).isEqualTo("z\u00fcrich");
        assertThatThrownBy(() -> AttestConfig.load(directory.resolve("absent")))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("absent");
    }

    @Test
    void malformedJaasSettingIsRefusedWithoutItsText() {
        for (String options :
                List.of("username=\"u password=\"hunter2\"", "password=\"a\"hunter2\"", "password=a hunter2")) {
            assertThatThrownBy(() -> createConfig(Map.of(
                            "security.protocol",
                            "SASL_SSL",
                            "producer.sasl.jaas.config",
                            "example.Module required " + options + ";")))
                    .hasMessageContaining("producer.sasl.jaas.config")
                    .hasMessageNotContaining("hunter2")
                    .hasNoCause();
        }
        assertThatThrownBy(() -> createConfig(Map.of("hunter2\";", ""))).hasMessageNotContaining("hunter2");
    }

    @Test
    void securityPluginReceivesItsOwnSettings() {
        Object bundle = List.of("hunter2");
        AttestConfig config = createConfig(Map.of(
                "ssl.engine.factory.class", Object.class, "example.SslBundle", bundle, "admin.example.role", "a"));

        assertThat(config.getOverrides(KafkaScope.ADMIN))
                .containsEntry("example.SslBundle", bundle)
                .containsEntry("example.role", "a");
        assertThat(config.getOverrides(KafkaScope.PRODUCER))
                .containsEntry("example.SslBundle", bundle)
                .doesNotContainKey("example.role");
        assertThat(config.getOverrides(KafkaScope.TOPIC)).isEmpty();
        assertThat(config.toString()).doesNotContain("hunter2");
        assertThatThrownBy(() -> createConfig(Map.of("ssl.engine.factory.class", Object.class, "comit.interval.ms", 1)))
                .hasMessageContaining("commit.interval.ms");
    }

    @Test
    void maximumOfADurationCannotOverflowADeadline() {
        WorkerSettings settings = createConfig(Map.of(
                        AttestConfig.FAILURE_TIMEOUT_MS, Long.MAX_VALUE,
                        AttestConfig.PROGRESS_TIMEOUT_MS, Long.MAX_VALUE,
                        AttestConfig.TRUNCATION_DELAY_MS, Long.MAX_VALUE,
                        AttestConfig.LOG_CHECK_INTERVAL_MS, Long.MAX_VALUE))
                .getWorkerSettings();

        assertThat(List.of(
                        settings.failureTimeoutMs(),
                        settings.progressTimeoutMs(),
                        settings.truncationDelayMs(),
                        settings.logCheckIntervalMs()))
                .containsOnly(Duration.ofDays(3_650).toMillis());
    }
}
