package dev.attest.faults.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.config.AttestConfig;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.log.Log;
import dev.attest.log.LogException;
import dev.attest.log.Topics;
import dev.attest.log.TransactionWriter;
import dev.attest.log.kafka.KafkaLog;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A fence completes although a new connection takes longer than a commit interval. */
class SlowConnectionIT {
    private static final Topics TOPICS = new Topics("slow", List.of("slow-in"), List.of("slow-out"), List.of());
    private static final Duration TIMEOUT = Duration.ofSeconds(90);
    private static final long COMMIT_INTERVAL_MS = 100;

    @TempDir
    static Path directory;

    @AutoClose
    static ProxiedCluster brokers;

    @AutoClose
    static Log log;

    @BeforeAll
    static void openLog() {
        brokers = ProxiedCluster.start(directory, 1, BrokerOptions.createForTests());
        brokers.cluster().createTopic("slow-in", 1);
        brokers.cluster().createTopic("slow-out", 1);
        log = KafkaLog.open(
                AttestConfig.of(Map.of(
                        AttestConfig.BOOTSTRAP_SERVERS,
                        brokers.cluster().getBootstrapServers(),
                        AttestConfig.APPLICATION_ID,
                        TOPICS.applicationId())),
                TOPICS);
    }

    @AfterEach
    void removeDelay() {
        brokers.proxy().setConnectionDelayMs(0);
    }

    @Test
    void fencesAnIdleSession() {
        UUID sessionId = UUID.randomUUID();
        TransactionWriter writer = log.openWriter(sessionId).join();
        commitRecord(writer).join();
        brokers.proxy().setConnectionDelayMs(600);

        assertThat(log.fence(sessionId)).succeedsWithin(TIMEOUT);
        assertThat(commitRecord(writer))
                .failsWithin(TIMEOUT)
                .withThrowableThat()
                .withCauseInstanceOf(LogException.class);
    }

    @Test
    void fencesASessionThatKeepsCommitting() {
        UUID sessionId = UUID.randomUUID();
        TransactionWriter writer = log.openWriter(sessionId).join();
        commitRecord(writer).join();
        brokers.proxy().setConnectionDelayMs(150);
        CompletableFuture<Void> commits = CompletableFuture.runAsync(
                () -> {
                    while (true) {
                        commitRecord(writer).join();
                        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(COMMIT_INTERVAL_MS));
                    }
                },
                task -> new Thread(task).start());

        assertThat(log.fence(sessionId)).succeedsWithin(TIMEOUT);
        assertThat(commits).failsWithin(TIMEOUT).withThrowableThat().withCauseInstanceOf(LogException.class);
    }

    private static CompletableFuture<long[]> commitRecord(TransactionWriter writer) {
        return writer.commit(List.of(), List.of(new ProducerRecord<>(TOPICS.getChangelog(), 0, null, new byte[1])));
    }
}
