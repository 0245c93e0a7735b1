package dev.attest.log.kafka;

import dev.attest.log.Futures;
import dev.attest.log.LogDescription;
import dev.attest.log.kafka.protocol.BrokerPair;
import dev.attest.log.kafka.protocol.MarkerEpochCheck;
import dev.attest.log.kafka.protocol.RequestLoop;
import dev.attest.log.kafka.protocol.Route;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.apache.kafka.common.requests.DescribeTopicPartitionsRequest;
import org.apache.kafka.common.requests.DescribeTopicPartitionsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Utils;

/** Describes topics and brokers. */
final class ClusterInspector {
    static final int ABSENCE_RETRY_COUNT = 10;
    static final int CREATION_RETRY_COUNT = 300;

    private static final RequestLoop.Policy BROKER_POLICY = new RequestLoop.Policy(0, 1_000, true);

    private final RequestLoop loop;
    private final BrokerVersions brokerVersions = new BrokerVersions(this::getBrokerFeatures);

    ClusterInspector(RequestLoop loop) {
        this.loop = loop;
    }

    CompletableFuture<String> getClusterId() {
        return getMetadata(List.of()).thenApply(MetadataResponse::clusterId);
    }

    CompletableFuture<Set<String>> listTopics() {
        return loop.call(
                Route.ANY_BROKER,
                loop.getDefaultPolicy(),
                MetadataRequest.Builder.allTopics(),
                response -> ((MetadataResponse) response)
                        .data().topics().stream()
                                .map(MetadataResponseTopic::name)
                                .collect(Collectors.toSet()));
    }

    CompletableFuture<ClusterState> describeCluster(List<String> topicNames) {
        var metadata = getMetadata(List.of(ClusterState.TRANSACTION_LOG));
        var brokers = metadata.thenApply(response -> List.copyOf(response.brokers()));
        var features = getFeatures(Route.ANY_BROKER, loop.getDefaultPolicy());
        var brokerFeatures = brokers.thenCompose(brokerVersions::fetchVersions);
        var topics = describeTopics(
                Stream.concat(topicNames.stream(), Stream.of(ClusterState.TRANSACTION_LOG))
                        .toList(),
                0);
        return CompletableFuture.allOf(features, brokerFeatures, topics).thenApply(unused -> {
            NavigableMap<Integer, Short> metadataVersions = new TreeMap<>();
            List<Integer> outdatedIds = new ArrayList<>();
            (brokerFeatures.join().isEmpty() ? Map.of(-1, features.join()) : brokerFeatures.join())
                    .forEach((id, supported) -> {
                        metadataVersions.put(id, getMetadataVersion(supported));
                        if (isOutdated(supported)) {
                            outdatedIds.add(id);
                        }
                    });
            return new ClusterState(
                    brokers.join(),
                    getFinalizedLevel(features.join(), "transaction.version"),
                    getFinalizedLevel(features.join(), "metadata.version"),
                    metadataVersions,
                    outdatedIds,
                    topics.join(),
                    metadata.join().errors().get(ClusterState.TRANSACTION_LOG) != Errors.TOPIC_AUTHORIZATION_FAILED);
        });
    }

    /**
     * Describes those of {@code names} that exist. A broker can learn of a new topic after the client that created it,
     * so an absent topic is requested again up to {@code retryCount} times, every 100 ms.
     */
    CompletableFuture<NavigableMap<String, TopicState>> describeTopics(List<String> names, int retryCount) {
        List<String> distinctNames = names.stream().distinct().toList();
        return getMetadata(distinctNames)
                .thenCombine(getSettings(distinctNames), ClusterInspector::createStates)
                .thenCompose(found -> retryCount == 0 || found.keySet().containsAll(names)
                        ? CompletableFuture.completedFuture(found)
                        : Futures.createDelay(100).thenCompose(unused -> describeTopics(names, retryCount - 1)));
    }

    /**
     * Like {@link #describeTopics}, for topics that one broker did not know. Brokers that create the logs of a large topic
     * learn of the next one many seconds late, so only the controller's answer shortens the wait.
     */
    CompletableFuture<NavigableMap<String, TopicState>> describeNewTopics(List<String> names) {
        return names.stream()
                .map(name -> TopicCreation.confirmAbsence(loop, name))
                .reduce(
                        CompletableFuture.completedFuture(false),
                        (left, right) -> left.thenCombine(right, Boolean::logicalOr))
                .thenCompose(isAbsent -> describeTopics(names, isAbsent ? ABSENCE_RETRY_COUNT : CREATION_RETRY_COUNT));
    }

