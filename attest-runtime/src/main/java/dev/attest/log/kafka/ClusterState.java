package dev.attest.log.kafka;

import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import org.apache.kafka.common.Node;

/**
 * What the safety rules need to know about a cluster.
 *
 * @param metadataVersions the highest {@code metadata.version} that each responding broker supports, by broker ID
 * @param topics the application's existing topics and, if it exists and may be described, the transaction log
 */
record ClusterState(
        List<Node> brokers,
        int transactionVersion,
        NavigableMap<Integer, Short> metadataVersions,
        NavigableMap<String, TopicState> topics) {
    static final String TRANSACTION_LOG = "__transaction_state";

    /** Returns those of {@code names} that exist. */
    List<TopicState> selectTopics(List<String> names) {
        return names.stream()
                .distinct()
                .map(topics::get)
                .filter(Objects::nonNull)
                .toList();
    }
}
