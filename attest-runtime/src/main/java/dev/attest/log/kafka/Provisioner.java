package dev.attest.log.kafka;

import dev.attest.config.AttestConfig;
import dev.attest.config.ConfigurationException;
import dev.attest.config.KafkaScope;
import dev.attest.log.LogException;
import dev.attest.log.Topics;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.errors.TopicExistsException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks the cluster and creates the missing internal topics. Any number of workers can do this at once. */
final class Provisioner {
    private static final Logger LOG = LoggerFactory.getLogger(Provisioner.class);
    private static final int CREATION_RETRY_COUNT = 300;

    private final Admin admin;
    private final ClusterInspector inspector;
    private final AttestConfig config;
    private final Topics topics;

    Provisioner(Admin admin, AttestConfig config, Topics topics) {
        this.admin = admin;
        this.inspector = new ClusterInspector(admin);
        this.config = config;
        this.topics = topics;
    }

    /** Blocks until all topics exist and are safe. Nothing is created on a cluster that is refused as it stands. */
    ClusterState prepareCluster() {
        ClusterState cluster = waitFor("check the Kafka cluster", inspector.describeCluster(topics.listAll()));
        List<TopicState> inputs = getUserTopics(cluster, topics.inputs(), "Input");
        List<TopicState> outputs = getUserTopics(cluster, topics.outputs(), "Output");
        if (inputs.stream().map(TopicState::getPartitionCount).distinct().count() != 1) {
            throw new ConfigurationException("Input topics must have the same partition count, but have "
                    + inputs.stream()
                            .map(input -> input.getName() + "=" + input.getPartitionCount())
                            .toList());
        }
        requireSafe(cluster);
        TopicState template = (outputs.isEmpty() ? inputs : outputs).get(0);
        List<NewTopic> missing = new InternalTopics(
                        config, topics, inputs.get(0).getPartitionCount(), template)
                .listAll().stream()
                        .filter(topic -> !cluster.topics().containsKey(topic.name()))
                        .toList();
        if (!missing.isEmpty()) {
            cluster.topics().putAll(createTopics(missing));
            requireSafe(cluster);
        }
        new SafetyRules(cluster, topics).findWarnings().forEach(LOG::warn);
        return cluster;
    }

    private List<TopicState> getUserTopics(ClusterState cluster, List<String> names, String role) {
        List<String> userNames =
                names.stream().filter(name -> !topics.managed().contains(name)).toList();
        if (!cluster.topics().keySet().containsAll(userNames)) {
            cluster.topics()
                    .putAll(waitFor(
                            "describe topics",
                            inspector.describeTopics(userNames, ClusterInspector.ABSENCE_RETRY_COUNT)));
        }
        for (String name : userNames) {
            if (!cluster.topics().containsKey(name)) {
                throw new ConfigurationException(role + " topic " + name + " does not exist; create it first");
            }
        }
        return cluster.selectTopics(userNames);
    }

    private Map<String, TopicState> createTopics(List<NewTopic> missing) {
        // One request per topic: the controller limits the partitions that one request creates.
        Map<String, CompletableFuture<?>> results = new TreeMap<>();
        missing.forEach(topic -> results.put(
                topic.name(),
                Futures.tolerate(admin.createTopics(List.of(topic)).all(), TopicExistsException.class)));
        results.forEach((name, result) -> waitFor("create topic " + name, result));
        List<String> names = List.copyOf(results.keySet());
        Map<String, TopicState> created =
                waitFor("describe topics", inspector.describeTopics(names, CREATION_RETRY_COUNT));
        if (created.size() < names.size()) {
            throw new LogException(
                    "Topics " + names + " were created, but the brokers know only " + created.keySet(), null);
        }
        return created;
    }

    private void requireSafe(ClusterState cluster) {
        List<String> violations = new SafetyRules(cluster, topics).findViolations();
        if (!violations.isEmpty()) {
            throw new ConfigurationException(
                    "The Kafka cluster is unsafe for exactly-once processing:\n  " + String.join("\n  ", violations));
        }
    }

    private <T> T waitFor(String operation, CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            Throwable cause = Futures.unwrap(e);
            Object servers = config.getOverrides(KafkaScope.ADMIN).get(AttestConfig.BOOTSTRAP_SERVERS);
            throw new ConfigurationException(
                    "Cannot %s at bootstrap.servers=%s: %s".formatted(operation, servers, Futures.describe(cause)),
                    cause);
        }
    }
}
