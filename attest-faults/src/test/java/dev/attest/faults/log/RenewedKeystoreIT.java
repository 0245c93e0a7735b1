package dev.attest.faults.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.config.AttestConfig;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.log.Log;
import dev.attest.log.kafka.KafkaLog;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Key;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RenewedKeystoreIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @TempDir
    Path directory;

    @Test
    void existingAndNewClientsUseARenewedFileAndItsPassword() throws Exception {
        SecuredBroker broker = startBroker();
        try (LocalCluster cluster = broker.cluster();
                KafkaFixture fixture = KafkaFixture.createWithTopics(cluster)) {
            KeyStore store = KeyStore.getInstance("PKCS12");
            store.load(null, null);
            writeKeystore(store, "first-password");
            fixture.settings.putAll(broker.clientSettings());
            fixture.settings.putAll(Map.of(
                    "config.providers",
                    "file",
                    "config.providers.file.class",
                    "org.apache.kafka.common.config.provider.FileConfigProvider",
                    "ssl.keystore.location",
                    directory.resolve("worker.p12"),
                    "ssl.keystore.password",
                    "${file:" + directory.resolve("secret.properties") + ":password}"));
            try (Log log = KafkaLog.connect(AttestConfig.of(fixture.settings), fixture.topics.applicationId())) {
                assertThat(log.getOffsets(fixture.getInput(0))).failsWithin(TIMEOUT);

                char[] password = SecuredBroker.PASSWORD.toCharArray();
                KeyStore trusted =
                        KeyStore.getInstance(directory.resolve("broker.p12").toFile(), password);
                store.setKeyEntry(
                        "worker",
                        trusted.getKey("mykey", password),
                        "second-password".toCharArray(),
                        trusted.getCertificateChain("mykey"));
                writeKeystore(store, "second-password");

                await().atMost(TIMEOUT)
                        .ignoreExceptions()
                        .until(() -> log.getOffsets(fixture.getInput(0)).get().end() == 0);
                assertThat(log.openWriter(UUID.randomUUID())).succeedsWithin(TIMEOUT);
            }
        }
    }

    @Test
    void existingAndNewClientsUseARenewedPemFile() throws Exception {
        SecuredBroker broker = startBroker();
        try (LocalCluster cluster = broker.cluster();
                KafkaFixture fixture = KafkaFixture.createWithTopics(cluster)) {
            char[] password = SecuredBroker.PASSWORD.toCharArray();
            KeyStore trusted =
                    KeyStore.getInstance(directory.resolve("broker.p12").toFile(), password);
            Key key = trusted.getKey("mykey", password);
            Key mismatchedKey = KeyPairGenerator.getInstance(key.getAlgorithm())
                    .generateKeyPair()
                    .getPrivate();
            String certificate =
                    encodePem("CERTIFICATE", trusted.getCertificate("mykey").getEncoded());
            Path file = Files.writeString(
                    directory.resolve("worker.pem"),
                    encodePem("PRIVATE KEY", mismatchedKey.getEncoded()) + certificate);
            fixture.settings.putAll(broker.clientSettings());
            fixture.settings.putAll(Map.of("ssl.keystore.type", "PEM", "ssl.keystore.location", file));
            try (Log log = KafkaLog.connect(AttestConfig.of(fixture.settings), fixture.topics.applicationId())) {
                assertThat(log.getOffsets(fixture.getInput(0))).failsWithin(TIMEOUT);

                Files.writeString(file, encodePem("PRIVATE KEY", key.getEncoded()) + certificate);

                await().atMost(TIMEOUT)
                        .ignoreExceptions()
                        .until(() -> log.getOffsets(fixture.getInput(0)).get().end() == 0);
                assertThat(log.openWriter(UUID.randomUUID())).succeedsWithin(TIMEOUT);
            }
        }
    }

    private SecuredBroker startBroker() throws Exception {
        return SecuredBroker.start(
                directory,
                BrokerOptions.createForTests()
                        .withProperty("listener.name.sasl_ssl.ssl.client.auth", "required")
                        .withProperty(
                                "ssl.truststore.location",
                                directory.resolve("broker.p12").toString())
                        .withProperty("ssl.truststore.password", SecuredBroker.PASSWORD));
    }

    private static String encodePem(String label, byte[] content) {
        return "-----BEGIN " + label + "-----\n" + Base64.getMimeEncoder().encodeToString(content) + "\n-----END "
                + label + "-----\n";
    }

    private void writeKeystore(KeyStore store, String password) throws Exception {
        try (OutputStream output = Files.newOutputStream(directory.resolve("worker.p12"))) {
            store.store(output, password.toCharArray());
        }
        Files.writeString(directory.resolve("secret.properties"), "password=" + password);
    }
}
