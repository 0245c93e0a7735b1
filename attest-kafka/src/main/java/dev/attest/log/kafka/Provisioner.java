package dev.attest.log.kafka;

import dev.attest.log.Futures;
import dev.attest.log.LogException;
import dev.attest.log.Topics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks the cluster and creates the missing internal topics. Any number of workers can do this at once. */
final class Provisioner {
    private static final Logger LOG = LoggerFactory.getLogger(Provisioner.class);
    private static final int CREATION_ROUND_COUNT = 3;

    private final Function<NewTopic, CompletableFuture<?>> topicCreator;
    private final ClusterInspector inspector;
    private final KafkaConfig config;
    private final Topics topics;

    Provisioner(
            ClusterInspector inspector,
            Function<NewTopic, CompletableFuture<?>> topicCreator,
            KafkaConfig config,
            Topics topics) {
        this.inspector = inspector;
        this.topicCreator = topicCreator;
        this.config = config;
        this.topics = topics;
    }

    /** Blocks until all topics exist and are safe. Nothing is created on a cluster that is refused as it stands. */
    ClusterState prepareCluster() {
        ClusterState cluster = waitFor("check the Kafka cluster", inspector.describeCluster(topics.listAll()));
        requireUserTopics(cluster);
        findPartitionCountProblem(config, topics, cluster).ifPresent(problem -> {
            throw config.createException(problem);
        });
        waitFor("check the ACLs", inspector.requireMarkerAcls(topics.outputs()));
        requireSafe(cluster);
        if (!cluster.topics().keySet().containsAll(topics.listAll())) {
            List<NewTopic> missing = InternalTopics.createForCluster(config, topics, cluster).listAll().stream()
                    .filter(topic -> !cluster.topics().containsKey(topic.name()))
                    .toList();
            cluster.topics().putAll(createTopics(missing));
            requireSafe(cluster);
        }
        new SafetyRules(cluster, topics).findWarnings().forEach(LOG::warn);
        return cluster;
    }

    /** Equal counts that do not fit an existing application are left to its workers, which halt until that is repaired. */
    static Optional<String> findPartitionCountProblem(KafkaConfig config, Topics topics, ClusterState cluster) {
        List<TopicState> inputs = cluster.selectTopics(topics.listKeyedUserInputs());
        int taskCount = InternalTopics.findTaskCount(config, topics, cluster).orElse(0);
        if (config.getTaskCount() > 0 && config.getTaskCount() != taskCount) {
            return Optional.of(
                    "task.count is " + config.getTaskCount() + ", but the application has " + taskCount + " tasks");
        }
        boolean areMultiples =
                taskCount > 0 && inputs.stream().allMatch(input -> input.getPartitionCount() % taskCount == 0);
        boolean areEqual =
                inputs.stream().map(TopicState::getPartitionCount).distinct().count() <= 1;
        boolean isNew = !cluster.topics().containsKey(topics.getChangelog());
        if (!areMultiples && (!areEqual || (isNew && config.getTaskCount() > 0))) {
            return Optional.of("Input topics must have the same partition count"
                    + (taskCount > 0 ? ", a multiple of the task count " + taskCount : "") + ", but have "
                    + inputs.stream()
                            .map(input -> input.getName() + "=" + input.getPartitionCount())
                            .toList());
        }
        return Optional.empty();
    }

    /** Returns the inputs and outputs that the user creates. */
    static List<String> listUserTopics(Topics topics) {
        return Stream.concat(topics.inputs().stream(), topics.outputs().stream())
                .filter(name -> !topics.managed().contains(name))
                .distinct()
                .toList();
    }

    static String describeAbsence(Topics topics, String name) {
        return (topics.inputs().contains(name) ? "Input" : "Output") + " topic " + name
                + " does not exist; create it first";
    }

    private void requireUserTopics(ClusterState cluster) {
        List<String> userNames = listUserTopics(topics);
        if (!cluster.topics().keySet().containsAll(userNames)) {
            cluster.topics().putAll(waitFor("describe topics", inspector.describeNewTopics(userNames)));
        }
        for (String name : userNames) {
            if (!cluster.topics().containsKey(name)) {
                throw config.createException(describeAbsence(topics, name));
            }
        }
    }

    /**
     * Sends each request once per round and takes a timeout for an unknown outcome. When hundreds of workers start
     * together, the client's own retries overload the controller, long after the first worker has created the topics.
     */
    private Map<String, TopicState> createTopics(List<NewTopic> missing) {
        List<String> names = missing.stream().map(NewTopic::name).toList();
        Map<String, TopicState> created = Map.of();
        for (int round = 0; round < CREATION_ROUND_COUNT; round++) {
            // One request per topic: the controller limits the partitions that one request creates.
            Map<String, CompletableFuture<?>> results = new TreeMap<>();
            for (NewTopic topic : missing) {
                if (!created.containsKey(topic.name())) {
                    results.put(
                            topic.name(),
                            topicCreator.apply(topic).thenRun(() -> {}).exceptionally(Provisioner::ignoreRace));
                }
            }
            results.forEach((name, result) -> waitFor("create topic " + name, result));
            created =
                    waitFor("describe topics", inspector.describeTopics(names, ClusterInspector.CREATION_RETRY_COUNT));
            if (created.size() == names.size()) {
                return created;
            }
        }
        throw new LogException(
                "Creating topics " + names + " timed out; the brokers know only " + created.keySet(), null);
    }

    private static @Nullable Void ignoreRace(Throwable failure) {
        Throwable cause = Futures.unwrapCause(failure);
        if (cause instanceof TopicExistsException || cause instanceof TimeoutException) {
            return null;
        }
        throw new CompletionException(cause);
    }

    private void requireSafe(ClusterState cluster) {
        List<String> violations = new SafetyRules(cluster, topics).findViolations();
        if (!violations.isEmpty()) {
            throw config.createException(
                    "The Kafka cluster is unsafe for exactly-once processing:\n  " + String.join("\n  ", violations));
        }
    }

    private <T> T waitFor(String operation, CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            throw translateFailure(config, operation, e);
        }
    }

    static RuntimeException translateFailure(KafkaConfig config, String operation, CompletionException failure) {
        Throwable cause = Futures.unwrapCause(failure);
        Object servers = config.getAdminSettings().get("bootstrap.servers");
        String message =
                "Cannot %s at bootstrap.servers=%s: %s".formatted(operation, servers, Futures.describeError(cause));
        return cause instanceof TimeoutException || cause.getCause() instanceof TimeoutException
                ? new LogException(message, cause)
                : config.createException(message, cause);
    }
}
