package dev.attest.faults.log;

import static dev.attest.harness.cluster.ClusterAdmin.getResult;

import dev.attest.faults.process.CommandResult;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.FreePorts;
import dev.attest.harness.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;

/** One broker with a plaintext listener, and a SASL_SSL listener that accepts {@code clientSettings}. */
record SecuredBroker(LocalCluster cluster, Map<String, Object> clientSettings) {
    static final String PASSWORD = "test-password-" + UUID.randomUUID();
    static final String LOGIN_MODULE = "org.apache.kafka.common.security.plain.PlainLoginModule required ";
    static final String SCRAM_MODULE = "org.apache.kafka.common.security.scram.ScramLoginModule required ";
    static final String OAUTH_MODULE = "org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule required ";

    static SecuredBroker start(Path directory, BrokerOptions options) {
        String keyStore = directory.resolve("broker.p12").toString();
        CommandResult.runCommand(
                        "",
                        List.of(
                                Path.of(System.getProperty("java.home"), "bin", "keytool")
                                        .toString(),
                                "-genkeypair",
                                "-keyalg",
                                "EC",
                                "-dname",
                                "CN=broker",
                                "-ext",
                                "SAN=ip:127.0.0.1",
                                "-keystore",
                                keyStore,
                                "-storepass",
                                PASSWORD))
                .requireExitCode(0);
        String secureAddress = "127.0.0.1:" + FreePorts.choosePort();
        String controllerAddress = "127.0.0.1:" + FreePorts.choosePort();
        String listeners = "PLAINTEXT://127.0.0.1:{port},SASL_SSL://" + secureAddress;
        LocalCluster cluster = LocalCluster.start(
                directory,
                1,
                options.withProperty("listeners", listeners + ",CONTROLLER://" + controllerAddress)
                        .withProperty("advertised.listeners", listeners)
                        .withProperty(
                                "listener.security.protocol.map",
                                "PLAINTEXT:PLAINTEXT,SASL_SSL:SASL_SSL,CONTROLLER:PLAINTEXT")
                        .withProperty("controller.quorum.voters", "0@" + controllerAddress)
                        .withProperty("ssl.keystore.location", keyStore)
                        .withProperty("ssl.keystore.password", PASSWORD)
                        .withProperty("sasl.enabled.mechanisms", "PLAIN,SCRAM-SHA-256,OAUTHBEARER")
                        .withProperty("listener.name.sasl_ssl.oauthbearer.sasl.jaas.config", OAUTH_MODULE + ";")
                        .withProperty("listener.name.sasl_ssl.scram-sha-256.sasl.jaas.config", SCRAM_MODULE + ";")
                        .withProperty("connections.max.reauth.ms", "2000")
                        .withProperty(
                                "listener.name.sasl_ssl.plain.sasl.jaas.config",
                                LOGIN_MODULE + "user_worker=\"" + PASSWORD + "\";"));
        return new SecuredBroker(
                cluster,
                Map.of(
                        "bootstrap.servers",
                        secureAddress,
                        "security.protocol",
                        "SASL_SSL",
                        "ssl.truststore.location",
                        keyStore,
                        "ssl.truststore.password",
                        PASSWORD,
                        "sasl.mechanism",
                        "PLAIN",
                        "sasl.jaas.config",
                        createLogin(PASSWORD)));
    }

    static String createLogin(String password) {
        return LOGIN_MODULE + "username=\"worker\" password=\"" + password + "\";";
    }

    void setScramPassword(String password) {
        var credential = new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_256, 4096);
        getResult(cluster.getAdmin()
                .alterUserScramCredentials(List.of(new UserScramCredentialUpsertion("worker", credential, password)))
                .all());
    }
}
