package dev.attest.harness.cluster;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.errors.CoordinatorNotAvailableException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;

/** Blocking administrative calls that also wait until their effect is visible. */
public final class ClusterAdmin {
    private static final String TRANSACTION_LOG = "__transaction_state";
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private ClusterAdmin() {}

    /** Creates {@code topic} with the brokers' default replication unless it exists, and waits for its leaders. */
    public static void createTopic(Admin admin, String topic, int partitionCount, Map<String, String> config) {
        createTopic(
                admin,
                new NewTopic(topic, Optional.of(partitionCount), Optional.empty()).configs(config),
                partitionCount);
    }

    private static void createTopic(Admin admin, NewTopic definition, int partitionCount) {
        String topic = definition.name();
        try {
            getResult(admin.createTopics(List.of(definition)).all());
        } catch (TopicExistsException e) {
            int existingCount = getPartitionCount(admin, topic);
            if (existingCount != partitionCount) {
                throw new IllegalArgumentException(
                        "topic " + topic + " exists with " + existingCount + " partitions, not " + partitionCount, e);
            }
        }
        waitForLeaders(admin, topic, partitionCount);
    }

    /** A new topic is listed at once, but a broker can take a minute to create the logs of thousands of partitions. */
    public static void waitForLeaders(Admin admin, String topic, int partitionCount) {
        Map<TopicPartition, OffsetSpec> partitions = IntStream.range(0, partitionCount)
                .boxed()
                .collect(Collectors.toMap(index -> new TopicPartition(topic, index), index -> OffsetSpec.latest()));
        waitUntil(
                "the leaders of topic " + topic,
                () -> !getResult(admin.listOffsets(partitions).all()).isEmpty());
    }

    /** Creates {@code topic} on the replicas of the topic {@code template} unless it exists, and waits for its leaders. */
    public static void createAlignedTopic(Admin admin, String topic, String template) {
        List<TopicPartitionInfo> partitions = new ArrayList<>();
        // A broker can learn of a new topic after the client that created it.
        waitUntil("topic " + template, () -> partitions.addAll(listPartitions(admin, template)));
        Map<Integer, List<Integer>> replicas = partitions.stream()
                .collect(Collectors.toMap(
                        TopicPartitionInfo::partition,
                        partition -> partition.replicas().stream().map(Node::id).toList()));
        createTopic(admin, new NewTopic(topic, replicas), replicas.size());
    }

    /** Throws {@link IllegalArgumentException} if {@code topic} does not exist. */
    public static int getPartitionCount(Admin admin, String topic) {
        try {
            return listPartitions(admin, topic).size();
        } catch (UnknownTopicOrPartitionException e) {
            throw new IllegalArgumentException("topic " + topic + " does not exist", e);
        }
    }

    private static List<TopicPartitionInfo> listPartitions(Admin admin, String topic) {
        return getResult(admin.describeTopics(List.of(topic)).topicNameValues().get(topic))
                .partitions();
    }

    /** Lists the transactional IDs once every coordinator answers. Kafka omits those of an offline one without an error. */
    public static List<TransactionListing> listAllTransactions(Admin admin) {
        return listAllTransactions(
                () -> listCoordinatorIds(admin), () -> admin.listTransactions().all());
    }

    static List<TransactionListing> listAllTransactions(
            Supplier<List<Integer>> coordinatorIds, Supplier<KafkaFuture<Collection<TransactionListing>>> request) {
        List<TransactionListing> listings = new ArrayList<>();
        waitUntil("a leader for each partition of " + TRANSACTION_LOG, () -> {
            List<Integer> leaderIds = coordinatorIds.get();
            if (leaderIds.contains(Node.noNode().id())) {
                return false;
            }
            listings.clear();
            try {
                listings.addAll(getResult(request.get()));
            } catch (KafkaException e) {
                // AllBrokersStrategy of kafka-clients 4.4.0 refuses the lookup of a broker that the cached metadata
                // lacks.
                if (String.valueOf(e.getMessage()).contains("Unexpected key set")) {
                    throw new CoordinatorNotAvailableException("a broker has joined or left during the request", e);
                }
                throw e;
            }
            return leaderIds.equals(coordinatorIds.get());
        });
        return listings;
    }

    /** Returns none before the cluster's first transaction, and without the ACL that workers have on the topic. */
    private static List<Integer> listCoordinatorIds(Admin admin) {
        try {
            return listPartitions(admin, TRANSACTION_LOG).stream()
                    .map(partition -> Objects.requireNonNullElse(partition.leader(), Node.noNode())
                            .id())
                    .toList();
        } catch (UnknownTopicOrPartitionException | TopicAuthorizationException e) {
            return List.of();
        }
    }

    /** Polls {@code condition}, treating a retriable Kafka error as false. */
    public static void waitUntil(String description, BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        RetriableException lastError = null;
        while (System.nanoTime() < deadlineNanos) {
            try {
                if (condition.getAsBoolean()) {
                    return;
                }
            } catch (RetriableException e) {
                lastError = e;
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
        throw new IllegalStateException("timed out after " + TIMEOUT + " waiting for " + description, lastError);
    }

    /** Waits for {@code future} and rethrows its Kafka error unwrapped. */
    public static <T> T getResult(@Nullable KafkaFuture<T> future) {
        try {
            return Objects.requireNonNull(future).get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof KafkaException cause ? cause : new KafkaException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new KafkaException(e);
        }
    }
}
