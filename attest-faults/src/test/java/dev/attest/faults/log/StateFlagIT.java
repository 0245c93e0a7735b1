package dev.attest.faults.log;

import static dev.attest.harness.cluster.ClusterAdmin.getResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.config.AttestConfig;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.log.Log;
import dev.attest.log.Topics;
import dev.attest.log.kafka.KafkaLog;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.errors.TransactionalIdNotFoundException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes the state flag on brokers with slow replication and a lowered {@code transaction.max.timeout.ms}. */
class StateFlagIT {
    @AutoClose
    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        // No fetch of a follower reaches replica.fetch.min.bytes, so each waits for replica.fetch.wait.max.ms.
        cluster = LocalCluster.start(
                directory,
                2,
                BrokerOptions.createForTests()
                        .withProperty("replica.fetch.min.bytes", "1000000")
                        .withProperty("replica.fetch.wait.max.ms", "500")
                        .withProperty("transaction.max.timeout.ms", "60000"));
    }

    /** The timeouts are even and odd, and below, at and above the brokers' maximum. */
    @ParameterizedTest
    @ValueSource(ints = {9_999, 60_000, 900_000})
    void writeWaitsForTheReplicationAtAnyConfiguredTimeout(int transactionTimeoutMs) {
        try (KafkaFixture fixture = new KafkaFixture(cluster.getBootstrapServers())) {
            fixture.settings.put("producer.transaction.timeout.ms", transactionTimeoutMs);
            try (Log log = KafkaLog.connect(AttestConfig.of(fixture.settings), fixture.topics.applicationId())) {
                fixture.waitFor(log.setStateFlag());
                assertThat(fixture.waitFor(log.fetchStateFlag())).isTrue();

                fixture.waitFor(log.clearStateFlag());
                assertThat(fixture.waitFor(log.fetchStateFlag())).isFalse();
            }
        }
    }

    @Test
    void flagIsSetAfterAFailedFirstWrite() {
        String applicationId = await().atMost(Duration.ofMinutes(2))
                .pollInSameThread()
                .until(StateFlagIT::createIdWithShortTimeout, StateFlagIT::lacksProducerEpoch);
        try (KafkaFixture fixture = new KafkaFixture(cluster.getBootstrapServers());
                Log log = KafkaLog.connect(AttestConfig.of(fixture.settings), applicationId)) {
            assertThat(fixture.waitFor(log.fetchStateFlag())).isFalse();

            fixture.waitFor(log.setStateFlag());

            assertThat(fixture.waitFor(log.fetchStateFlag())).isTrue();
        }
    }

    /** Returns a new application ID, whose flag has had writes with a replication timeout of 1 ms. */
    private static String createIdWithShortTimeout() {
        try (KafkaFixture fixture = new KafkaFixture(cluster.getBootstrapServers())) {
            fixture.settings.put("producer.transaction.timeout.ms", 2);
            fixture.settings.put("default.api.timeout.ms", 3_000);
            try (Log log = KafkaLog.connect(AttestConfig.of(fixture.settings), fixture.topics.applicationId())) {
                fixture.waitUntil(log.clearStateFlag()::isDone);
            }
            return fixture.topics.applicationId();
        }
    }

    private static boolean lacksProducerEpoch(String applicationId) {
        String flagId = Topics.createInternal(applicationId).getStateFlagId();
        try {
            return getResult(cluster.getAdmin()
                                    .describeTransactions(List.of(flagId))
                                    .description(flagId))
                            .producerEpoch()
                    < 0;
        } catch (TransactionalIdNotFoundException e) {
            return false;
        }
    }
}
