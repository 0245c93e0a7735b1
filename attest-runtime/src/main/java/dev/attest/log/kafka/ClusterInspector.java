package dev.attest.log.kafka;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeFeaturesOptions;
import org.apache.kafka.clients.admin.FeatureMetadata;
import org.apache.kafka.clients.admin.FinalizedVersionRange;
import org.apache.kafka.clients.admin.SupportedVersionRange;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Describes topics and brokers, with all requests in parallel. */
final class ClusterInspector {
    static final int ABSENCE_RETRY_COUNT = 10;

    private static final int BROKER_TIMEOUT_MS = 1_000;

    private final Admin admin;

    ClusterInspector(Admin admin) {
        this.admin = admin;
    }

    CompletableFuture<String> getClusterId() {
        return Futures.toCompletableFuture(admin.describeCluster().clusterId());
    }

    CompletableFuture<ClusterState> describeCluster(List<String> topicNames) {
        var brokers = Futures.toCompletableFuture(admin.describeCluster().nodes());
        var features = Futures.toCompletableFuture(admin.describeFeatures().featureMetadata());
        var metadataVersions = brokers.thenCompose(this::getMetadataVersions);
        var topics = describeTopics(
                Stream.concat(topicNames.stream(), Stream.of(ClusterState.TRANSACTION_LOG))
                        .toList(),
                0);
        return CompletableFuture.allOf(features, metadataVersions, topics).thenApply(unused -> {
            FinalizedVersionRange transactionVersion =
                    features.join().finalizedFeatures().get("transaction.version");
            return new ClusterState(
                    List.copyOf(brokers.join()),
                    transactionVersion == null ? 0 : transactionVersion.maxVersionLevel(),
                    metadataVersions.join(),
                    topics.join());
        });
    }

    /**
     * Describes those of {@code names} that exist. A broker can learn of a new topic after the client that created it,
     * so an absent topic is requested again up to {@code retryCount} times, every 100 ms.
     */
    CompletableFuture<NavigableMap<String, TopicState>> describeTopics(List<String> names, int retryCount) {
        var descriptions = admin.describeTopics(names).topicNameValues();
        var configs = admin.describeConfigs(
                        names.stream().map(ClusterInspector::createResource).toList())
                .values();
        Map<String, CompletableFuture<Optional<TopicState>>> states = new HashMap<>();
        for (String name : names) {
            Class<?>[] absence = name.equals(ClusterState.TRANSACTION_LOG)
                    ? new Class<?>[] {UnknownTopicOrPartitionException.class, TopicAuthorizationException.class}
                    : new Class<?>[] {UnknownTopicOrPartitionException.class};
            var description = Futures.ignoreErrors(Objects.requireNonNull(descriptions.get(name)), absence);
            var config = Futures.ignoreErrors(Objects.requireNonNull(configs.get(createResource(name))), absence);
            states.put(
                    name,
                    Futures.translateFailure(
                            "describe topic " + name + " and its settings",
                            () -> description.thenCombine(
                                    config,
                                    (topic, settings) -> topic.flatMap(
                                            found -> settings.map(entries -> new TopicState(found, toMap(entries)))))));
        }
        return Futures.collectValues(states)
                .thenCompose(found -> retryCount == 0 || found.keySet().containsAll(names)
                        ? CompletableFuture.completedFuture(found)
                        : Futures.createDelay(100).thenCompose(unused -> describeTopics(names, retryCount - 1)));
    }

    /** Skips a broker that does not respond, unless none does: a dead broker must not delay a worker's start. */
    private CompletableFuture<NavigableMap<Integer, Short>> getMetadataVersions(Collection<Node> brokers) {
        Map<Integer, CompletableFuture<Optional<Short>>> versions = new HashMap<>();
        for (Node broker : brokers) {
            DescribeFeaturesOptions options =
                    new DescribeFeaturesOptions().nodeId(broker.id()).timeoutMs(BROKER_TIMEOUT_MS);
            versions.put(
                    broker.id(),
                    Futures.ignoreErrors(
                            admin.describeFeatures(options)
                                    .featureMetadata()
                                    .thenApply(ClusterInspector::getMetadataVersion),
                            TimeoutException.class));
        }
        return Futures.collectValues(versions)
                .thenCompose(found -> found.isEmpty()
                        ? Futures.toCompletableFuture(admin.describeFeatures().featureMetadata())
                                .thenApply(features -> new TreeMap<>(Map.of(-1, getMetadataVersion(features))))
                        : CompletableFuture.completedFuture(found));
    }

    private static short getMetadataVersion(FeatureMetadata features) {
        SupportedVersionRange range = features.supportedFeatures().get("metadata.version");
        return range == null ? 0 : range.maxVersion();
    }

    private static ConfigResource createResource(String topic) {
        return new ConfigResource(ConfigResource.Type.TOPIC, topic);
    }

    private static Map<String, String> toMap(Config config) {
        return config.entries().stream()
                .filter(entry -> entry.value() != null)
                .collect(Collectors.toMap(ConfigEntry::name, ConfigEntry::value));
    }
}
