package dev.attest.faults.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.Attest;
import dev.attest.RunningWorker;
import dev.attest.api.Application;
import dev.attest.api.CommittedState;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Topic;
import dev.attest.config.AttestConfig;
import dev.attest.faults.process.PaymentsJob;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.Workload;
import dev.attest.log.Log;
import dev.attest.log.LogReader;
import dev.attest.log.kafka.KafkaLog;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLEngine;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.NameCallback;
import javax.security.auth.callback.PasswordCallback;
import javax.security.auth.login.AppConfigurationEntry;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.security.auth.AuthenticateCallbackHandler;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each long-lived thread recovers or stops the worker, and user code in a read does neither. */
class ThreadFailureIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final KeyValueSpec<String, String> VALUES =
            KeyValueSpec.of("values", Serdes.String(), Serdes.String());

    @AutoClose
    private static LocalCluster real;

    private static Map<String, Object> securedSettings;

    @AutoClose
    private final VirtualCluster cluster =
            new VirtualCluster(real.getNodes().get(0).port());

    @AutoClose
    private final KafkaFixture fixture = KafkaFixture.createWithTopics(real);

    @TempDir
    Path directory;

    @BeforeAll
    static void startBroker(@TempDir Path brokerDirectory) {
        SecuredBroker broker = SecuredBroker.start(brokerDirectory, BrokerOptions.createForTests());
        real = broker.cluster();
        securedSettings = broker.clientSettings();
    }

    @AfterEach
    void removeFaults() {
        FailingCallbackHandler.onConfigure = () -> {};
        FailingEngineFactory.onCreate = () -> {};
    }

    @Test
    void clientsReconnectAfterAMalformedResponse() {
        fixture.append(fixture.openLog(), fixture.getInput(0), "first");
        try (Log log = KafkaLog.connect(createVirtualConfig(), fixture.topics.applicationId())) {
            cluster.malformedApis.addAll(List.of(ApiKeys.LIST_OFFSETS, ApiKeys.FETCH, ApiKeys.PRODUCE));
            assertThat(fixture.waitFor(log.getOffsets(fixture.getInput(0))).end())
                    .isEqualTo(1);
            assertThat(log.append(fixture.getInput(0), null, LogFixture.encode("second")))
                    .failsWithin(TIMEOUT);
            assertThat(fixture.readThroughBarrier(log, fixture.getInput(0))).containsExactly("first", "second");
            assertThat(cluster.malformedApis).isEmpty();
        }
    }

    @Test
    void clientsStartOnceTheirConnectionsCanBeCreated() {
        try (Log log = KafkaLog.connect(createVirtualConfig(), fixture.topics.applicationId())) {
            FailingCallbackHandler.onConfigure = () -> throwUnchecked(new IllegalStateException("injected"));
            LogReader reader = log.openReader(LogReader.Purpose.CHANGELOG);
            CursorProbe failed = new CursorProbe(reader, fixture.getInput(1), 0);
            await().atMost(TIMEOUT)
                    .until(() -> CompletableFuture.runAsync(failed::drain, Runnable::run)
                            .isCompletedExceptionally());
            assertThat(log.append(fixture.getInput(0), null, null)).failsWithin(TIMEOUT);

            removeFaults();
            fixture.append(log, fixture.getInput(0), "value");
            await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(() -> {
                CursorProbe probe = new CursorProbe(reader, fixture.getInput(0), 0);
                try (probe.cursor) {
                    fixture.waitUntil(() -> probe.drain().offset() == 1);
                }
                assertThat(probe.values).containsExactly("value");
            });
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"attest-fetch-input", "attest-fetch-heartbeat", "attest-append", "attest-commit"})
    void errorOnAKafkaThreadStopsTheWorker(String threadName) {
        Error error = new OutOfMemoryError("injected");
        FailingEngineFactory.onCreate = () -> {
            if (Thread.currentThread().getName().equals(threadName)) {
                throw error;
            }
        };
        try (RunningWorker worker = startWorker()) {
            assertThat(worker.getTermination())
                    .failsWithin(TIMEOUT)
                    .withThrowableThat()
                    .havingCause()
                    .isSameAs(error);
        }
    }

    @Test
    void failureOfAReadFunctionFailsOnlyThatRead() {
        try (RunningWorker worker = startWorker()) {
            processValue(worker, "first");
            for (Throwable failure : List.of(new StackOverflowError("injected"), new IOException("injected"))) {
                assertThat(worker.readCommitted(0, state -> throwUnchecked(failure)))
                        .failsWithin(TIMEOUT)
                        .withThrowableThat()
                        .withCause(failure);
                processValue(worker, failure.toString());
            }
            assertThat(worker.readCommitted(0, ThreadFailureIT::readRecursively))
                    .failsWithin(TIMEOUT)
                    .withThrowableThat()
                    .withCauseInstanceOf(StackOverflowError.class);
            processValue(worker, "last");
        }
    }

    /** The store takes 4 MiB. The JDK would cache a direct buffer of each thread's largest message. */
    @Test
    void backlogFitsASmallDirectMemoryLimit() {
        try (PaymentsJob job = new PaymentsJob(real, directory, "direct", 4, Duration.ofDays(7), Workload.DEFAULT)) {
            job.addJvmOption("-XX:MaxDirectMemorySize=6M");
            job.setProperty(AttestConfig.NUM_STREAM_THREADS, 1);
            job.setProperty("producer.compression.type", "none");
            job.sendEvents(100_000);
            ChildProcess worker = job.startWorker();
            job.checkResults();
            assertThat(worker.readLog()).doesNotContain("direct buffer memory");
        }
    }

    private static int readRecursively(CommittedState state) {
        return state.getKeyValueStore(VALUES).get("key") == null ? 0 : 1 + readRecursively(state);
    }

    @SuppressWarnings("unchecked")
    private static <T extends Throwable> String throwUnchecked(Throwable failure) throws T {
        throw (T) failure;
    }

    private RunningWorker startWorker() {
        Application application = Application.builder()
                .addStore(VALUES)
                .addOutput(Topic.of(fixture.getOutput(0).topic(), Serdes.String(), Serdes.String()))
                .addInput(
                        Topic.of(fixture.getInput(0).topic(), Serdes.String(), Serdes.String()),
                        task -> record -> task.getKeyValueStore(VALUES).put(record.requireKey(), record.requireValue()))
                .build();
        return Attest.start(application, createConfig(Map.of()));
    }

    private void processValue(RunningWorker worker, String value) {
        fixture.append(fixture.openLog(), fixture.getInput(0), value);
        await().atMost(TIMEOUT)
                .failFast(() -> worker.getTermination().isDone())
                .ignoreExceptions()
                .until(() -> worker.readCommitted(
                                0,
                                state -> value.equals(
                                        state.getKeyValueStore(VALUES).get("key")))
                        .get());
    }

    private AttestConfig createVirtualConfig() {
        return createConfig(Map.of(
                AttestConfig.BOOTSTRAP_SERVERS,
                "127.0.0.1:" + cluster.bootstrapPort,
                "security.protocol",
                "SASL_PLAINTEXT"));
    }

    private AttestConfig createConfig(Map<String, Object> overrides) {
        Map<String, Object> settings = new HashMap<>(securedSettings);
        settings.putAll(overrides);
        settings.put(AttestConfig.APPLICATION_ID, fixture.topics.applicationId());
        settings.put(AttestConfig.STATE_DIR, directory);
        settings.put("sasl.client.callback.handler.class", FailingCallbackHandler.class.getName());
        settings.put("ssl.engine.factory.class", FailingEngineFactory.class.getName());
        return AttestConfig.of(settings);
    }

    /** Runs code on the threads of the Kafka clients. */
    public static final class FailingCallbackHandler implements AuthenticateCallbackHandler {
        static volatile Runnable onConfigure = () -> {};

        @Override
        public void configure(Map<String, ?> settings, String mechanism, List<AppConfigurationEntry> entries) {
            onConfigure.run();
        }

        @Override
        public void handle(Callback[] callbacks) {
            for (Callback callback : callbacks) {
                if (callback instanceof NameCallback name) {
                    name.setName("worker");
                } else if (callback instanceof PasswordCallback password) {
                    password.setPassword(SecuredBroker.PASSWORD.toCharArray());
                }
            }
        }

        @Override
        public void close() {}
    }

    /** Kafka wraps an error of a SASL callback in an exception, but not one of this class. */
    public static final class FailingEngineFactory extends DefaultSslEngineFactory {
        static volatile Runnable onCreate = () -> {};

        @Override
        public SSLEngine createClientSslEngine(String host, int port, String endpointIdentification) {
            onCreate.run();
            return super.createClientSslEngine(host, port, endpointIdentification);
        }
    }
}
