package dev.attest.faults.log;

import static dev.attest.faults.log.SecuredBroker.LOGIN_MODULE;
import static dev.attest.faults.log.SecuredBroker.OAUTH_MODULE;
import static dev.attest.faults.log.SecuredBroker.PASSWORD;
import static dev.attest.faults.log.SecuredBroker.SCRAM_MODULE;
import static dev.attest.faults.log.SecuredBroker.createLogin;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.Attest;
import dev.attest.api.Application;
import dev.attest.api.Partitioner;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.log.Log;
import dev.attest.payments.Payments;
import dev.attest.testkit.TestDriver;
import java.io.File;
import java.io.IOException;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidMetadataException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginCallbackHandler;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerValidatorCallbackHandler;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.slf4j.Logger;

/** The packaged library beside each version of kafka-clients that the build copies to {@code target/clients}. */
class ClientVersionIT {
    private static final Path CLIENT_DIRECTORY = Path.of("target/clients").toAbsolutePath();
    private static final String ALLOWED_URLS_OPTION = "-Dorg.apache.kafka.sasl.oauthbearer.allowed.urls=";
    private static final int PARTITION_COUNT = 3;
    private static final String KEY = "key";

    private static SecuredBroker broker;

    @TempDir
    private Path directory;

    private String applicationId;

    @BeforeAll
    static void startBroker(@TempDir Path directory) throws IOException {
        String keys = "{\"keys\":[{\"kty\":\"oct\",\"k\":\"%s\"}]}".formatted(encodeBase64(PASSWORD.getBytes(UTF_8)));
        String keysUrl = "file:" + Files.writeString(directory.resolve("keys.json"), keys);
        BrokerOptions options = BrokerOptions.createForTests()
                .withProperty("sasl.oauthbearer.jwks.endpoint.url", keysUrl)
                .withProperty("sasl.oauthbearer.expected.issuer", "test")
                .withProperty("sasl.oauthbearer.expected.audience", "test")
                .withProperty(
                        "listener.name.sasl_ssl.oauthbearer.sasl.server.callback.handler.class",
                        OAuthBearerValidatorCallbackHandler.class.getName());
        List<String> jvmOptions = new ArrayList<>(options.jvmOptions());
        jvmOptions.add(ALLOWED_URLS_OPTION + keysUrl);
        broker = SecuredBroker.start(directory, options.withJvmOptions(jvmOptions));
        broker.setScramPassword(PASSWORD);
    }

    @AfterAll
    static void stopBroker() {
        broker.cluster().close();
    }

    static File[] listClients() {
        return CLIENT_DIRECTORY.toFile().listFiles();
    }

    @ParameterizedTest
    @MethodSource("listClients")
    void libraryReferencesOnlyWhatTheClientHas(File client) throws Exception {
        try (URLClassLoader loader = createLoader(client)) {
            for (Class<?> type :
                    List.of(Application.class, Log.class, Attest.class, TestDriver.class, Payments.class)) {
                assertThat(LinkageChecker.findMissingReferences(getJar(type), loader))
                        .as(getJar(type).toString())
                        .isEmpty();
            }
        }
    }

    /** The exceptions are shared, and their superclasses decide whether a request is repeated. */
    @ParameterizedTest
    @MethodSource("listClients")
    void errorsHaveTheSameCategories(File client) throws Exception {
        try (URLClassLoader loader = createLoader(client)) {
            for (Errors error : EnumSet.complementOf(EnumSet.of(Errors.NONE))) {
                if (loader.findResource(error.exceptionName().replace('.', '/') + ".class") == null) {
                    continue;
                }
                for (Class<?> category : List.of(
                        RetriableException.class,
                        InvalidMetadataException.class,
                        AuthenticationException.class,
                        AuthorizationException.class)) {
                    assertThat(loader.loadClass(category.getName())
                                    .isAssignableFrom(loader.loadClass(error.exceptionName())))
                            .as("%s is a %s", error, category)
                            .isEqualTo(category.isInstance(error.exception()));
                }
            }
        }
    }

    @Test
    void libraryHidesNoClassOfTheClient() throws Exception {
        try (JarFile jar = new JarFile(getJar(Log.class).toFile())) {
            assertThat(jar.stream().map(JarEntry::getName).filter(name -> name.endsWith(".class")))
                    .allMatch(name -> name.startsWith("dev/attest/") || name.startsWith("org/apache/kafka/attest/"));
        }
    }

    @Test
    void linkageCheckFailsWithoutRelocation() throws Exception {
        Path original =
                getJar(Log.class).resolveSibling("original-" + getJar(Log.class).getFileName());
        try (URLClassLoader loader =
                createLoader(CLIENT_DIRECTORY.resolve("kafka-clients-3.9.1.jar").toFile())) {
            assertThat(LinkageChecker.findMissingReferences(original, loader))
                    .anyMatch(reference -> reference.endsWith(".MemoryRecords "))
                    .anyMatch(reference -> reference.contains(".NetworkClient <init>"));
        }
    }

