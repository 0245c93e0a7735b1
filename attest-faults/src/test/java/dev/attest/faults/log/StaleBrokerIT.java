package dev.attest.faults.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.attest.cli.common.ConnectionOptions;
import dev.attest.cli.importer.KafkaCluster;
import dev.attest.config.AttestConfig;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.log.Log;
import dev.attest.log.LogReader;
import dev.attest.log.OffsetRange;
import dev.attest.log.PositionLostException;
import dev.attest.log.TransactionWriter;
import dev.attest.log.kafka.KafkaLog;
import dev.attest.migration.Cluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** A broker has lost its controller, and goes on answering as the leader or the coordinator. */
class StaleBrokerIT {
    /** Below {@code delivery.timeout.ms}. */
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private static LocalCluster real;

    @AutoClose
    private final VirtualCluster cluster =
            new VirtualCluster(real.getNodes().get(0).port());

    @AutoClose
    private final KafkaFixture fixture = KafkaFixture.createWithTopics(real);

    private final TopicPartition input = fixture.getInput(0);

    @BeforeAll
    static void startBroker(@TempDir Path directory) {
        real = LocalCluster.start(directory, 1, BrokerOptions.createForTests());
    }

    @AfterAll
    static void stopBroker() {
        real.close();
    }

    @BeforeEach
    void appendRecords() {
        Log directLog = fixture.openLog();
        fixture.append(directLog, input, "first");
        fixture.append(directLog, input, "second");
        fixture.settings.put(AttestConfig.BOOTSTRAP_SERVERS, "127.0.0.1:" + cluster.bootstrapPort);
    }

    @Test
    void offsetLookupReachesTheSuccessorWithoutNewMetadata() {
        deposeInputLeader();

        try (Log log = openLog(/* isTool= */ true)) {
            assertThat(fixture.waitFor(log.getOffsets(input))).isEqualTo(new OffsetRange(0, 2));
        }
    }

    @Test
    void cutoverGetsTheOffsetsOfTheSuccessor() {
        deposeInputLeader();
        ConnectionOptions connection = CommandLine.populateCommand(
                new ConnectionOptions(), "--bootstrap-server", "127.0.0.1:" + cluster.bootstrapPort);

        try (KafkaCluster commandCluster = new KafkaCluster(connection)) {
            assertThat(commandCluster.fetchOffsets(List.of(input), Cluster.Bound.STABLE_OFFSET))
                    .containsExactly(2);
        }
    }

    @ParameterizedTest
    @CsvSource({"false, NONE", "false, OFFSET_OUT_OF_RANGE", "true, NONE", "true, OFFSET_OUT_OF_RANGE"})
    void cursorReachesTheSuccessorWithoutNewMetadata(boolean isTool, Errors fetchError) {
        try (Log log = openLog(isTool)) {
            deposeInputLeader();
            cluster.deposedFetchError = fetchError;
            CursorProbe probe = new CursorProbe(log.openReader(LogReader.Purpose.INPUT), input, 1);

            await().pollInSameThread().atMost(TIMEOUT).until(() -> probe.drain().offset() == 2);

            assertThat(probe.values).containsExactly("second");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void successorReportsALostPosition(boolean isTool) {
        try (Log log = openLog(isTool)) {
            deposeInputLeader();
            CursorProbe probe = new CursorProbe(log.openReader(LogReader.Purpose.INPUT), input, 3);

            assertThatThrownBy(() -> fixture.waitUntil(() -> probe.drain().offset() > 3))
                    .isInstanceOf(PositionLostException.class);
        }
    }

    @Test
    void writerLeavesADeposedCoordinatorThatCannotCompleteItsTransaction() {
        try (Log log = openLog(/* isTool= */ false)) {
            TransactionWriter writer = fixture.waitFor(log.openWriter(UUID.randomUUID()));
            cluster.hasIncompleteTransaction = true;
            deposeBroker(cluster.view.getCoordinator());

            assertThat(fixture.commit(writer, "result")).succeedsWithin(TIMEOUT);
        }
    }

    @Test
    void probeFindsAPartitionThatOneBrokerLacks() {
        try (Log log = openLog(/* isTool= */ true)) {
            for (int count = 0; count < 30; count++) {
                cluster.missedGrowthId = count % VirtualCluster.BROKER_COUNT;

                assertThat(fixture.waitFor(
                                log.describesMorePartitions(input.topic(), KafkaFixture.PARTITION_COUNT - 1)))
                        .as("the probe while broker %d is stale", cluster.missedGrowthId)
                        .isTrue();
            }
        }
    }

    @Test
    void probeEndsWhileOnlyOneBrokerIsListed() {
        cluster.view = new VirtualCluster.View(0, List.of(0), cluster.view.ports());
        try (Log log = openLog(/* isTool= */ true)) {
            assertThat(fixture.waitFor(log.describesMorePartitions(input.topic(), KafkaFixture.PARTITION_COUNT)))
                    .isFalse();
        }
    }

    private Log openLog(boolean isTool) {
        if (isTool) {
            return KafkaLog.connect(AttestConfig.of(fixture.settings), fixture.topics.applicationId());
        }
        // A worker accepts topics with one replica only on a cluster of one broker.
        cluster.view = new VirtualCluster.View(0, List.of(0), cluster.view.ports());
        Log log = fixture.openLog();
        cluster.rotateLeaders();
        return log;
    }

    private void deposeInputLeader() {
        cluster.metadataView = cluster.view;
        deposeBroker(cluster.view.getLeader(input.partition()));
    }

    private void deposeBroker(int brokerId) {
        cluster.staleViews.put(brokerId, cluster.view);
        cluster.fenceBroker(brokerId);
    }
}
