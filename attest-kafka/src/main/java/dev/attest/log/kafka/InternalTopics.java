package dev.attest.log.kafka;

import dev.attest.log.Topics;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;

/** The partitions, replicas and settings of the topics that an application creates. */
final class InternalTopics {
    static final NavigableMap<String, String> UNLIMITED_RETENTION = Collections.unmodifiableNavigableMap(
            new TreeMap<>(Map.of("cleanup.policy", "delete", "retention.ms", "-1", "retention.bytes", "-1")));

    /** A worker reads the control topic from its start again after 10 minutes without progress. */
    static final long TOMBSTONE_RETENTION_MS = 3_600_000;

    /** {@code deleteRecords} frees whole segments only. */
    private static final String SEGMENT_BYTES = String.valueOf(64 << 20);

    /** A time index needs 12 bytes for each 4 KiB of its segment. */
    private static final int SEGMENT_BYTES_PER_INDEX_BYTE = 256;

    private final KafkaConfig config;
    private final Topics topics;
    private final int taskCount;
    private final TopicState template;
    private final short replicationFactor;

    /** Takes replicas and durability from {@code template}, the first output topic. */
    InternalTopics(KafkaConfig config, Topics topics, int taskCount, TopicState template) {
        this.config = config;
        this.topics = topics;
        this.taskCount = taskCount;
        this.template = template;
        replicationFactor = (short)
                (config.getReplicationFactor() > 0 ? config.getReplicationFactor() : template.getReplicationFactor());
    }

    /** Requires that {@code cluster} describes the input and output topics. */
    static InternalTopics createForCluster(KafkaConfig config, Topics topics, ClusterState cluster) {
        Function<List<String>, List<TopicState>> selectUserTopics = names -> cluster.selectTopics(
                names.stream().filter(name -> !topics.managed().contains(name)).toList());
        List<TopicState> inputs = selectUserTopics.apply(topics.inputs());
        List<TopicState> outputs = selectUserTopics.apply(topics.outputs());
        List<TopicState> keyedInputs = cluster.selectTopics(topics.listKeyedUserInputs());
        int inputCount = keyedInputs.isEmpty()
                ? inputs.stream().mapToInt(TopicState::getPartitionCount).max().orElseThrow()
                : keyedInputs.get(0).getPartitionCount();
        return new InternalTopics(
                config,
                topics,
                findTaskCount(config, topics, cluster).orElse(inputCount),
                (outputs.isEmpty() ? inputs : outputs).get(0));
    }

    /** Returns the task count that an existing topic of the application shows, or else the configured one. */
    static OptionalInt findTaskCount(KafkaConfig config, Topics topics, ClusterState cluster) {
        return Stream.concat(Stream.of(topics.getChangelog()), topics.managed().stream())
                .flatMap(name -> Stream.ofNullable(cluster.topics().get(name)))
                .map(topic -> OptionalInt.of(topic.getPartitionCount()))
                .findFirst()
                .orElse(config.getTaskCount() > 0 ? OptionalInt.of(config.getTaskCount()) : OptionalInt.empty());
    }

    NewTopic defineHeartbeatTopic() {
        return defineControlTopic(
                topics.getHeartbeat().topic(),
                Topics.countHeartbeatPartitions(taskCount),
                Map.of("cleanup.policy", "delete", "retention.ms", "300000"));
    }

    List<NewTopic> listAll() {
        List<NewTopic> all = new ArrayList<>();
        // The broker's timestamps make these topics independent of the workers' clocks.
        all.add(defineTaskTopic(topics.getChangelog(), Map.of("message.timestamp.type", "LogAppendTime")));
        all.add(defineControlTopic(
                topics.getControl().topic(),
                1,
                Map.of(
                        "cleanup.policy", "compact",
                        "delete.retention.ms", String.valueOf(TOMBSTONE_RETENTION_MS),
                        "min.cleanable.dirty.ratio", "0.1")));
        all.add(defineHeartbeatTopic());
        String unlimited = String.valueOf(Long.MAX_VALUE);
        for (String name : topics.managed()) {
            all.add(defineTaskTopic(
                    name,
                    Map.of(
                            "message.timestamp.type", "CreateTime",
                            "message.timestamp.before.max.ms", unlimited,
                            "message.timestamp.after.max.ms", unlimited)));
        }
        return all;
    }

    /** A transaction costs less the fewer brokers it touches, so a task's partitions share their leader. */
    private NewTopic defineTaskTopic(String name, Map<String, String> settings) {
        boolean copiesReplicas = template.getPartitionCount() == taskCount
                && template.description().partitions().stream()
                        .allMatch(partition -> partition.replicas().size() == replicationFactor);
        NewTopic topic = copiesReplicas
                ? new NewTopic(
                        name,
                        template.description().partitions().stream()
                                .collect(Collectors.toMap(
                                        TopicPartitionInfo::partition,
                                        partition -> partition.replicas().stream()
                                                .map(Node::id)
                                                .toList())))
                : new NewTopic(name, taskCount, replicationFactor);
        Map<String, String> merged = createSettings(Map.of("segment.bytes", SEGMENT_BYTES));
        merged.putAll(UNLIMITED_RETENTION);
        merged.putAll(settings);
        // The broker's read-ahead loads a sparse index file whole, which takes seconds for thousands of 10 MiB each.
        long indexBytes = Long.parseLong(
                        merged.getOrDefault("segment.bytes", SEGMENT_BYTES).strip())
                / SEGMENT_BYTES_PER_INDEX_BYTE;
        merged.putIfAbsent("segment.index.bytes", String.valueOf(indexBytes));
        return topic.configs(merged);
    }

    private NewTopic defineControlTopic(String name, int partitionCount, Map<String, String> settings) {
        Map<String, String> merged = createSettings(Map.of("segment.ms", "60000"));
        merged.keySet().removeIf(key -> key.startsWith("remote.") || key.startsWith("local."));
        merged.put("message.timestamp.type", "LogAppendTime");
        merged.putAll(settings);
        return new NewTopic(name, partitionCount, replicationFactor).configs(merged);
    }

    private Map<String, String> createSettings(Map<String, String> defaults) {
        Map<String, String> settings = new TreeMap<>(defaults);
        settings.put("min.insync.replicas", String.valueOf(Math.min(2, replicationFactor)));
        settings.put("unclean.leader.election.enable", "false");
        if (template.getNumber("flush.messages") == 1) {
            settings.put("flush.messages", "1");
        }
        config.getTopicSettings().forEach((key, value) -> settings.put(key, value.toString()));
        return settings;
    }
}
