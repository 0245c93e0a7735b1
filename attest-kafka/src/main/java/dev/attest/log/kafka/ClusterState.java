package dev.attest.log.kafka;

import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;

/**
 * What the safety rules need to know about a cluster.
 *
 * @param finalizedMetadataVersion the {@code metadata.version} that a broker must support to join
 * @param metadataVersions the highest {@code metadata.version} that each responding broker supports, by broker ID
 * @param outdatedBrokerIds the responding brokers that are older than Kafka 4.2
 * @param topics the application's existing topics and, if it exists and may be described, the transaction log
 */
record ClusterState(
        List<Node> brokers,
        int transactionVersion,
        int finalizedMetadataVersion,
        NavigableMap<Integer, Short> metadataVersions,
        List<Integer> outdatedBrokerIds,
        NavigableMap<String, TopicState> topics,
        boolean mayDescribeTransactionLog) {
    static final String TRANSACTION_LOG = "__transaction_state";

    /** The highest {@code metadata.version} of Kafka 4.2, the last release that skips no marker. */
    static final int METADATA_VERSION_OF_KAFKA_4_2 = 29;

    /**
     * The lowest {@code metadata.version} that no affected broker reports. Kafka 4.4.1 has the fix, but reports 33 as
     * 4.4.0 does, and 4.4.0 reports 34 with {@code unstable.feature.versions.enable}.
     */
    private static final int FIRST_METADATA_VERSION_WITH_MARKER_FIX = 35;

    /** Returns whether a broker can skip the transaction marker of a leaderless partition. */
    boolean canSkipMarkers() {
        return metadataVersions.values().stream()
                .anyMatch(version ->
                        version > METADATA_VERSION_OF_KAFKA_4_2 && version < FIRST_METADATA_VERSION_WITH_MARKER_FIX);
    }

    /** Returns those of {@code names} that exist. */
    List<TopicState> selectTopics(List<String> names) {
        return names.stream()
                .distinct()
                .map(topics::get)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Also counts the brokers that are down but hold a replica of one of {@link #topics}. */
    long countKnownBrokers() {
        Stream<Node> replicas = topics.values().stream()
                .flatMap(topic -> topic.description().partitions().stream())
                .flatMap(partition -> partition.replicas().stream());
        return Stream.concat(brokers.stream(), replicas)
                .mapToInt(Node::id)
                .distinct()
                .count();
    }
}