    /** Fails unless this client has the ACLs for the check of a transaction's markers, which a commit rarely uses. */
    CompletableFuture<Void> requireMarkerAcls(List<String> outputs) {
        var request = new MetadataRequestData()
                .setTopics(MetadataRequest.convertToMetadataRequestTopic(outputs))
                .setAllowAutoTopicCreation(false)
                .setIncludeTopicAuthorizedOperations(true);
        return loop.call(
                        Route.ANY_BROKER,
                        loop.getDefaultPolicy(),
                        new MetadataRequest.Builder(request),
                        MetadataResponse.class::cast)
                .thenAcceptBoth(getMetadata(List.of(ClusterState.TRANSACTION_LOG)), (described, transactionLog) -> {
                    List<String> missing = new ArrayList<>();
                    if (transactionLog.errors().containsValue(Errors.TOPIC_AUTHORIZATION_FAILED)) {
                        missing.add("Describe on topic " + ClusterState.TRANSACTION_LOG);
                    }
                    for (MetadataResponseTopic topic : described.data().topics()) {
                        int operations = topic.topicAuthorizedOperations();
                        if (operations != MetadataResponse.AUTHORIZED_OPERATIONS_OMITTED
                                && !Utils.from32BitField(operations).contains(AclOperation.READ.code())) {
                            missing.add("Read on topic " + topic.name());
                        }
                    }
                    if (!missing.isEmpty()) {
                        throw new TopicAuthorizationException(
                                "detecting a torn transaction needs the ACL " + String.join(", and ", missing));
                    }
                });
    }

    /** Describes, of each topic, the last partition that {@code known} has and the next one, without their replicas. */
    CompletableFuture<NavigableMap<String, TopicState>> describeLastPartitions(LogDescription known) {
        var policy = new RequestLoop.Policy(0, loop.getDefaultPolicy().timeoutMs(), /* isRepeatable= */ false);
        var settings = getSettings(List.copyOf(known.topics().keySet()));
        Map<String, CompletableFuture<Optional<TopicState>>> states = new HashMap<>();
        known.topics()
                .forEach((name, topic) -> states.put(
                        name,
                        describeLastPartition(Route.ANY_BROKER, policy, name, topic.getPartitionCount())
                                .thenCombine(
                                        settings,
                                        (description, all) -> Optional.ofNullable(all.get(name))
                                                .map(values -> new TopicState(description, values)))));
        return Futures.collectValues(states);
    }

    CompletableFuture<Boolean> describesMorePartitions(String name, int partitionCount) {
        BrokerPair brokers = new BrokerPair();
        IntFunction<CompletableFuture<Boolean>> askBroker = index -> describeLastPartition(
                        brokers.createRoute(index), loop.getDefaultPolicy(), name, partitionCount)
                .thenApply(description -> description.partitions().size() > 1);
        return askBroker.apply(0).thenCombine(askBroker.apply(1), Boolean::logicalOr);
    }

    /** Describes partition {@code partitionCount - 1} and the next one, so the response is small for any topic. */
    CompletableFuture<TopicDescription> describeLastPartition(
            Route route, RequestLoop.Policy policy, String name, int partitionCount) {
        var request = new DescribeTopicPartitionsRequestData()
                .setTopics(List.of(new DescribeTopicPartitionsRequestData.TopicRequest().setName(name)))
                .setResponsePartitionLimit(2)
                .setCursor(new DescribeTopicPartitionsRequestData.Cursor()
                        .setTopicName(name)
                        .setPartitionIndex(partitionCount - 1));
        return loop.call(route, policy, new DescribeTopicPartitionsRequest.Builder(request), response -> {
            var topic =
                    ((DescribeTopicPartitionsResponse) response).data().topics().find(name);
            List<TopicPartitionInfo> partitions = topic.partitions().stream()
                    .map(partition -> new TopicPartitionInfo(partition.partitionIndex(), null, List.of(), List.of()))
                    .toList();
            Errors.forCode(topic.errorCode()).maybeThrow();
            return new TopicDescription(name, topic.isInternal(), partitions, null, topic.topicId());
        });
    }

    /** Gives 1, which is a lower bound, if the settings of {@code topic} cannot be read. */
    CompletableFuture<Integer> fetchMinInSyncCount(String topic) {
        return getSettings(List.of(topic))
                .thenApply(settings -> Integer.valueOf(
                        settings.getOrDefault(topic, Map.of()).getOrDefault("min.insync.replicas", "1")))
                .exceptionally(failure -> 1);
    }

    private CompletableFuture<MetadataResponse> getMetadata(List<String> names) {
        return loop.call(
                Route.ANY_BROKER,
                loop.getDefaultPolicy(),
                new MetadataRequest.Builder(names, /* allowAutoTopicCreation= */ false),
                MetadataResponse.class::cast);
    }

