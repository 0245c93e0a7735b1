package dev.attest.cli.importer;

import dev.attest.cli.common.ConnectionOptions;
import dev.attest.config.ConfigurationException;
import dev.attest.config.KafkaScope;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.migration.TopicView;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.FencedInstanceIdException;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.apache.kafka.common.errors.InconsistentGroupProtocolException;
import org.apache.kafka.common.errors.InvalidSessionTimeoutException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Keeps an old system out of its consumer group, by occupying the empty group with one static member of an incompatible
 * protocol. The broker then refuses joins and the offset commits of former members (journal/cutover.md).
 */
final class GroupFence {
    /** What a group contains. */
    enum State {
        EMPTY,
        HAS_OLD_MEMBERS,
        JOINING,
        FENCED
    }

    /** The default of {@code group.max.session.timeout.ms}. */
    private static final int MAX_SESSION_TIMEOUT_MS = 1_800_000;

    private static final int MIN_SESSION_TIMEOUT_MS = 10_000;
    private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration OFFSETS_TIMEOUT = Duration.ofSeconds(5);

    private final KafkaCluster cluster;
    private final Admin admin;
    private final ConnectionOptions connection;
    private final String groupId;
    private final String topic;
    private int sessionTimeoutMs = MAX_SESSION_TIMEOUT_MS;
    private long settledNs = System.nanoTime();

    GroupFence(KafkaCluster cluster, String groupId, String topic) {
        if (groupId.isBlank() || groupId.equals(cluster.getApplicationId())) {
            throw new ConfigurationException(
                    "--start-from-group is \"" + groupId + "\"; expected a group other than --application-id");
        }
        this.cluster = cluster;
        admin = cluster.getAdmin();
        connection = cluster.getConnection();
        this.groupId = groupId;
        this.topic = topic;
    }

    State fetchState() {
        ConsumerGroupDescription group;
        try {
            group = ClusterAdmin.getResult(admin.describeConsumerGroups(List.of(groupId))
                    .describedGroups()
                    .get(groupId));
        } catch (GroupIdNotFoundException e) {
            return ClusterAdmin.getResult(admin.describeStreamsGroups(List.of(groupId))
                                    .describedGroups()
                                    .get(groupId))
                            .members()
                            .isEmpty()
                    ? State.EMPTY
                    : State.HAS_OLD_MEMBERS;
        }
        if (group.members().isEmpty()) {
            return State.EMPTY;
        }
        if (!group.members().stream()
                .allMatch(member -> member.groupInstanceId().equals(Optional.of(FenceAssignor.NAME)))) {
            return State.HAS_OLD_MEMBERS;
        }
        return group.groupState() == GroupState.STABLE
                        && group.partitionAssignor().equals(FenceAssignor.NAME)
                ? State.FENCED
                : State.JOINING;
    }

    /**
     * Fences the group if it has no old member, and returns its final offsets. Returns nothing while it has one, or while
     * an open transaction has pending offsets.
     *
     * @param producerFence is called once the group is fenced, and returns whether the old producers are finished
     */
    Optional<Map<Integer, Long>> pollFinalOffsets(BooleanSupplier producerFence) {
        List<TopicPartition> partitions = TopicView.requireInput(cluster, topic).listPartitions();
        State state = fetchState();
        if (state != State.JOINING) {
            settledNs = System.nanoTime();
        }
        // A join replaces that of another process, which therefore gets time to finish.
        if (state == State.EMPTY || System.nanoTime() - settledNs > JOIN_TIMEOUT.toNanos()) {
            joinGroup();
            settledNs = System.nanoTime();
            state = fetchState();
        }
        // A transaction with pending offsets may finish, and an old producer can commit until it is fenced.
        return state == State.FENCED && fetchStableOffsets(partitions).isPresent() && producerFence.getAsBoolean()
                ? fetchStableOffsets(partitions)
                        .map(offsets -> offsets.entrySet().stream()
                                .filter(entry -> entry.getValue() != null)
                                .collect(Collectors.toMap(
                                        entry -> entry.getKey().partition(),
                                        entry -> entry.getValue().offset())))
                : Optional.empty();
    }

    private Optional<Map<TopicPartition, OffsetAndMetadata>> fetchStableOffsets(Collection<TopicPartition> partitions) {
        // The admin client omits a partition with pending offsets. A consumer waits for them.
        try (var consumer = createConsumer(Map.of())) {
            return Optional.of(consumer.committed(Set.copyOf(partitions), OFFSETS_TIMEOUT));
        } catch (TimeoutException e) {
            return Optional.empty();
        }
    }

    /** Starts the session timeout of an existing fence again, and returns the time until that is next due. */
    Duration renewFence() {
        State state = fetchState();
        if (state == State.FENCED) {
            joinGroup();
        }
        return Duration.ofMillis(state == State.FENCED ? sessionTimeoutMs / 6 : MIN_SESSION_TIMEOUT_MS);
    }

    /** A static member stays in the group after its consumer has closed, until its session expires. */
    void joinGroup() {
        try (var consumer = createConsumer(Map.of(
                "group.instance.id",
                FenceAssignor.NAME,
                "partition.assignment.strategy",
                FenceAssignor.class.getName(),
                "max.poll.interval.ms",
                (int) JOIN_TIMEOUT.toMillis(),
                "session.timeout.ms",
                sessionTimeoutMs))) {
            AtomicBoolean hasJoined = new AtomicBoolean();
            consumer.subscribe(List.of(topic), new ConsumerRebalanceListener() {
                @Override
                public void onPartitionsRevoked(Collection<TopicPartition> partitions) {}

                @Override
                public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
                    hasJoined.set(true);
                }
            });
            for (long startNs = System.nanoTime();
                    !hasJoined.get() && System.nanoTime() - startNs < JOIN_TIMEOUT.toNanos(); ) {
                consumer.poll(Duration.ofMillis(20));
            }
            // If an old member of a newer group protocol came first, the broker has admitted this one beside it.
            if (hasJoined.get() && fetchState() == State.HAS_OLD_MEMBERS) {
                cluster.removeGroupMember(groupId, FenceAssignor.NAME);
            }
        } catch (InvalidSessionTimeoutException e) {
            if (sessionTimeoutMs / 2 < MIN_SESSION_TIMEOUT_MS) {
                throw e;
            }
            sessionTimeoutMs /= 2;
            joinGroup();
        } catch (InconsistentGroupProtocolException | FencedInstanceIdException expected) {
            // An old member or another fence came first, as the next description shows.
        }
    }

    private KafkaConsumer<byte[], byte[]> createConsumer(Map<String, Object> extraSettings) {
        Map<String, Object> settings = connection.getClientProperties(KafkaScope.CONSUMER);
        settings.putAll(Map.of(
                "group.id",
                groupId,
                "group.protocol",
                "classic",
                "enable.auto.commit",
                false,
                "allow.auto.create.topics",
                false,
                "enable.metrics.push",
                false));
        settings.putAll(extraSettings);
        return new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }
}
