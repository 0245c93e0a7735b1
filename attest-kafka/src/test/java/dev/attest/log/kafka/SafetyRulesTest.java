package dev.attest.log.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.log.Topics;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rules that a cluster on one machine cannot show. {@code UnsafeClusterIT} tests the others on real brokers. */
class SafetyRulesTest {
    private static final Topics TOPICS = new Topics("app", List.of("in"), List.of("out"), List.of());

    @ParameterizedTest
    @CsvSource({
        "25, 1, 1, false",
        "27, 1, 1, false",
        "27, , 1, false",
        "29, 1, 1, false",
        "29, , 0, false",
        "29, 2, 0, false",
        "30, 2, 0, true",
        "33, 2, 0, true",
        "34, 2, 0, true",
        "35, 2, 0, false"
    })
    void classifiesBrokersByTheirHighestMetadataVersion(
            short version, @Nullable Short markerVersion, int violationCount, boolean canSkipMarkers) {
        ApiVersionsResponseData features = new ApiVersionsResponseData();
        features.supportedFeatures()
                .add(new ApiVersionsResponseData.SupportedFeatureKey()
                        .setName("metadata.version")
                        .setMaxVersion(version));
        if (markerVersion != null) {
            features.apiKeys()
                    .add(new ApiVersionsResponseData.ApiVersion()
                            .setApiKey(ApiKeys.WRITE_TXN_MARKERS.id)
                            .setMaxVersion(markerVersion));
        }
        List<Integer> outdatedIds = ClusterInspector.isOutdated(features) ? List.of(1) : List.of();
        ClusterState cluster = new ClusterState(
                List.of(), 2, 29, new TreeMap<>(Map.of(0, (short) 29, 1, version)), outdatedIds, new TreeMap<>(), true);
        assertThat(new SafetyRules(cluster, TOPICS).findViolations()).hasSize(violationCount);
        assertThat(cluster.canSkipMarkers()).isEqualTo(canSkipMarkers);
        ClusterState withoutAcl =
                new ClusterState(List.of(), 2, 29, cluster.metadataVersions(), outdatedIds, cluster.topics(), false);
        assertThat(new SafetyRules(withoutAcl, TOPICS).findViolations())
                .filteredOn(violation -> violation.contains("ACL Describe"))
                .hasSize(canSkipMarkers ? 1 : 0);
    }

    @ParameterizedTest
    @CsvSource({"a, b, 9223372036854775807, 0", "a, a, 9223372036854775807, 1", ", , 9223372036854775807, 1", ", , 1, 0"
    })
    void warnsOfReplicasThatCanLosePowerTogether(
            String firstRack, String secondRack, String flushMessages, int expectedCount) {
        List<Node> brokers = List.of(new Node(0, "first", 1, firstRack), new Node(1, "second", 1, secondRack));
        NavigableMap<String, TopicState> states = new TreeMap<>();
        states.put(
                "out",
                new TopicState(
                        new TopicDescription(
                                "out", false, List.of(new TopicPartitionInfo(0, brokers.get(0), brokers, brokers))),
                        Map.of(
                                "flush.messages",
                                flushMessages,
                                "min.insync.replicas",
                                "2",
                                "unclean.leader.election.enable",
                                "false",
                                "message.timestamp.type",
                                "LogAppendTime")));
        states.put(ClusterState.TRANSACTION_LOG, states.get("out"));
        SafetyRules rules =
                new SafetyRules(new ClusterState(brokers, 2, 29, new TreeMap<>(), List.of(), states, true), TOPICS);
        assertThat(rules.findViolations()).isEmpty();
        assertThat(rules.findWarnings())
                .hasSize(expectedCount)
                .allMatch(warning -> warning.contains("flush.messages=1"));
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "3, 1"})
    void unreplicatedOutputIsRefusedWhileTheOtherBrokersAreDown(int brokerCount, int violationCount) {
        List<Node> replicas = IntStream.range(0, brokerCount)
                .mapToObj(id -> new Node(id, "", -1))
                .toList();
        List<Node> live = replicas.subList(0, 1);
        NavigableMap<String, TopicState> states = new TreeMap<>();
        Map.of("in", replicas, "out", live)
                .forEach((name, nodes) -> states.put(
                        name,
                        new TopicState(
                                new TopicDescription(
                                        name, false, List.of(new TopicPartitionInfo(0, live.get(0), nodes, live))),
                                Map.of(
                                        "message.timestamp.type",
                                        "LogAppendTime",
                                        "cleanup.policy",
                                        "delete",
                                        "unclean.leader.election.enable",
                                        "false"))));
        ClusterState cluster = new ClusterState(live, 2, 29, new TreeMap<>(), List.of(), states, true);
        assertThat(new SafetyRules(cluster, TOPICS).findViolations())
                .hasSize(violationCount)
                .allMatch(violation -> violation.contains("Topic out has replication.factor=1"));
    }
}
