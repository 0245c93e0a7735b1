package dev.attest.testkit.simulation;

import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.log.LogException;
import dev.attest.log.PublishedOffset;
import dev.attest.log.SessionIds;
import dev.attest.log.Topics;
import dev.attest.log.TransactionId;
import dev.attest.log.TransactionWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * An in-memory Kafka cluster with transactions, driven by a {@link Scheduler}. Each simulated process uses it through
 * its own {@link #connect}. The other methods act at once and ignore outages.
 */
public final class SimulatedCluster {
    /** Observes every record at the instant at which it becomes certain to be visible. */
    @FunctionalInterface
    public interface Listener {
        /** {@code sessionId} is null unless the records are a transaction of a {@link TransactionWriter}. */
        void onCommit(@Nullable UUID sessionId, List<ConsumerRecord<byte[], byte[]>> records);

        /** Observes a transaction that has committed in some of its partitions, which are all unless it is torn. */
        default void onDecision(
                @Nullable UUID sessionId,
                List<ConsumerRecord<byte[], byte[]>> records,
                Predicate<TopicPartition> isCommitted) {
            onCommit(
                    sessionId,
                    records.stream()
                            .filter(record -> isCommitted.test(new TopicPartition(record.topic(), record.partition())))
                            .toList());
        }

        /** Runs before the records of {@code partition} below {@code endOffset} are deleted, also with their topic. */
        default void beforeDeletion(SimulatedPartition partition, long endOffset) {}
    }

    private record Topic(UUID id, List<SimulatedPartition> partitions, int maxRecordBytes) {}

    static final int BROKER_COUNT = 3;
    private static final long MAX_THROTTLE_MS = 200;

    private final Scheduler scheduler;
    private final Set<String> compactedTopics = new HashSet<>();
    private final List<SimulatedPeerNetwork> peerNetworks = new ArrayList<>();
    private String clusterId;
    private final Map<String, Topic> topics = new LinkedHashMap<>();
    private final Map<UUID, TransactionalId> transactionalIds = new LinkedHashMap<>();
    private final Set<Long> forgottenProducerIds = new HashSet<>();
    private final Set<Long> foreignProducerIds = new HashSet<>();
    private final SimulatedOffsetLog offsetLog = new SimulatedOffsetLog();
    private final Set<SimulatedTransaction> foreignTransactions = new HashSet<>();
    private final Map<String, SimulatedOffsetLog> namedOffsetLogs = new HashMap<>();
    private final Set<String> namedStateFlags = new HashSet<>();
    private final Map<UUID, @Nullable String> applicationIdsBySession = new HashMap<>();
    private boolean hidesOtherIds;
    private @Nullable StaleBroker staleBroker;
    private boolean isStateFlagSet;
    private final Set<@Nullable String> writtenStateFlags = new HashSet<>();
    private @Nullable Route stateFlagRoute;
    private long nextProducerId;
    private final SimulatedTransactionLog transactionLog = new SimulatedTransactionLog();
    private final List<Listener> listeners = new ArrayList<>();
    private List<String> unsafeSettings = List.of();
    private IntUnaryOperator leaderOf = partition -> partition % BROKER_COUNT;
    private IntToLongFunction brokerClocks;
    private long transactionTimeoutMs = 10_000;
    private final Map<UUID, Long> sessionTimeoutsMs = new HashMap<>();
    private long deliveryTimeoutMs = SimulatedLog.DELIVERY_TIMEOUT_MS;
    private long maxMarkerDelayMs = 5;
    private double throttleProbability;
    private boolean isRequiringMarkerWait;
    private long tombstoneRetentionMs = Long.MAX_VALUE;
    private boolean isOmittingOutputIndexes;
    private boolean isDenyingMarkerWrites;
    private boolean isOmittingChangelogHeaders;

    public SimulatedCluster(Scheduler scheduler) {
        this.scheduler = scheduler;
        brokerClocks = broker -> scheduler.getEpochMs();
        this.clusterId = Long.toHexString(scheduler.getRandom().nextLong());
    }

    /** Returns the log as a new process sees it. */
    public SimulatedLog connect() {
        return new SimulatedLog(this, null);
    }

    /** Like {@link #connect()}, for one of several applications, each of which has its own consumer group and state flag. */
    public SimulatedLog connect(String applicationId) {
        return new SimulatedLog(this, applicationId);
    }

    /** Returns the mutable offsets of the consumer group of {@link #connect(String)}. */
    public Map<TopicPartition, PublishedOffset> getGroupOffsets(String applicationId) {
        return getOffsetLog(applicationId).getOffsets();
    }

    SimulatedOffsetLog getOffsetLog(@Nullable String applicationId) {
        return applicationId == null
                ? offsetLog
                : namedOffsetLogs.computeIfAbsent(applicationId, id -> new SimulatedOffsetLog());
    }

    boolean isStateFlagSet(@Nullable String applicationId) {
        return applicationId == null ? isStateFlagSet : namedStateFlags.contains(applicationId);
    }

    void setStateFlag(@Nullable String applicationId, boolean isSet) {
        writtenStateFlags.add(applicationId);
        if (applicationId == null) {
            isStateFlagSet = isSet;
        } else if (isSet) {
            namedStateFlags.add(applicationId);
        } else {
            namedStateFlags.remove(applicationId);
        }
    }

    /** Returns a new process's connections to the other clients of this cluster. {@code executor} runs its callbacks. */
    public SimulatedPeerNetwork createPeerNetwork(Executor executor) {
        return new SimulatedPeerNetwork(scheduler, peerNetworks, executor);
    }

    /** Creates the topics of an application with {@code taskCount} partitions, and its control and heartbeat topics. */
    public void createTopics(Topics applicationTopics, int taskCount, int maxRecordBytes) {
        for (String topic : applicationTopics.listAll()) {
            int partitionCount = topic.equals(applicationTopics.getControl().topic())
                    ? 1
                    : topic.equals(applicationTopics.getHeartbeat().topic())
                            ? Topics.countHeartbeatPartitions(taskCount)
                            : taskCount;
            createTopic(topic, partitionCount, maxRecordBytes);
        }
    }

    /** Creates an empty topic with a new ID. It replaces a topic of the same name. */
    public void createTopic(String name, int partitionCount, int maxRecordBytes) {
        createTopic(
                name,
                partitionCount,
                maxRecordBytes,
                new UUID(scheduler.getRandom().nextLong(), scheduler.getRandom().nextLong()));
    }

    public void createTopic(String name, int partitionCount, int maxRecordBytes, UUID id) {
        deleteTopic(name);
        topics.put(name, new Topic(id, new ArrayList<>(), maxRecordBytes));
        for (int index = 0; index < partitionCount; index++) {
            addPartition(name);
        }
    }

    public void setMaxRecordBytes(String name, int maxRecordBytes) {
        Topic topic = getTopic(name);
        topics.put(name, new Topic(topic.id(), topic.partitions(), maxRecordBytes));
    }

    /** Makes the description of {@code topic} say whether it is compacted. It removes no record. */
    public void setCompacted(String topic, boolean isCompacted) {
        compactedTopics.remove(topic);
        if (isCompacted) {
            compactedTopics.add(topic);
        }
    }

    public void addPartition(String topic) {
        List<SimulatedPartition> partitions = getTopic(topic).partitions();
        partitions.add(new SimulatedPartition(
                this,
                new TopicPartition(topic, partitions.size()),
                getTopic(topic).id()));
    }

    public void deleteTopic(String name) {
        Topic deleted = topics.remove(name);
        offsetLog.deleteOffsets(partition -> partition.topic().equals(name));
        namedOffsetLogs
                .values()
                .forEach(log -> log.deleteOffsets(partition -> partition.topic().equals(name)));
        if (deleted != null) {
            deleted.partitions().forEach(SimulatedPartition::notifyDeletion);
        }
    }

    boolean hasPartition(TopicPartition partition) {
        Topic topic = topics.get(partition.topic());
        return topic != null && partition.partition() < topic.partitions().size();
    }

    /** Returns {@code partition}, or throws {@link LogException} if it does not exist. */
    public SimulatedPartition getPartition(TopicPartition partition) {
        List<SimulatedPartition> partitions = getTopic(partition.topic()).partitions();
        if (partition.partition() >= partitions.size()) {
            throw new LogException("partition " + partition + " does not exist", null);
        }
        return partitions.get(partition.partition());
    }

    /** Appends {@code record} outside any transaction and returns its offset. */
    public long append(ProducerRecord<byte[], byte[]> record) {
        ConsumerRecord<byte[], byte[]> appended = routeRecord(record).append(record, null);
        listeners.forEach(listener -> listener.onCommit(null, List.of(appended)));
        return appended.offset();
    }

    /** Begins a transaction of a producer outside the application. It never times out. */
    public SimulatedTransaction beginTransaction() {
        return beginTransaction(allocateProducerId());
    }

    /** Like {@link #beginTransaction()}, for a producer that has {@code producerId}. */
    public SimulatedTransaction beginTransaction(long producerId) {
        foreignTransactions.removeIf(SimulatedTransaction::isComplete);
        SimulatedTransaction transaction =
                new SimulatedTransaction(this, null, new TransactionId(producerId, 0), () -> {});
        foreignTransactions.add(transaction);
        foreignProducerIds.add(producerId);
        return transaction;
    }

    /** Returns every partition of every topic. */
    public List<SimulatedPartition> listPartitions() {
        return topics.values().stream()
                .flatMap(topic -> topic.partitions().stream())
                .toList();
    }

    /** Returns the open transactions of {@code partition} that no coordinator ends, as {@code kafka-transactions find-hanging} does. */
    public List<TransactionId> findHangingTransactions(SimulatedPartition partition) {
        return partition.listOpenTransactions().stream()
                .filter(open -> transactionalIds.values().stream()
                        .noneMatch(
                                id -> id.getKafkaProducerId() == open.producerId() && id.hasPendingMarker(partition)))
                .filter(open -> foreignTransactions.stream()
                        .noneMatch(foreign -> foreign.getId().equals(open) && foreign.hasPendingMarker(partition)))
                .toList();
    }

    /**
     * Removes the state flag and each transactional ID without an incomplete transaction, as {@code
     * transactional.id.expiration.ms} does. Their producers are fenced, and no coordinator knows their producer IDs.
     */
    public void expireTransactionalIds() {
        transactionalIds.values().forEach(TransactionalId::expire);
        isStateFlagSet = false;
        writtenStateFlags.remove(null);
    }

    /** Describes those of {@code names} that exist. */
    public LogDescription describeTopics(List<String> names) {
        SortedMap<String, LogDescription.Topic> described = new TreeMap<>();
        for (String name : names) {
            Topic topic = topics.get(name);
            if (topic != null) {
                List<Integer> leaders = topic.partitions().stream()
                        .map(partition -> partition.isAvailable()
                                ? leaderOf.applyAsInt(partition.getName().partition())
                                : -1)
                        .toList();
                described.put(
                        name,
                        new LogDescription.Topic(
                                topic.id(),
                                leaders,
                                leaders.stream().map(List::of).toList(),
                                topic.maxRecordBytes(),
                                compactedTopics.contains(name),
                                Long.MAX_VALUE,
                                tombstoneRetentionMs));
            }
        }
        return new LogDescription(clusterId, described);
    }

    /** Lets {@code broker} answer requests of all clients, or ends that if it is null. */
    public void setStaleBroker(@Nullable StaleBroker broker) {
        staleBroker = broker;
    }

    /** Returns the stale broker's answer, unless there is none or the request reaches another broker. */
    <T> Optional<T> askStaleBroker(Function<StaleBroker, @Nullable T> lookup) {
        return Optional.ofNullable(staleBroker).map(lookup);
    }

    /** Returns the mutable offsets of the application's consumer group. */
    public Map<TopicPartition, PublishedOffset> getGroupOffsets() {
        return offsetLog.getOffsets();
    }

    public SimulatedOffsetLog getOffsetLog() {
        return offsetLog;
    }

    public boolean isStateFlagSet() {
        return isStateFlagSet;
    }

    /** A false {@code isSet} stands for a reset, or for the expiration of the flag's transactional ID. */
    public void setStateFlag(boolean isSet) {
        setStateFlag(null, isSet);
    }

    /** Gives the requests for the state flag the latency and the faults of {@code route}. */
    public void routeStateFlagRequests(Route route) {
        stateFlagRoute = route;
    }

    @Nullable
    Route getStateFlagRoute() {
        return stateFlagRoute;
    }

    long allocateProducerId() {
        return nextProducerId++;
    }

    boolean hasWrittenAllMarkers(long producerId) {
        return transactionalIds.values().stream()
                .anyMatch(id -> id.getKafkaProducerId() == producerId && (id.hasAllMarkers() || id.isStuck()));
    }

    /** Makes the coordinators unable to identify the producers so far, as after a loss or an expiry of their IDs. */
    public void forgetTransactionalIds() {
        transactionalIds.values().forEach(id -> forgottenProducerIds.add(id.getKafkaProducerId()));
    }

    /** Forgets the producers of earlier calls of {@link #beginTransaction}, as after the expiry of their transactional IDs. */
    public void forgetForeignProducers() {
        foreignProducerIds.clear();
    }

    void registerSession(UUID sessionId, @Nullable String applicationId) {
        applicationIdsBySession.put(sessionId, applicationId);
    }

    boolean isStateFlagCleared(@Nullable String applicationId) {
        return writtenStateFlags.contains(applicationId) && !isStateFlagSet(applicationId);
    }

    Set<String> listTopics() {
        return Set.copyOf(topics.keySet());
    }

    List<UUID> listSessionIds(@Nullable String applicationId) {
        return transactionalIds.keySet().stream()
                .map(SessionIds::getSessionId)
                .distinct()
                .filter(id -> Objects.equals(applicationIdsBySession.get(id), applicationId))
                .toList();
    }

    Optional<UUID> findSessionId(long producerId, @Nullable String applicationId) {
        return transactionalIds.values().stream()
                .filter(id -> id.getKafkaProducerId() == producerId && !forgottenProducerIds.contains(producerId))
                .findFirst()
                .map(id -> SessionIds.getSessionId(id.getProducerId()))
                .filter(sessionId -> Objects.equals(applicationIdsBySession.get(sessionId), applicationId));
    }

    /** Makes {@link #isForgottenProducer} give false from now on, as ACLs that permit only the application's own IDs do. */
    public void hideOtherTransactionalIds() {
        hidesOtherIds = true;
    }

    boolean hidesOtherTransactionalIds() {
        return hidesOtherIds;
    }

    /** The ID of a producer from {@link #beginTransaction} is never forgotten. */
    boolean isForgottenProducer(long producerId) {
        return !hidesOtherIds
                && !foreignProducerIds.contains(producerId)
                && (forgottenProducerIds.contains(producerId)
                        || transactionalIds.values().stream().noneMatch(id -> id.getKafkaProducerId() == producerId));
    }

    public SimulatedTransactionLog getTransactionLog() {
        return transactionLog;
    }

    /** Makes this another cluster with the same topics, as a mirror is. */
    public void setClusterId(String clusterId) {
        this.clusterId = clusterId;
    }

    public void setListener(Listener listener) {
        listeners.clear();
        addListener(listener);
    }

    public void addListener(Listener listener) {
        listeners.add(listener);
    }

    /** Sets the broker that leads each partition number of every topic. It affects only descriptions and append times. */
    public void setLeaders(IntUnaryOperator leaderOf) {
        this.leaderOf = leaderOf;
    }

    /** Sets the result of {@link Log#findUnsafeSettings}. */
    public void setUnsafeSettings(List<String> unsafeSettings) {
        this.unsafeSettings = unsafeSettings;
    }

    /** Sets the time after which the brokers abort a session's open transaction and fence the session. */
    public void setTransactionTimeoutMs(long transactionTimeoutMs) {
        this.transactionTimeoutMs = transactionTimeoutMs;
    }

    /** Gives the producers of one session their own transaction timeout. */
    public void setTransactionTimeoutMs(UUID sessionId, long timeoutMs) {
        sessionTimeoutsMs.put(sessionId, timeoutMs);
    }

    /** Sets the limit for each wait of a transaction, in the writers that are opened afterwards. */
    public void setDeliveryTimeoutMs(long deliveryTimeoutMs) {
        this.deliveryTimeoutMs = deliveryTimeoutMs;
    }

    long getDeliveryTimeoutMs() {
        return deliveryTimeoutMs;
    }

    /** Sets the longest time from a transaction's decision to its marker on an available partition. */
    public void setMaxMarkerDelayMs(long maxMarkerDelayMs) {
        this.maxMarkerDelayMs = maxMarkerDelayMs;
    }

    /** Sets the share of a transaction's Produce responses in which a quota demands a delay. */
    public void setThrottleProbability(double throttleProbability) {
        this.throttleProbability = throttleProbability;
    }

    int drawThrottleMs() {
        return scheduler.drawChance(throttleProbability) ? (int) scheduler.drawLogUniform(MAX_THROTTLE_MS) : 0;
    }

    /** Makes writers wait for their previous markers, as on Kafka 4.3. The brokers still write every marker. */
    public void setRequiringMarkerWait(boolean isRequiring) {
        isRequiringMarkerWait = isRequiring;
    }

    boolean isRequiringMarkerWait() {
        return isRequiringMarkerWait;
    }

    /** Sets the {@code delete.retention.ms} that descriptions report. */
    public void setTombstoneRetentionMs(long tombstoneRetentionMs) {
        this.tombstoneRetentionMs = tombstoneRetentionMs;
    }

    /** Sets the wall-clock time, in milliseconds, by broker ID. */
    public void setBrokerClocks(IntToLongFunction brokerClocks) {
        this.brokerClocks = brokerClocks;
    }

    long getBrokerTimeMs(int brokerId) {
        return brokerClocks.applyAsLong(brokerId);
    }

    long getLeaderTimeMs(TopicPartition partition) {
        return brokerClocks.applyAsLong(getLeaderId(partition));
    }

    int getLeaderId(TopicPartition partition) {
        return leaderOf.applyAsInt(partition.partition());
    }

    Optional<TopicPartition> findLedPartition(int brokerId) {
        return new TreeMap<>(topics)
                .values().stream()
                        .flatMap(topic -> topic.partitions().stream())
                        .filter(partition -> partition.isAvailable() && getLeaderId(partition.getName()) == brokerId)
                        .map(SimulatedPartition::getName)
                        .findFirst();
    }

    int getPartitionCount(String topic) {
        return getTopic(topic).partitions().size();
    }

    Scheduler getScheduler() {
        return scheduler;
    }

    List<Listener> getListeners() {
        return listeners;
    }

    List<String> getUnsafeSettings() {
        return unsafeSettings;
    }

    long getTransactionTimeoutMs(UUID sessionId) {
        return sessionTimeoutsMs.getOrDefault(sessionId, transactionTimeoutMs);
    }

    long drawMarkerDelayMs() {
        return scheduler.drawLogUniform(maxMarkerDelayMs);
    }

    TransactionalId getTransactionalId(UUID sessionId) {
        return transactionalIds.computeIfAbsent(sessionId, id -> new TransactionalId(this, id));
    }

    /** Returns the partition that Kafka's producer chooses for {@code record}, after checking the record's size. */
    SimulatedPartition routeRecord(ProducerRecord<byte[], byte[]> record) {
        Topic topic = getTopic(record.topic());
        long recordBytes = getLength(record.key()) + getLength(record.value());
        for (Header header : record.headers()) {
            recordBytes += Utils.utf8Length(header.key()) + getLength(header.value());
        }
        if (recordBytes > topic.maxRecordBytes()) {
            throw new LogException(
                    "a record of " + recordBytes + " bytes exceeds the limit of " + topic.maxRecordBytes()
                            + " bytes of topic " + record.topic(),
                    null);
        }
        if (record.partition() != null) {
            return getPartition(new TopicPartition(record.topic(), record.partition()));
        }
        return record.key() == null
                ? scheduler.drawElement(topic.partitions())
                : topic.partitions()
                        .get(Utils.toPositive(Utils.murmur2(record.key()))
                                % topic.partitions().size());
    }

    private static long getLength(byte @Nullable [] bytes) {
        return bytes == null ? 0 : bytes.length;
    }

    private Topic getTopic(String name) {
        Topic topic = topics.get(name);
        if (topic == null) {
            throw new LogException("topic " + name + " does not exist", null);
        }
        return topic;
    }

    /** Makes transactions lack their output indexes, like those of releases before 0.3.0. */
    public void setOmittingOutputIndexes(boolean isOmitting) {
        isOmittingOutputIndexes = isOmitting;
    }

    /** Lets writers drop the headers of changelog records, which releases before 0.3.0 do not have. */
    public void setOmittingChangelogHeaders(boolean value) {
        isOmittingChangelogHeaders = value;
    }

    boolean isOmittingChangelogHeaders() {
        return isOmittingChangelogHeaders;
    }

    boolean isOmittingOutputIndexes() {
        return isOmittingOutputIndexes;
    }

    /** Takes the ACL Alter on the cluster from all clients. */
    public void denyMarkerWrites() {
        isDenyingMarkerWrites = true;
    }

    boolean isDenyingMarkerWrites() {
        return isDenyingMarkerWrites;
    }
}
