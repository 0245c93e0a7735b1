package dev.attest.cli.importer;

import dev.attest.cli.common.ConnectionOptions;
import dev.attest.config.AttestConfig;
import dev.attest.config.KafkaScope;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.log.Log;
import dev.attest.log.LogException;
import dev.attest.log.OffsetRange;
import dev.attest.log.Topics;
import dev.attest.log.kafka.KafkaLog;
import dev.attest.migration.Cluster;
import dev.attest.migration.ImportSession;
import dev.attest.migration.TopicView;
import dev.attest.recovery.ChangelogSource;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.runtime.Clock;
import dev.attest.snapshot.SnapshotService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.MemberToRemove;
import org.apache.kafka.clients.admin.RemoveMembersFromConsumerGroupOptions;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.admin.TopicListing;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** The {@link Cluster} of a command, on Kafka's own clients. */
public class KafkaCluster implements Cluster, AutoCloseable {
    private static final int REQUEST_TIMEOUT_MS = 30_000;

    private final ConnectionOptions connection;
    private final AttestConfig config;
    private final Admin admin;
    private final Duration timeout;
    private @Nullable KafkaConsumer<byte[], byte[]> consumer;
    private @Nullable Log offsetLog;

    /** Returns once a broker has answered. */
    public KafkaCluster(ConnectionOptions connection) {
        this(connection, ImportSession.DEFAULT_TIMEOUT);
    }

    private KafkaCluster(ConnectionOptions connection, Duration timeout) {
        this.connection = connection;
        this.timeout = timeout;
        config = connection.createConfig();
        admin = connection.connectAdmin();
    }

    /** Returns a cluster on which no request fails for a slow broker before the import's {@code timeout}. */
    static KafkaCluster connectForImport(ConnectionOptions connection, Duration timeout) {
        Duration kafkaTimeout = ImportSession.computeKafkaTimeout(timeout);
        // A worker's short timeout also limits the first request of a connection, so it never reaches a broker that is
        // slower.
        connection.setDefaultSetting("request.timeout.ms", REQUEST_TIMEOUT_MS);
        int timeoutMs = (int) Math.min(Integer.MAX_VALUE, kafkaTimeout.toMillis());
        int requestTimeoutMs =
                (Integer) connection.getClientProperties(KafkaScope.ADMIN).getOrDefault("request.timeout.ms", 0);
        connection.setDefaultSetting("default.api.timeout.ms", Math.max(timeoutMs, requestTimeoutMs));
        return new KafkaCluster(connection, kafkaTimeout);
    }

    Admin getAdmin() {
        return admin;
    }

    ConnectionOptions getConnection() {
        return connection;
    }

    public String getApplicationId() {
        return config.getApplicationId();
    }

    @Override
    public Log openLog(String applicationId) {
        return KafkaLog.connect(config, applicationId);
    }

    @Override
    public ChangelogSource openChangelog(String applicationId) {
        return new ChangelogSource(
                openLog(applicationId),
                applicationId,
                this::getScheduling,
                new SnapshotService(config.getSnapshotSettings()));
    }

    @Override
    public Log openWritingLog(String applicationId) {
        return KafkaLog.connectForWriting(config, Topics.createInternal(applicationId));
    }

    @Override
    public Producer<byte[], byte[]> openProducer(TopicView topic) {
        ClusterAdmin.waitForLeaders(admin, topic.name(), topic.partitionCount());
        Map<String, Object> settings = connection.getClientProperties(KafkaScope.PRODUCER);
        settings.putIfAbsent("compression.type", "lz4");
        // The producer visits every partition after each write to a socket, so writes and requests must be large.
        settings.putIfAbsent("send.buffer.bytes", -1);
        settings.putIfAbsent("max.request.size", 4 << 20);
        // The delivery timeout includes the time in the queue, which is long behind a slow broker that still confirms
        // writes.
        settings.putIfAbsent("delivery.timeout.ms", Integer.MAX_VALUE);
        settings.putIfAbsent("max.block.ms", timeout.toMillis());
        // The markers and the totals rely on the order and the durability of confirmed writes.
        settings.putAll(Map.of("acks", "all", "enable.idempotence", true));
        return new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
    }

    @Override
    public Map<String, Uuid> listTopics() {
        return ClusterAdmin.getResult(admin.listTopics().listings()).stream()
                .collect(Collectors.toMap(TopicListing::name, TopicListing::topicId));
    }

    @Override
    public Optional<TopicView> findTopic(String name) {
        try {
            TopicDescription topic = ClusterAdmin.getResult(
                    admin.describeTopics(List.of(name)).topicNameValues().get(name));
            return Optional.of(new TopicView(
                    this, name, topic.topicId(), topic.partitions().size()));
        } catch (UnknownTopicOrPartitionException e) {
            return Optional.empty();
        }
    }

    @Override
    public void deleteTopic(String name) {
        ClusterAdmin.getResult(admin.deleteTopics(List.of(name)).all());
    }

    @Override
    public long[] fetchOffsets(List<TopicPartition> partitions, Bound bound) {
        Log log = getOffsetLog();
        return listOffsets(partitions, partition -> switch (bound) {
            case LOG_START -> log.getOffsets(partition).thenApply(OffsetRange::start);
            case STABLE_OFFSET -> log.getStableOffset(partition);
            case HIGH_WATERMARK -> log.getHighWatermark(partition);
        });
    }

    @Override
    public long[] fetchOffsetsAtTime(List<TopicPartition> partitions, long timestampMs) {
        Log log = getOffsetLog();
        return listOffsets(
                partitions,
                partition -> log.findOffsetForTime(partition, timestampMs).thenApply(offset -> offset.orElse(-1)));
    }

