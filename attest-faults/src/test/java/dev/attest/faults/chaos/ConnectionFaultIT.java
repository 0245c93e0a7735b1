package dev.attest.faults.chaos;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.config.AttestConfig;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.proxy.ProxyRule;
import dev.attest.harness.proxy.ProxyRule.Action;
import dev.attest.log.Cursor;
import dev.attest.log.Log;
import dev.attest.log.LogReader;
import dev.attest.log.Topics;
import dev.attest.log.TransactionWriter;
import dev.attest.log.kafka.KafkaLog;
import dev.attest.store.InputPosition;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Lost and missing responses. {@code request.timeout.ms} is longer than the test, so it ends no wait. */
class ConnectionFaultIT {
    private static final Topics TOPICS = new Topics("app", List.of("app-in"), List.of("app-out"), List.of());
    private static final Duration TIMEOUT = Duration.ofSeconds(90);
    private static final List<TopicPartition> PARTITIONS = IntStream.range(0, 6)
            .mapToObj(index -> new TopicPartition(TOPICS.getChangelog(), index))
            .toList();

    @AutoClose
    static ProxiedCluster brokers;

    @AutoClose
    static Log log;

    /** Has its own client ID, because a resumed broker answers an earlier test's requests of {@link #log} late. */
    @AutoClose
    static Log appender;

    @AutoClose
    private final LogReader reader = log.openReader(LogReader.Purpose.CHANGELOG);

    @BeforeAll
    static void openLogs(@TempDir Path directory) {
        brokers = ProxiedCluster.start(directory, 3, BrokerOptions.createForTests());
        brokers.cluster().createTopic("app-in", PARTITIONS.size());
        brokers.cluster().createTopic("app-out", PARTITIONS.size());
        log = openLog("app");
        appender = openLog("appender");
    }

    private static Log openLog(String clientId) {
        return KafkaLog.open(
                AttestConfig.of(Map.of(
                        AttestConfig.BOOTSTRAP_SERVERS,
                        brokers.cluster().getBootstrapServers(),
                        AttestConfig.APPLICATION_ID,
                        TOPICS.applicationId(),
                        "client.id",
                        clientId,
                        "request.timeout.ms",
                        600_000)),
                TOPICS);
    }

    @Test
    void appendWhoseResponseIsLostIsNotRepeated() {
        TopicPartition partition = TOPICS.getHeartbeat();
        long previousOffset = append(appender, partition);
        try (ProxyRule rule = brokers.proxy()
                .addRule(
                        Action.DROP_RESPONSE,
                        request -> request.isFrom("appender") && request.apiKey() == ApiKeys.PRODUCE,
                        1)) {
            assertThat(appender.append(partition, null, new byte[1])).failsWithin(TIMEOUT);
            assertThat(rule.getMatchCount()).isOne();
        }
        assertThat(append(appender, partition)).isLessThanOrEqualTo(previousOffset + 2);
    }

    @Test
    void newCursorsDoNotWaitForTheFetchOfAnotherCursor() {
        readNewRecord(openCursor(PARTITIONS.get(0)), PARTITIONS.get(0));
        try (ProxyRule rule = brokers.proxy()
                .addRule(Action.HOLD_RESPONSE, request -> request.isFrom("app") && request.fetchWaitMs() >= 100, 1)) {
            waitUntil(() -> rule.getMatchCount() == 1);
            for (TopicPartition partition : PARTITIONS.subList(1, PARTITIONS.size())) {
                Cursor cursor = openCursor(partition);
                readNewRecord(cursor, partition);
                readNewRecord(cursor, partition);
            }
        }
    }

    @Test
    void everyOperationContinuesOnceAPausedBrokerHasLostItsPartitions() {
        List<Cursor> cursors = PARTITIONS.stream().map(this::openCursor).toList();
        List<UUID> sessionIds =
                PARTITIONS.stream().map(unused -> UUID.randomUUID()).toList();
        List<TransactionWriter> writers =
                sessionIds.stream().map(id -> log.openWriter(id).join()).toList();
        Runnable useEveryPartition = () -> {
            for (TopicPartition partition : PARTITIONS) {
                int index = partition.partition();
                assertThat(log.getOffsets(partition)).succeedsWithin(TIMEOUT);
                assertThat(log.describeTopics(TOPICS.listAll())).succeedsWithin(TIMEOUT);
                var record = new ProducerRecord<byte[], byte[]>(partition.topic(), index, null, new byte[1]);
                assertThat(writers.get(index).commit(List.of(), List.of(record)))
                        .succeedsWithin(TIMEOUT);
                readNewRecord(cursors.get(index), partition);
            }
        };
        useEveryPartition.run();
        int leaderId = log.describeTopics(TOPICS.listAll())
                .join()
                .topics()
                .get(TOPICS.getChangelog())
                .leaders()
                .get(0);
        ChildProcess broker = brokers.cluster().getBrokers().get(leaderId);
        broker.pause();
        try {
            useEveryPartition.run();
            sessionIds.forEach(id -> assertThat(log.fence(id)).succeedsWithin(TIMEOUT));
        } finally {
            broker.resume();
        }
    }

    private Cursor openCursor(TopicPartition partition) {
        return reader.openCursor(partition, new InputPosition(0, -1), () -> {});
    }

    private static void readNewRecord(Cursor cursor, TopicPartition partition) {
        long offset = append(log, partition);
        waitUntil(() -> {
            Cursor.Batch batch = cursor.poll();
            return batch != null && batch.next().offset() > offset;
        });
    }

    /** Repeats a failed append, as the runtime does. */
    private static long append(Log client, TopicPartition partition) {
        return await().pollDelay(Duration.ZERO)
                .atMost(TIMEOUT)
                .ignoreExceptions()
                .until(() -> client.append(partition, null, new byte[1]).join(), offset -> true);
    }

    private static void waitUntil(Callable<Boolean> condition) {
        await().pollInSameThread()
                .pollInterval(Duration.ofMillis(2))
                .atMost(TIMEOUT)
                .until(condition);
    }
}
