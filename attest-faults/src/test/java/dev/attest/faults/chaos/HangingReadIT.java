package dev.attest.faults.chaos;

import static dev.attest.faults.chaos.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.Attest;
import dev.attest.RunningWorker;
import dev.attest.api.Application;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Topic;
import dev.attest.config.AttestConfig;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.serialization.StringSerializer;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** User code that hangs outside the processing of a record. */
class HangingReadIT {
    private static final Topic<String, String> INPUT = Topic.of("input", Serdes.String(), Serdes.String());
    private static final KeyValueSpec<String, String> STORE =
            KeyValueSpec.of("store", Serdes.String(), Serdes.String());
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @TempDir
    static Path directory;

    private static LocalCluster cluster;
    private final CompletableFuture<Boolean> hangEnd = new CompletableFuture<>();

    @BeforeAll
    static void startCluster() {
        cluster = LocalCluster.start(directory, 1, BrokerOptions.createForTests());
        cluster.createTopic(INPUT.name(), 1);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void readThatHangsIsAbandoned() {
        Application application = Application.builder()
                .addStore(STORE)
                .addInput(INPUT, task -> record -> {})
                .build();
        AtomicInteger lateAccessCount = new AtomicInteger();
        try (RunningWorker worker = Attest.start(application, createConfig("hanging-read", "owner", 2_000))) {
            ThrowingRunnable checkRead =
                    () -> assertThat(worker.readCommitted(0, state -> true)).succeedsWithin(Duration.ofSeconds(1));
            waitUntil(checkRead);
            Set<Thread> threads = ConcurrentHashMap.newKeySet();

            try {
                for (int count = 0; count < 4; count++) {
                    await("the task's thread continues")
                            .atMost(Duration.ofSeconds(8))
                            .untilAsserted(checkRead);
                    CompletableFuture<Integer> result = worker.readCommitted(0, state -> {
                        threads.add(Thread.currentThread());
                        hangEnd.join();
                        state.getKeyValueStore(STORE).get("key");
                        return lateAccessCount.incrementAndGet();
                    });
                    assertThat(result)
                            .failsWithin(Duration.ofSeconds(8))
                            .withThrowableThat()
                            .withMessageContaining("has not returned");
                }
                assertThat(worker.readCommitted(0, state -> true))
                        .failsWithin(TIMEOUT)
                        .withThrowableThat()
                        .withMessageContaining("4 earlier reads hang");
            } finally {
                hangEnd.complete(true);
            }

            waitUntil(() -> assertThat(threads).noneMatch(Thread::isAlive));
            assertThat(lateAccessCount).hasValue(0);
            waitUntil(checkRead);
        }
    }

    @Test
    void dryRunThatHangsEndsTheWarmUp() {
        CompletableFuture<Thread> hangingThread = new CompletableFuture<>();
        Application healthy =
                Application.builder().addInput(INPUT, task -> record -> {}).build();
        Application hanging = Application.builder()
                .allowDryRuns()
                .addInput(INPUT, task -> record -> {
                    if (hangingThread.complete(Thread.currentThread())) {
                        hangEnd.join();
                    }
                })
                .build();
        try (var producer = new KafkaProducer<>(
                        Map.<String, Object>of("bootstrap.servers", cluster.getBootstrapServers()),
                        new StringSerializer(),
                        new StringSerializer());
                RunningWorker owner = Attest.start(healthy, createConfig("hanging-dry-run", "owner", 10_000))) {
            Consumer<BooleanSupplier> sendUntil = condition -> await().atMost(TIMEOUT)
                    .pollInterval(Duration.ofMillis(1))
                    .ignoreExceptions()
                    .until(() -> {
                        var unused = producer.send(new ProducerRecord<>(INPUT.name(), "key", "value"));
                        return condition.getAsBoolean();
                    });
            sendUntil.accept(() -> owner.readCommitted(0, state -> state.getCommitSequence() > 0)
                    .join());

            try (RunningWorker standby = Attest.start(hanging, createConfig("hanging-dry-run", "standby", 10_000))) {
                try {
                    sendUntil.accept(hangingThread::isDone);
                    assertThat(hangingThread.join().getStackTrace())
                            .anyMatch(frame -> frame.getClassName().endsWith(".DryRun"));

                    owner.close();
                    await("the standby takes the task")
                            .atMost(TIMEOUT)
                            .untilAsserted(() -> assertThat(standby.readCommitted(0, state -> true))
                                    .succeedsWithin(Duration.ofSeconds(1)));
                } finally {
                    hangEnd.complete(true);
                }
            }
        }
    }

    private static AttestConfig createConfig(String applicationId, String workerName, int progressTimeoutMs) {
        return AttestConfig.of(Map.of(
                "bootstrap.servers",
                cluster.getBootstrapServers(),
                "application.id",
                applicationId,
                "progress.timeout.ms",
                progressTimeoutMs,
                "num.standby.replicas",
                1,
                "state.dir",
                directory.resolve(workerName)));
    }
}