    private CompletableFuture<Map<String, Map<String, String>>> getSettings(List<String> names) {
        DescribeConfigsRequestData request = new DescribeConfigsRequestData();
        for (String name : names) {
            request.resources()
                    .add(new DescribeConfigsResource()
                            .setResourceType(ConfigResource.Type.TOPIC.id())
                            .setResourceName(name)
                            .setConfigurationKeys(null));
        }
        return loop.call(
                Route.ANY_BROKER, loop.getDefaultPolicy(), new DescribeConfigsRequest.Builder(request), response -> {
                    Map<String, Map<String, String>> settings = new HashMap<>();
                    for (DescribeConfigsResult result :
                            ((DescribeConfigsResponse) response).data().results()) {
                        if (checkPresence(result.resourceName(), result.errorCode())) {
                            Map<String, String> values = new HashMap<>();
                            result.configs().forEach(entry -> values.put(entry.name(), entry.value()));
                            settings.put(result.resourceName(), values);
                        }
                    }
                    return settings;
                });
    }

    /** Skips a broker that does not respond: a dead broker must not delay a worker's start. */
    private CompletableFuture<Optional<ApiVersionsResponseData>> getBrokerFeatures(Node broker) {
        return Futures.ignoreError(getFeatures(connections -> broker, BROKER_POLICY), TimeoutException.class);
    }

    private CompletableFuture<ApiVersionsResponseData> getFeatures(Route route, RequestLoop.Policy policy) {
        return loop.call(route, policy, new ApiVersionsRequest.Builder(), response -> {
            ApiVersionsResponseData data = ((ApiVersionsResponse) response).data();
            Errors.forCode(data.errorCode()).maybeThrow();
            return data;
        });
    }

    /** Kafka 4.1 with {@code unstable.feature.versions.enable} reports the {@code metadata.version} of 4.2. */
    static boolean isOutdated(ApiVersionsResponseData features) {
        return getMetadataVersion(features) < ClusterState.METADATA_VERSION_OF_KAFKA_4_2
                || MarkerEpochCheck.isMissing(features.apiKeys().find(ApiKeys.WRITE_TXN_MARKERS.id));
    }

    private static int getFinalizedLevel(ApiVersionsResponseData features, String name) {
        var feature = features.finalizedFeatures().find(name);
        return feature == null ? 0 : feature.maxVersionLevel();
    }

    private static short getMetadataVersion(ApiVersionsResponseData features) {
        var range = features.supportedFeatures().find("metadata.version");
        return range == null ? 0 : range.maxVersion();
    }

    private static NavigableMap<String, TopicState> createStates(
            MetadataResponse metadata, Map<String, Map<String, String>> settings) {
        // MetadataResponse.brokersById would also convert every partition.
        Map<Integer, Node> brokers = new HashMap<>();
        metadata.data()
                .brokers()
                .forEach(broker -> brokers.put(
                        broker.nodeId(), new Node(broker.nodeId(), broker.host(), broker.port(), broker.rack())));
        Map<List<Integer>, List<Node>> brokersByIds = new HashMap<>();
        Function<List<Integer>, List<Node>> findBrokers = ids -> ids.stream()
                .map(id -> brokers.containsKey(id) ? brokers.get(id) : new Node(id, "", -1))
                .toList();
        NavigableMap<String, TopicState> states = new TreeMap<>();
        for (MetadataResponseTopic topic : metadata.data().topics()) {
            Map<String, String> topicSettings = settings.get(topic.name());
            if (checkPresence(topic.name(), topic.errorCode()) && topicSettings != null) {
                List<TopicPartitionInfo> partitions = new ArrayList<>();
                for (MetadataResponsePartition partition : topic.partitions()) {
                    partitions.add(new TopicPartitionInfo(
                            partition.partitionIndex(),
                            brokers.get(partition.leaderId()),
                            brokersByIds.computeIfAbsent(partition.replicaNodes(), findBrokers),
                            /* isr= */ List.of()));
                }
                partitions.sort(Comparator.comparingInt(TopicPartitionInfo::partition));
                TopicDescription description =
                        new TopicDescription(topic.name(), topic.isInternal(), partitions, null, topic.topicId());
                states.put(topic.name(), new TopicState(description, topicSettings));
            }
        }
        return states;
    }

    /** Returns false if the topic does not exist, or is the transaction log and may not be described. */
    private static boolean checkPresence(String topic, short errorCode) {
        Errors error = Errors.forCode(errorCode);
        if (error == Errors.UNKNOWN_TOPIC_OR_PARTITION
                || (error == Errors.TOPIC_AUTHORIZATION_FAILED && topic.equals(ClusterState.TRANSACTION_LOG))) {
            return false;
        }
        if (error != Errors.NONE) {
            throw Futures.createFailure("describe topic " + topic + " and its settings", error.exception());
        }
        return true;
    }
}
