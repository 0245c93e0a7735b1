package dev.attest.faults.log;

import static dev.attest.harness.cluster.ClusterAdmin.getResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.config.AttestConfig;
import dev.attest.faults.chaos.ProxiedCluster;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.proxy.ProxyRule;
import dev.attest.log.CoordinatorMap;
import dev.attest.log.Log;
import dev.attest.log.LogReader;
import dev.attest.log.TransactionWriter;
import dev.attest.log.kafka.KafkaLog;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Retries must not repeat the timeout, the connection or the replica that made an attempt fail. */
class SlowBrokerIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final int REQUEST_TIMEOUT_MS = 400;

    @AutoClose
    private static ProxiedCluster brokers;

    @AutoClose
    private final KafkaFixture fixture = KafkaFixture.createWithTopics(brokers.cluster());

    @BeforeAll
    static void startBrokers(@TempDir Path directory) {
        brokers = ProxiedCluster.start(
                directory,
                3,
                BrokerOptions.createForTests()
                        .withProperty("broker.rack", "rack-{id}")
                        .withProperty("replica.lag.time.max.ms", "6000")
                        .withProperty(
                                "replica.selector.class", "org.apache.kafka.common.replica.RackAwareReplicaSelector"));
    }

    @AfterEach
    void removeDelays() {
        brokers.proxy().setFetchDelayMs(0);
        brokers.proxy().setConnectionDelayMs(0);
        brokers.proxy().setResponseDelayMs(0);
    }

    @Test
    void writesAdvanceWhenReplicationExceedsTheRequestTimeout() {
        fixture.waitFor(fixture.openLog().openWriter(UUID.randomUUID()));
        fixture.settings.put("request.timeout.ms", REQUEST_TIMEOUT_MS);
        Log log = fixture.openLog();
        brokers.proxy().setFetchDelayMs(REQUEST_TIMEOUT_MS + 100);

        UUID sessionId = UUID.randomUUID();
        TransactionWriter writer = fixture.waitFor(log.openWriter(sessionId));
        fixture.waitFor(fixture.commit(writer, "value"));
        await().atMost(TIMEOUT)
                .ignoreExceptions()
                .untilAsserted(() -> log.fence(sessionId).get());
        assertThat(fixture.readThroughBarrier(log, fixture.getChangelog(0))).containsExactly("value");
    }

    @Test
    void slowResponsesReloadNoPartitions() {
        int partitionCount = 400;
        int minBytesPerPartition = 26;
        TopicPartition partition = new TopicPartition("wide", 0);
        getResult(brokers.cluster()
                .getAdmin()
                .createTopics(List.of(new NewTopic(partition.topic(), partitionCount, (short) 1)))
                .all());
        brokers.cluster().waitForBrokers();
        fixture.settings.put("request.timeout.ms", (int) TIMEOUT.toMillis());
        Log log = fixture.openLog();
        fixture.waitFor(log.getReportedStableOffset(partition));
        long startBytes = log.getTraffic().get("request").receivedBytes();

        brokers.proxy().setResponseDelayMs(700);
        for (int count = 0; count < 8; count++) {
            fixture.waitFor(log.getReportedStableOffset(partition));
        }

        assertThat(log.getTraffic().get("request").receivedBytes() - startBytes)
                .isBetween(1L, (long) partitionCount * minBytesPerPartition);
    }

    /** The handshake has shown the broker's latency, which is six times the request timeout. */
    @Test
    void newClientRepeatsNoRequestOfASlowBroker() {
        fixture.settings.put("request.timeout.ms", 250);
        fixture.settings.put("socket.connection.setup.timeout.max.ms", (int) TIMEOUT.toMillis());
        AtomicInteger lookupCount = new AtomicInteger();
        brokers.proxy().setResponseDelayMs(1_500);
        try (ProxyRule unused = countRequests(ApiKeys.LIST_OFFSETS, lookupCount);
                Log log = KafkaLog.connect(AttestConfig.of(fixture.settings), fixture.topics.applicationId())) {
            assertThat(log.getReportedStableOffset(fixture.getInput(0))).succeedsWithin(TIMEOUT);
        }

        assertThat(lookupCount.get())
                .as("one request, and one for a busy machine")
                .isBetween(1, 2);
    }

    @Test
    void responsesThatAreAsSlowAsBeforeCauseNoProbes() {
        fixture.settings.put("request.timeout.ms", (int) TIMEOUT.toMillis());
        AtomicInteger probeCount = new AtomicInteger();
        try (Log log = KafkaLog.connect(AttestConfig.of(fixture.settings), fixture.topics.applicationId())) {
            fixture.waitFor(log.getReportedStableOffset(fixture.getInput(0)));
            brokers.proxy().setResponseDelayMs(1_200);
            fixture.waitFor(log.getReportedStableOffset(fixture.getInput(0)));
            long startNanos = System.nanoTime();
            try (ProxyRule unused = countRequests(ApiKeys.METADATA, probeCount)) {
                for (int count = 0; count < 4; count++) {
                    fixture.waitFor(log.getReportedStableOffset(fixture.getInput(0)));
                }
            }

            long periodCount =
                    1 + Duration.ofNanos(System.nanoTime() - startNanos).toSeconds() / 2;
            assertThat((long) probeCount.get())
                    .as("one probe in each period of 2 s, and the two other sources once")
                    .isLessThanOrEqualTo(periodCount + 2);
        }
    }

    private static ProxyRule countRequests(ApiKeys api, AtomicInteger count) {
        return brokers.proxy()
                .addRule(
                        ProxyRule.Action.HOLD_REQUEST,
                        request -> request.apiKey() == api
                                && request.clientId().contains("-request-")
                                && count.incrementAndGet() < 0);
    }

    @Test
    void writerKnowsThePreferredCoordinators() {
        TransactionWriter writer = fixture.waitFor(fixture.openLog().openWriter(UUID.randomUUID()));
        CoordinatorMap coordinators = writer.getCoordinatorMap();
        List<Integer> preferredLeaders = getResult(brokers.cluster()
                        .getAdmin()
                        .describeTopics(List.of("__transaction_state"))
                        .allTopicNames())
                .get("__transaction_state")
                .partitions()
                .stream()
                .map(info -> info.replicas().get(0).id())
                .toList();
        assertThat(coordinators.brokerIds()).isEqualTo(preferredLeaders);
    }

    @Test
    void connectsWhenHandshakesExceedTheRequestTimeout() {
        Log log = fixture.openLog();
        brokers.proxy().setConnectionDelayMs(2_500);
        assertThat(log.openWriter(UUID.randomUUID())).succeedsWithin(TIMEOUT);
    }

    @Test
    void countsPartitionsWhileTheControllerDoesNotAnswer() {
        fixture.settings.put("request.timeout.ms", 2 * (int) TIMEOUT.toMillis());
        Log log = fixture.openLog();
        String topic = fixture.getInput(0).topic();
        try (ProxyRule rule = brokers.proxy()
                .addRule(ProxyRule.Action.HOLD_REQUEST, request -> request.apiKey() == ApiKeys.CREATE_PARTITIONS)) {
            await().atMost(TIMEOUT)
                    .ignoreExceptions()
                    .until(() -> log.hasMorePartitions(topic, LogFixture.PARTITION_COUNT - 1)
                                    .get()
                            && !log.hasMorePartitions(topic, LogFixture.PARTITION_COUNT)
                                    .get()
                            && rule.getMatchCount() > 0);
        }
    }

    @Test
    void leavesAReadReplicaThatIsNoLongerInSync() {
        TopicPartition partition = new TopicPartition("replicated", 0);
        getResult(brokers.cluster()
                .getAdmin()
                .createTopics(List.of(new NewTopic(partition.topic(), Map.of(0, List.of(0, 1, 2)))))
                .all());
        fixture.settings.put("client.rack", "rack-2");
        Log log = fixture.openLog();
        long firstOffset = fixture.append(log, partition, "first");
        AtomicBoolean hasAskedFollower = new AtomicBoolean();
        AtomicBoolean isReplicationHeld = new AtomicBoolean();
        try (ProxyRule rule = brokers.proxy().addRule(ProxyRule.Action.HOLD_REQUEST, request -> {
            if (request.brokerId() == 2
                    && request.apiKey() == ApiKeys.FETCH
                    && request.clientId().contains("-input-")) {
                hasAskedFollower.set(true);
            }
            return isReplicationHeld.get() && request.clientId().contains("broker-2-fetcher");
        })) {
            CursorProbe probe = new CursorProbe(log.openReader(LogReader.Purpose.INPUT), partition, 0);
            fixture.waitUntil(() -> probe.drain().offset() > firstOffset && hasAskedFollower.get());
            isReplicationHeld.set(true);
            long secondOffset = fixture.append(log, partition, "second");
            await().atMost(TIMEOUT).until(() -> probe.drain().offset() > secondOffset);
            assertThat(rule.getMatchCount()).isPositive();
        }
        brokers.cluster().waitForBrokers();
    }
}