    /** Throws Kafka's own exception for a missing ACL, as the other methods do. */
    private static long[] listOffsets(
            List<TopicPartition> partitions, Function<TopicPartition, CompletableFuture<Long>> lookup) {
        List<CompletableFuture<Long>> offsets = partitions.stream().map(lookup).toList();
        try {
            return offsets.stream().mapToLong(CompletableFuture::join).toArray();
        } catch (CompletionException e) {
            if (e.getCause() instanceof LogException failure) {
                throw failure.getCause() instanceof AuthorizationException denial ? denial : failure;
            }
            throw e;
        }
    }

    /** An admin client would accept the offsets of a deposed leader. */
    private synchronized Log getOffsetLog() {
        if (offsetLog == null) {
            offsetLog = openLog(getApplicationId());
        }
        return offsetLog;
    }

    /** A worker's reader would report neither a record's timestamp type nor, at once, a missing ACL. */
    @Override
    public synchronized boolean hasRecord(
            Map<TopicPartition, OffsetRange> ranges, Predicate<ConsumerRecord<byte[], byte[]>> condition) {
        KafkaConsumer<byte[], byte[]> reader = getConsumer();
        Map<TopicPartition, OffsetRange> unread = new HashMap<>(ranges);
        reader.assign(ranges.keySet());
        reader.resume(ranges.keySet());
        ranges.forEach((partition, range) -> reader.seek(partition, range.start()));
        LongSupplier positionSum =
                () -> unread.keySet().stream().mapToLong(reader::position).sum();
        while (!unread.isEmpty()) {
            long previousSum = positionSum.getAsLong();
            List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
            getScheduling()
                    .waitUntil(
                            "the next record of " + unread.keySet().iterator().next(), () -> {
                                var polled = reader.poll(Duration.ofMillis(100));
                                unread.forEach((partition, range) -> polled.records(partition).stream()
                                        .filter(record ->
                                                record.offset() >= range.start() && record.offset() < range.end())
                                        .forEach(records::add));
                                return positionSum.getAsLong() > previousSum;
                            });
            if (records.stream().anyMatch(condition)) {
                return true;
            }
            List<TopicPartition> finished = unread.entrySet().stream()
                    .filter(entry ->
                            reader.position(entry.getKey()) >= entry.getValue().end())
                    .map(Map.Entry::getKey)
                    .toList();
            reader.pause(finished);
            finished.forEach(unread::remove);
        }
        return false;
    }

    private KafkaConsumer<byte[], byte[]> getConsumer() {
        if (consumer == null) {
            Map<String, Object> settings = connection.getClientProperties(KafkaScope.CONSUMER);
            // A fetch that waits at the end of one partition delays the next range.
            settings.putAll(Map.of(
                    "isolation.level",
                    "read_committed",
                    "auto.offset.reset",
                    "earliest",
                    "allow.auto.create.topics",
                    false,
                    "fetch.max.wait.ms",
                    10));
            consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
        }
        return consumer;
    }

    @Override
    public Map<TopicPartition, Long> fetchGroupOffsets(String groupId) {
        return ClusterAdmin.getResult(admin.listConsumerGroupOffsets(groupId).partitionsToOffsetAndMetadata())
                .entrySet()
                .stream()
                .filter(entry -> entry.getValue() != null)
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().offset()));
    }

    @Override
    public List<String> listGroupMembers(String groupId) {
        List<String> groupIds = List.of(groupId);
        return findGroup(
                        admin.describeConsumerGroups(groupIds).describedGroups().get(groupId))
                .map(group -> group.members().stream()
                        .map(member -> member.groupInstanceId().orElse(member.consumerId()))
                        .toList())
                .or(() -> findGroup(admin.describeStreamsGroups(groupIds)
                                .describedGroups()
                                .get(groupId))
                        .map(group -> group.members().stream()
                                .map(member -> member.instanceId().orElse(member.memberId()))
                                .toList()))
                .orElse(List.of());
    }

    /** A broker without the protocol of Streams groups has no such group. */
    private static <T> Optional<T> findGroup(@Nullable KafkaFuture<T> description) {
        try {
            return Optional.of(ClusterAdmin.getResult(description));
        } catch (GroupIdNotFoundException | UnsupportedVersionException e) {
            return Optional.empty();
        }
    }

    @Override
    public void removeGroupMember(String groupId, String instanceId) {
        ClusterAdmin.getResult(admin.removeMembersFromConsumerGroup(
                        groupId, new RemoveMembersFromConsumerGroupOptions(List.of(new MemberToRemove(instanceId))))
                .all());
    }

    @Override
    public void deleteGroup(String groupId) {
        try {
            ClusterAdmin.getResult(admin.deleteConsumerGroups(List.of(groupId)).all());
        } catch (GroupIdNotFoundException e) {
            // The application never published an offset, or its offsets have expired.
        }
    }

    @Override
    public List<String> listTransactionalIds() {
        return ClusterAdmin.listAllTransactions(admin).stream()
                .map(TransactionListing::transactionalId)
                .toList();
    }

    @Override
    public Clock getClock() {
        return Clock.SYSTEM;
    }

    @Override
    public BlockingScheduling getScheduling() {
        return new BlockingScheduling(timeout);
    }

    @Override
    public int getReaderCount() {
        return 32;
    }

    @Override
    public UUID createId() {
        return UUID.randomUUID();
    }

    @Override
    public synchronized void close() {
        try (admin) {
            if (offsetLog != null) {
                offsetLog.close();
            }
            if (consumer != null) {
                consumer.close();
            }
        }
    }
}
