package dev.attest.log.kafka;

import dev.attest.log.Topics;
import dev.attest.log.kafka.protocol.MarkerEpochCheck;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;

/** The settings of Kafka that the guarantees depend on. Absent topics are not checked. */
final class SafetyRules {
    private final ClusterState cluster;
    private final Topics topics;

    SafetyRules(ClusterState cluster, Topics topics) {
        this.cluster = cluster;
        this.topics = topics;
    }

    /** Returns a message for each setting that can lose or repeat committed data, or stop a task for good. */
    List<String> findViolations() {
        List<String> violations = new ArrayList<>();
        if (cluster.transactionVersion() < 2) {
            violations.add(
                    "transaction.version is " + cluster.transactionVersion()
                            + " but must be 2 or more, or a repeated commit request can commit half of the next transaction; run kafka-features upgrade --feature transaction.version=2");
        }
        if (cluster.finalizedMetadataVersion() < ClusterState.METADATA_VERSION_OF_KAFKA_4_2) {
            violations.add(
                    "metadata.version is at level " + cluster.finalizedMetadataVersion() + " but must be at "
                            + ClusterState.METADATA_VERSION_OF_KAFKA_4_2
                            + " (4.2) or more, or an older broker can join and accept a delayed transaction marker; run kafka-features upgrade --release-version 4.2");
        }
        if (!cluster.outdatedBrokerIds().isEmpty()) {
            violations.add(MarkerEpochCheck.describeRefusal(cluster.outdatedBrokerIds()));
        }
        if (cluster.canSkipMarkers() && !cluster.mayDescribeTransactionLog()) {
            violations.add("Kafka 4.3 and later need the ACL Describe on topic " + ClusterState.TRANSACTION_LOG
                    + ": without it, a fence erases the outcome that the repair of a skipped marker needs");
        }
        listWrittenTopics().forEach(topic -> checkReplication(topic, violations));
        for (TopicState topic :
                cluster.selectTopics(Stream.concat(Stream.of(topics.getChangelog()), topics.managed().stream())
                        .toList())) {
            InternalTopics.UNLIMITED_RETENTION.forEach((key, value) -> requireSetting(
                    topic, key, value, "the broker would delete records that are still needed", violations));
        }
        for (TopicState topic : cluster.selectTopics(topics.uncompacted())) {
            if (!topics.managed().contains(topic.getName())
                    && topic.getSetting("cleanup.policy").contains("compact")) {
                violations.add(describeSetting(
                        topic,
                        "cleanup.policy",
                        "delete",
                        topics.inputs().contains(topic.getName())
                                ? "the broker would delete input before it is processed. Only a table's topic may be compacted"
                                : "the broker would delete results before they are read"));
            }
        }
        for (TopicState topic : cluster.selectTopics(
                List.of(topics.getChangelog(), topics.getHeartbeat().topic()))) {
            requireSetting(
                    topic,
                    "message.timestamp.type",
                    "LogAppendTime",
                    "a worker's clock would be taken for the brokers'",
                    violations);
        }
        for (TopicState control :
                cluster.selectTopics(List.of(topics.getControl().topic()))) {
            requireSetting(control, "cleanup.policy", "compact", "the broker would delete live claims", violations);
            if (control.getNumber("delete.retention.ms") < InternalTopics.TOMBSTONE_RETENTION_MS) {
                violations.add(describeSetting(
                        control,
                        "delete.retention.ms",
                        "at least " + InternalTopics.TOMBSTONE_RETENTION_MS,
                        "a slow worker would miss the end of a claim"));
            }
        }
        List<TopicState> sources = cluster.selectTopics(topics.inputs()).stream()
                .filter(input -> !topics.managed().contains(input.getName()))
                .toList();
        cluster.selectTopics(topics.outputs()).forEach(output -> checkTimestamps(sources, output, violations));
        return violations;
    }

    /** Returns a message for each risk that an operator can knowingly accept, or that a client cannot rule out. */
    List<String> findWarnings() {
        List<String> warnings = new ArrayList<>();
        List<String> exposed = listWrittenTopics().stream()
                .filter(topic -> !spansRacks(topic))
                .filter(topic -> topic.getNumber("flush.messages") != 1)
                .map(TopicState::getName)
                .toList();
        if (!exposed.isEmpty()) {
            warnings.add(
                    "Topics " + exposed
                            + " have neither replicas in several racks (broker.rack) nor flush.messages=1: if all replicas lose power together, committed transactions can be lost or torn");
        }
        if (cluster.countKnownBrokers() > 1 && !cluster.topics().containsKey(ClusterState.TRANSACTION_LOG)) {
            warnings.add("The settings of topic " + ClusterState.TRANSACTION_LOG
                    + " are not checked: it does not exist yet, or the ACLs Describe and DescribeConfigs are missing");
        }
        for (TopicState input : cluster.selectTopics(topics.inputs())) {
            if (!topics.outputs().contains(input.getName())) {
                checkReplication(input, warnings);
            }
        }
        return warnings;
    }

    private List<TopicState> listWrittenTopics() {
        return cluster.selectTopics(Stream.concat(
                        topics.outputs().stream(),
                        Stream.of(topics.getChangelog(), topics.getControl().topic(), ClusterState.TRANSACTION_LOG))
                .toList());
    }

    private void checkReplication(TopicState topic, List<String> messages) {
        if (cluster.countKnownBrokers() == 1 && topic.getReplicationFactor() == 1) {
            return;
        }
        String consequence = "the loss of one broker would lose committed records";
        if (topic.getReplicationFactor() < 2) {
            messages.add("Topic " + topic.getName()
                    + " has replication.factor=1 but needs at least 2 on a cluster of several brokers: " + consequence);
        } else if (topic.getNumber("min.insync.replicas") < 2) {
            messages.add(describeSetting(topic, "min.insync.replicas", "at least 2", consequence));
        }
        requireSetting(topic, "unclean.leader.election.enable", "false", consequence, messages);
    }

    /** Results carry their input's timestamp, and can be written any time after the input. */
    private static void checkTimestamps(List<TopicState> sources, TopicState output, List<String> violations) {
        if (output.usesAppendTime()) {
            return;
        }
        requireSetting(
                output,
                "message.timestamp.before.max.ms",
                String.valueOf(Long.MAX_VALUE),
                "it would reject the results of a backlog",
                violations);
        String key = "message.timestamp.after.max.ms";
        for (TopicState source : sources) {
            if (!source.usesAppendTime() && output.getNumber(key) < source.getNumber(key)) {
                violations.add(describeSetting(
                        output,
                        key,
                        "at least " + source.getNumber(key),
                        "it would reject timestamps that input topic " + source.getName() + " accepts"));
            }
        }
    }

    private static boolean spansRacks(TopicState topic) {
        return topic.description().partitions().stream()
                .allMatch(partition -> partition.replicas().stream()
                                .map(Node::rack)
                                .filter(Objects::nonNull)
                                .distinct()
                                .count()
                        > 1);
    }

    private static void requireSetting(
            TopicState topic, String key, String expected, String consequence, List<String> messages) {
        if (!topic.getSetting(key).equals(expected)) {
            messages.add(describeSetting(topic, key, expected, consequence));
        }
    }

    private static String describeSetting(TopicState topic, String key, String expected, String consequence) {
        return "Topic %s has %s=%s but needs %s: %s"
                .formatted(topic.getName(), key, topic.getSetting(key), expected, consequence);
    }
}