    @ParameterizedTest
    @MethodSource("listClients")
    void applicationAuthenticatesWithItsPluginsAndRecoversFromAKill(File client) throws Exception {
        applicationId = client.getName().replaceAll("\\D", "");
        List.of("-in", "-out").forEach(suffix -> broker.cluster().createTopic(applicationId + suffix, PARTITION_COUNT));
        String tokenUrl = writeToken();
        List<String> validFiles = new ArrayList<>();
        for (Map<String, String> settings : listValidSettings(tokenUrl)) {
            validFiles.add(writeConfig(settings));
        }
        String invalidFile = writeConfig(Map.of("sasl.jaas.config", createLogin("wrong")));
        String classPath = System.getProperty("java.class.path")
                .replace(getJar(KafkaProducer.class).toString(), client.getPath());
        assertThat(classPath).contains(client.getPath());
        List<String> command = new ArrayList<>(List.of(
                ChildProcess.getJavaExecutable(),
                "-Xmx256m",
                "-XX:TieredStopAtLevel=1",
                ALLOWED_URLS_OPTION + tokenUrl,
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
                "--class-path=" + classPath,
                PluginApplication.class.getName()));
        command.addAll(validFiles);
        command.add(invalidFile);

        try (ChildProcess worker =
                broker.cluster().startProcess(applicationId, command, Map.of("TEST_PASSWORD", PASSWORD))) {
            sendRecord("a");
            waitForResults(worker, "a");
            assertThat(validFiles)
                    .allSatisfy(file -> assertThat(worker.readLog()).contains(file + ": connected"));
            assertThat(worker.readLog()).containsPattern(invalidFile + ": .*Authentication failed");
            worker.restart();
            sendRecord("b");
            waitForResults(worker, "a", "ab");
        }
    }

    private static List<Map<String, String>> listValidSettings(String tokenUrl) {
        return List.of(
                Map.of(
                        "sasl.jaas.config",
                        LOGIN_MODULE + ";",
                        "sasl.client.callback.handler.class",
                        PluginApplication.Handler.class.getName(),
                        "ssl.truststore.password",
                        "wrong",
                        "ssl.engine.factory.class",
                        PluginApplication.EngineFactory.class.getName()),
                Map.of("sasl.jaas.config", PluginApplication.LoginModule.class.getName() + " required;"),
                Map.of(
                        "config.providers",
                        "test",
                        "config.providers.test.class",
                        PluginApplication.Provider.class.getName(),
                        "sasl.mechanism",
                        "SCRAM-SHA-256",
                        "sasl.jaas.config",
                        createLogin("${test:password}").replace(LOGIN_MODULE, SCRAM_MODULE)),
                Map.of(
                        "sasl.mechanism",
                        "OAUTHBEARER",
                        "sasl.jaas.config",
                        OAUTH_MODULE + ";",
                        "sasl.login.callback.handler.class",
                        OAuthBearerLoginCallbackHandler.class.getName(),
                        "sasl.oauthbearer.token.endpoint.url",
                        tokenUrl));
    }

    /** Writes a signed OAuth token, and returns its URL. */
    private String writeToken() throws IOException, GeneralSecurityException {
        long nowSeconds = System.currentTimeMillis() / 1_000;
        String claims = """
                {"sub": "worker", "iss": "test", "aud": "test", "iat": %d, "exp": %d}""".formatted(nowSeconds, nowSeconds + 3_600);
        String content =
                encodeBase64("{\"alg\":\"HS256\"}".getBytes(UTF_8)) + "." + encodeBase64(claims.getBytes(UTF_8));
        Mac mac = Mac.getInstance("HmacSHA256");
        mac.init(new SecretKeySpec(PASSWORD.getBytes(UTF_8), mac.getAlgorithm()));
        String token = content + "." + encodeBase64(mac.doFinal(content.getBytes(UTF_8)));
        return "file:" + Files.writeString(directory.resolve("token"), token);
    }

    private static String encodeBase64(byte[] bytes) {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    }

    private static Path getJar(Class<?> type) throws URISyntaxException {
        return Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI());
    }

    private static URLClassLoader createLoader(File client) throws IOException, URISyntaxException {
        URL[] jars = {client.toURI().toURL(), getJar(Logger.class).toUri().toURL()};
        return new URLClassLoader(jars, ClassLoader.getPlatformClassLoader());
    }

    private String writeConfig(Map<String, String> overrides) throws IOException {
        Map<String, Object> settings = new HashMap<>(broker.clientSettings());
        settings.putAll(Map.of("application.id", applicationId, "state.dir", directory));
        settings.putAll(overrides);
        List<String> lines = settings.entrySet().stream().map(Object::toString).toList();
        return Files.write(Files.createTempFile(directory, "worker", ".properties"), lines)
                .toString();
    }

    private void sendRecord(String value) {
        Map<String, Object> settings =
                Map.of("bootstrap.servers", broker.cluster().getBootstrapServers());
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            var record = new ProducerRecord<>(applicationId + "-in", KEY, "");
            record.headers().add("value", value.getBytes(UTF_8));
            assertThat(producer.send(record)).succeedsWithin(Duration.ofMinutes(1));
        }
    }

    private void waitForResults(ChildProcess worker, String... expected) {
        Map<String, Object> settings = Map.of(
                "bootstrap.servers", broker.cluster().getBootstrapServers(),
                "isolation.level", "read_committed",
                "auto.offset.reset", "earliest");
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            int partition = Partitioner.MURMUR2.selectPartition(KEY.getBytes(UTF_8), PARTITION_COUNT);
            consumer.assign(List.of(new TopicPartition(applicationId + "-out", partition)));
            List<String> results = new ArrayList<>();
            await().pollInSameThread().atMost(Duration.ofMinutes(2)).until(() -> {
                worker.requireAlive();
                consumer.poll(Duration.ofMillis(100))
                        .forEach(record -> results.add(
                                new String(record.headers().lastHeader("value").value(), UTF_8)));
                return results.size() >= expected.length;
            });
            assertThat(results).containsExactly(expected);
        }
    }
}
