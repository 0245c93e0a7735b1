package dev.attest.log.kafka;

import dev.attest.log.AppendResult;
import dev.attest.log.BatchPage;
import dev.attest.log.BrokerStatus;
import dev.attest.log.Futures;
import dev.attest.log.LeaderChanges;
import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.log.LogException;
import dev.attest.log.LogReader;
import dev.attest.log.OffsetRange;
import dev.attest.log.OpenProducer;
import dev.attest.log.PackedRecords;
import dev.attest.log.PublishedOffset;
import dev.attest.log.SessionIds;
import dev.attest.log.Topics;
import dev.attest.log.Traffic;
import dev.attest.log.TransactionId;
import dev.attest.log.TransactionWriter;
import dev.attest.log.fence.SessionFencer;
import dev.attest.log.fence.TransactionCompletion;
import dev.attest.log.fence.TransactionCoordinator;
import dev.attest.log.kafka.fetch.BatchLookup;
import dev.attest.log.kafka.fetch.LeaderChecks;
import dev.attest.log.kafka.marker.CommitMarkerSearch;
import dev.attest.log.kafka.marker.MarkerGuard;
import dev.attest.log.kafka.marker.MarkerWriter;
import dev.attest.log.kafka.protocol.BrokerCheck;
import dev.attest.log.kafka.protocol.BrokerConnections;
import dev.attest.log.kafka.protocol.CoordinatorClocks;
import dev.attest.log.kafka.protocol.CoordinatorPool;
import dev.attest.log.kafka.protocol.DiscardingEncoder;
import dev.attest.log.kafka.protocol.KafkaProducerTransport;
import dev.attest.log.kafka.protocol.LeaderConfirmation;
import dev.attest.log.kafka.protocol.OffsetLookup;
import dev.attest.log.kafka.protocol.RequestLoop;
import dev.attest.log.kafka.protocol.TimestampLookup;
import dev.attest.log.transaction.ProducerThrottle;
import dev.attest.log.transaction.ProducerWriter;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.jspecify.annotations.Nullable;

/** The {@link Log} of one application on a Kafka cluster. */
public final class KafkaLog implements Log {
    /** For requests that wait for replicas, so that they do not delay the lookups. */
    private static final int BACKGROUND_CONNECTION = 2;

    private static final int CONTROLLER_CONNECTION = 3;
    private static final int QUOTA_CONNECTION = 4;
    private static final int PARTITION_COUNT_CONNECTION = 5;
    private static final long CREATION_TIMEOUT_MS = 2_000;
    private static final long CLOSE_TIMEOUT_MS = 500;

    /** Describing this many partitions costs less than one request for each topic. */
    private static final int SMALL_PARTITION_COUNT = 256;

    private final KafkaConfig config;
    private final Topics topics;
    private final ClientSettings settings;
    private final RequestLoop requests;
    private final CoordinatorPool coordinators;
    private final CoordinatorClocks clocks;
    private final FenceWarmUp fenceWarmUp;
    private final ClusterInspector inspector;
    private final LeaderConfirmation leaders;
    private final LeaderChecks leaderChecks;
    private final BrokerSurvey brokerSurvey;
    private final PartitionCountCheck partitionCounts;
    private final OffsetPublisher offsetPublisher;
    private final ReceiptPublisher receiptPublisher;
    private final PublishedOffsetLookup publishedOffsets;
    private final StateFlag stateFlag;
    private final ProducerQuota quota = new ProducerQuota();
    private final Map<String, Appender> appenders = new HashMap<>();
    private @Nullable RequestLoop appendLoop;

    private final Map<String, Integer> maxMessageBytes = new ConcurrentHashMap<>();
    private final Map<String, CompletableFuture<Integer>> minInSyncCounts = new ConcurrentHashMap<>();
    private final Map<Long, CompletableFuture<List<String>>> pendingIdLookups = new ConcurrentHashMap<>();
    private final Set<Client> children = ConcurrentHashMap.newKeySet();
    private boolean isClosed;

    /** Set once a check finds a broker that can skip markers. */
    private volatile @Nullable MarkerGuard markerGuard;

    private KafkaLog(KafkaConfig config, Topics topics, boolean isTool) {
        this.config = config;
        this.topics = topics;
        settings = new ClientSettings(config);
        try {
            AbstractConfig requestConfig = settings.createRequestConfig();
            Supplier<BrokerConnections> factory = () -> new BrokerConnections(requestConfig);
            // The first instance validates the settings on the caller's thread.
            Iterator<BrokerConnections> first = List.of(factory.get()).iterator();
            requests = new RequestLoop(
                    () -> first.hasNext() ? first.next() : factory.get(),
                    requestConfig.getInt("default.api.timeout.ms"));
        } catch (KafkaException e) {
            throw config.createException("Cannot create a Kafka client: " + Futures.describeError(e), e);
        }
        settings.createThread("request", requests).start();
        coordinators = new CoordinatorPool(requests, settings.getTransactionTimeoutMs());
        clocks = new CoordinatorClocks(
                requests, BACKGROUND_CONNECTION, () -> topics.getTransactionalId(UUID.randomUUID()) + "-clock-");
        fenceWarmUp = new FenceWarmUp(coordinators, requests);
        inspector = new ClusterInspector(requests);
        leaders = new LeaderConfirmation(
                requests, topic -> minInSyncCounts.computeIfAbsent(topic, inspector::fetchMinInSyncCount));
        // A tool reads up to a cursor's end offset. A worker reads up to a barrier or a confirmed offset.
        leaderChecks = new LeaderChecks(leaders::confirmLeader, /* precedesFirstFetch= */ isTool);
        brokerSurvey = new BrokerSurvey(requests, PARTITION_COUNT_CONNECTION);
        partitionCounts = new PartitionCountCheck(brokerSurvey, CONTROLLER_CONNECTION);
        publishedOffsets = new PublishedOffsetLookup(requests, topics.applicationId());
        receiptPublisher = new ReceiptPublisher(requests, publishedOffsets, topics.applicationId());
        stateFlag = new StateFlag(
                requests,
                requests.getDefaultPolicy().withConnection(BACKGROUND_CONNECTION),
                topics.getStateFlagId(),
                settings.getTransactionTimeoutMs());
        offsetPublisher = new OffsetPublisher(
                requests, requests.getDefaultPolicy().withConnection(BACKGROUND_CONNECTION), topics.applicationId());
    }

    /**
     * Checks the cluster and the topics, and creates the missing internal topics. Blocks.
     *
     * @throws RuntimeException from {@link KafkaConfig#createException} if the cluster is unreachable or unsafe, or
     *     an input or output topic is missing
     */
    public static KafkaLog open(KafkaConfig config, Topics topics) {
        KafkaLog log = new KafkaLog(config, topics, /* isTool= */ false);
        try {
            // Its connections are created on its own thread during the checks.
            RequestLoop appendLoop = log.getAppendLoop();
            log.acceptCluster(new Provisioner(log.inspector, log::createTopic, config, topics).prepareCluster());
            Stream.of(topics.getControl().topic(), topics.getHeartbeat().topic(), topics.getChangelog())
                    .forEach(appendLoop::addTopic);
            return log;
        } catch (RuntimeException e) {
            log.close();
            throw e;
        }
    }

    /** Returns a log on which a tool may fence and commit. It creates nothing and refuses nothing. Blocks. */
    public static KafkaLog connectForWriting(KafkaConfig config, Topics topics) {
        KafkaLog log = new KafkaLog(config, topics, /* isTool= */ true);
        log.acceptCluster(log.inspector.describeCluster(topics.listAll()).join());
        return log;
    }

    /** Returns a log for tools, without checking or creating anything. */
    public static KafkaLog connect(KafkaConfig config, String applicationId) {
        return new KafkaLog(config, Topics.createInternal(applicationId), /* isTool= */ true);
    }

    RequestLoop getRequestLoop() {
        return requests;
    }

    @Override
    public CompletableFuture<Long> append(TopicPartition partition, byte @Nullable [] key, byte @Nullable [] value) {
        return Futures.translateFailure(
                "append to " + partition,
                () -> getAppender(partition.topic()).append(partition.partition(), key, value));
    }

    @Override
    public CompletableFuture<Long> appendUnordered(TopicPartition partition, byte[] key, byte @Nullable [] value) {
        return Futures.translateFailure(
                "append to " + partition,
                () -> getAppender(partition.topic()).appendUnordered(partition.partition(), key, value));
    }

    @Override
    public CompletableFuture<AppendResult> appendRecord(
            TopicPartition partition, long timestampMs, byte @Nullable [] key, byte @Nullable [] value) {
        return Futures.translateFailure(
                "append to " + partition,
                () -> getAppender(partition.topic()).append(partition.partition(), timestampMs, key, value));
    }

    @Override
    public boolean isAppendThrottled() {
        return quota.isExceeded();
    }

    @Override
    public CompletableFuture<Boolean> probeProducerQuota(TopicPartition partition) {
        return quota.probeLeader(requests, QUOTA_CONNECTION, partition).exceptionally(failure -> false);
    }

    @Override
    public CompletableFuture<Boolean> hasMorePartitions(String topic, int partitionCount) {
        return Futures.translateFailure(
                "count the partitions of topic " + topic,
                () -> partitionCounts.hasMorePartitions(topic, partitionCount));
    }

    @Override
    public CompletableFuture<Boolean> describesMorePartitions(String topic, int partitionCount) {
        return Futures.translateFailure(
                "describe the last partition of topic " + topic,
                () -> inspector.describesMorePartitions(topic, partitionCount));
    }

    @Override
    public LogReader openReader(LogReader.Purpose purpose) {
        return addChild(() -> new KafkaLogReader(purpose, settings, leaderChecks, children::remove));
    }

    @Override
    public CompletableFuture<TransactionWriter> openWriter(UUID producerId) {
        return createWriter(producerId, new ProducerThrottle(BrokerConnections::getNowMs), 1);
    }

    @Override
    public List<CompletableFuture<TransactionWriter>> openWriters(UUID sessionId) {
        List<UUID> producerIds = SessionIds.listProducerIds(sessionId);
        ProducerThrottle throttle = new ProducerThrottle(BrokerConnections::getNowMs);
        int turnCount = Math.min(producerIds.size(), TransactionWriter.MAX_TURN_COUNT);
        return producerIds.stream()
                .map(id -> createWriter(id, throttle, turnCount))
                .toList();
    }

    private CompletableFuture<TransactionWriter> createWriter(
            UUID producerId, ProducerThrottle throttle, int turnCount) {
        return Futures.translateFailure(
                "start session " + SessionIds.getSessionId(producerId),
                () -> addChild(() -> new WriterThread(
                                settings,
                                topics.getTransactionalId(producerId),
                                new KafkaProducerTransport.Context(
                                        requests,
                                        this::readBatches,
                                        (partition, offset) -> BatchLookup.readBatches(
                                                requests, new BatchLookup.Query(partition, offset)),
                                        receiptPublisher,
                                        topic -> settings.computeMaxRecordBytes(
                                                maxMessageBytes.getOrDefault(topic, Integer.MAX_VALUE)),
                                        () -> markerGuard != null),
                                throttle,
                                transport -> new ProducerWriter(
                                        transport, throttle, turnCount, topics.listTransactionalTopics()),
                                children::remove))
                        .start());
    }

    @Override
    public Consumer<PackedRecords> createDiscardingEncoder() {
        return new DiscardingEncoder(
                String.valueOf(settings.createWriterSettings("").get("compression.type")));
    }

    @Override
    public CompletableFuture<Void> fence(UUID sessionId) {
        return Futures.translateFailure(
                "fence session " + sessionId, () -> SessionIds.fenceProducers(sessionId, this::fenceProducer));
    }

    private CompletableFuture<Void> fenceProducer(UUID producerId) {
        return coordinators.runOperation(
                topics.getTransactionalId(producerId),
                coordinator -> SessionFencer.fenceSession(
                        coordinator,
                        session -> coordinator.hasBegunAfterElection(session)
                                ? CompletableFuture.completedFuture(false)
                                : CommitMarkerSearch.findMarker(requests, session),
                        requests.getDefaultPolicy().timeoutMs()));
    }

    @Override
    public void prepareTakeover(TopicPartition changelog, UUID sessionId) {
        Stream.of(topics.getControl(), changelog)
                .distinct()
                .forEach(partition -> getAppender(partition.topic()).openConnection(partition.partition()));
        // The audit's reads have a connection of their own, which a broker closes when it is idle.
        var unused = getOffsets(changelog).thenCompose(range -> readBatches(changelog, range.end(), /* maxBytes= */ 1));
        fenceWarmUp.describeSession(
                SessionIds.listProducerIds(sessionId).stream()
                        .map(topics::getTransactionalId)
                        .toList(),
                changelog);
    }

    @Override
    public long getSilenceMs() {
        return settings.getSilenceTimer().getSilenceMs(BrokerConnections.getNowMs());
    }

    @Override
    public boolean hasSilentBroker() {
        return settings.getSilenceTimer().hasSilentBroker(BrokerConnections.getNowMs());
    }

    @Override
    public SortedMap<Integer, BrokerStatus> getBrokerStatuses() {
        return settings.getLatencies().getStatuses(BrokerConnections.getNowMs());
    }

    @Override
    public CompletableFuture<Boolean> probeBroker(int brokerId) {
        return Futures.translateFailure(
                "probe broker " + brokerId, () -> new BrokerCheck(brokerId).probeBroker(requests));
    }

    @Override
    public CompletableFuture<OffsetRange> getOffsets(TopicPartition partition) {
        return Futures.translateFailure(
                "list the offsets of " + partition,
                () -> leaders.confirmAnswer(partition, () -> requestOffsets(partition)));
    }

    @Override
    public CompletableFuture<OffsetRange> getReportedOffsets(TopicPartition partition) {
        return Futures.translateFailure("list the offsets of " + partition, () -> requestOffsets(partition));
    }

    private CompletableFuture<OffsetRange> requestOffsets(TopicPartition partition) {
        // The two lookups are not atomic, so the start can pass an end that was read earlier.
        return OffsetLookup.LOG_START
                .getOffset(requests, partition)
                .thenCombine(
                        OffsetLookup.HIGH_WATERMARK.getOffset(requests, partition),
                        (start, end) -> new OffsetRange(start, Math.max(start, end)));
    }

    @Override
    public CompletableFuture<OptionalLong> findOffsetForTime(TopicPartition partition, long timestampMs) {
        return Futures.translateFailure(
                "find the offset of " + partition + " for the timestamp " + timestampMs,
                () -> leaders.confirmAnswer(
                        partition, () -> TimestampLookup.findOffset(requests, partition, timestampMs)));
    }

    @Override
    public CompletableFuture<Long> getStableOffset(TopicPartition partition) {
        return Futures.translateFailure(
                "find the last stable offset of " + partition,
                () -> getConfirmedOffset(OffsetLookup.LAST_STABLE, partition));
    }

    @Override
    public CompletableFuture<Long> getReportedStableOffset(TopicPartition partition) {
        return Futures.translateFailure(
                "find the last stable offset of " + partition,
                () -> OffsetLookup.LAST_STABLE.getOffset(requests, partition));
    }

    @Override
    public CompletableFuture<Long> getHighWatermark(TopicPartition partition) {
        return Futures.translateFailure(
                "find the high watermark of " + partition,
                () -> getConfirmedOffset(OffsetLookup.HIGH_WATERMARK, partition));
    }

    private CompletableFuture<Long> getConfirmedOffset(OffsetLookup lookup, TopicPartition partition) {
        return leaders.confirmAnswer(partition, () -> lookup.getOffset(requests, partition));
    }

    @Override
    public CompletableFuture<Map<Integer, Supplier<CompletableFuture<Long>>>> createClockProbes() {
        return Futures.translateFailure("find the transaction coordinators", clocks::createProbes);
    }

    @Override
    public CompletableFuture<Void> deleteRecords(TopicPartition partition, long offset) {
        return Futures.translateFailure(
                "delete the records of " + partition + " before offset " + offset,
                () -> RecordDeletion.deleteRecords(
                        requests,
                        requests.getDefaultPolicy().withConnection(BACKGROUND_CONNECTION),
                        partition,
                        offset));
    }

    @Override
    public CompletableFuture<?> createHeartbeatTopic() {
        return Futures.translateFailure(
                "create topic " + topics.getHeartbeat().topic(),
                () -> inspector
                        .describeCluster(topics.listAll())
                        .thenCompose(cluster -> createTopic(InternalTopics.createForCluster(config, topics, cluster)
                                .defineHeartbeatTopic())));
    }

    private CompletableFuture<?> createTopic(NewTopic topic) {
        return TopicCreation.createTopic(
                requests,
                new RequestLoop.Policy(BACKGROUND_CONNECTION, CREATION_TIMEOUT_MS, /* isRepeatable= */ true),
                topic);
    }

    @Override
    public CompletableFuture<Set<String>> listTopics() {
        return Futures.translateFailure("list the topics", inspector::listTopics);
    }

    @Override
    public CompletableFuture<LogDescription> describeTopics(List<String> names) {
        return Futures.translateFailure(
                "describe topics " + names,
                () -> inspector
                        .getClusterId()
                        .thenCombine(
                                inspector.describeTopics(names, ClusterInspector.ABSENCE_RETRY_COUNT),
                                this::createDescription));
    }

    @Override
    public CompletableFuture<LogDescription> refreshDescription(LogDescription previous) {
        List<String> names = List.copyOf(previous.topics().keySet());
        if (previous.topics().values().stream()
                        .mapToInt(LogDescription.Topic::getPartitionCount)
                        .sum()
                <= SMALL_PARTITION_COUNT) {
            return describeTopics(names);
        }
        return inspector
                .getClusterId()
                .thenCombine(
                        inspector.describeLastPartitions(previous),
                        (clusterId, lastPartitions) ->
                                refreshSettings(previous, createDescription(clusterId, lastPartitions)))
                .exceptionally(failure -> Optional.empty())
                .thenCompose(refreshed ->
                        refreshed.map(CompletableFuture::completedFuture).orElseGet(() -> describeTopics(names)));
    }

    @Override
    public @Nullable Throwable getFatalError() {
        return settings.getSupervisor().getFatalError();
    }

    @Override
    public Map<String, Traffic> getTraffic() {
        return settings.getTraffic();
    }

    @Override
    public CompletableFuture<List<String>> findUnsafeSettings() {
        return Futures.translateFailure(
                "check the Kafka cluster",
                () -> inspector.describeCluster(topics.listAll()).thenApply(cluster -> {
                    acceptCluster(cluster);
                    return new SafetyRules(cluster, topics).findViolations();
                }));
    }

    @Override
    public void publishOffsets(Map<TopicPartition, PublishedOffset> offsets) {
        offsetPublisher.publishOffsets(offsets);
    }

    @Override
    public CompletableFuture<Map<TopicPartition, PublishedOffset>> fetchPublishedOffsets(
            List<TopicPartition> partitions) {
        return Futures.translateFailure(
                "read the offsets of consumer group " + topics.applicationId(),
                () -> publishedOffsets.fetchOffsets(partitions));
    }

    @Override
    public CompletableFuture<Boolean> fetchStateFlag() {
        return Futures.translateFailure("describe transactional ID " + topics.getStateFlagId(), stateFlag::fetchValue);
    }

    @Override
    public CompletableFuture<Boolean> isStateFlagCleared() {
        return Futures.translateFailure("describe transactional ID " + topics.getStateFlagId(), stateFlag::isCleared);
    }

    @Override
    public CompletableFuture<Void> setStateFlag() {
        return Futures.translateFailure("initialize transactional ID " + topics.getStateFlagId(), stateFlag::setValue);
    }

    @Override
    public CompletableFuture<Void> clearStateFlag() {
        return Futures.translateFailure(
                "initialize transactional ID " + topics.getStateFlagId(), stateFlag::clearValue);
    }

    @Override
    public CompletableFuture<BatchPage> readBatches(TopicPartition partition, long offset) {
        return readBatches(partition, offset, Integer.MAX_VALUE);
    }

    @Override
    public CompletableFuture<BatchPage> readBatches(TopicPartition partition, long offset, int maxBytes) {
        return Futures.translateFailure(
                "read " + partition + " at offset " + offset,
                () -> Futures.ignoreError(
                                BatchLookup.readBatches(requests, new BatchLookup.Query(partition, offset, maxBytes)),
                                OffsetOutOfRangeException.class)
                        .thenCompose(page -> page.map(CompletableFuture::completedFuture)
                                .orElseGet(() -> getOffsets(partition)
                                        .thenApply(range -> new BatchPage(
                                                List.of(), Math.max(offset, range.start()), range.end())))));
    }

    @Override
    public CompletableFuture<LeaderChanges> findLeaderChanges(
            TopicPartition partition, int sinceEpoch, long minOffset) {
        return Futures.translateFailure(
                "find the leader epochs of " + partition,
                () -> leaders.confirmAnswer(
                        partition,
                        () -> LeaderEpochLookup.findLeaderChanges(requests, partition, sinceEpoch, minOffset)));
    }

    @Override
    public CompletableFuture<Long> countCoordinatorElections() {
        return Futures.translateFailure(
                "find the leader epochs of " + ClusterState.TRANSACTION_LOG,
                () -> brokerSurvey.sumLeaderEpochs(ClusterState.TRANSACTION_LOG));
    }

    @Override
    public CompletableFuture<Optional<UUID>> findSessionId(long producerId) {
        return findSessionTransactionalId(producerId).thenApply(id -> id.flatMap(topics::findSessionId));
    }

    @Override
    public CompletableFuture<Boolean> isForgottenProducer(long producerId) {
        return listTransactionalIds(producerId)
                .thenCompose(ids ->
                        ids.isEmpty() ? mayDescribeAllTransactionalIds() : CompletableFuture.completedFuture(false));
    }

    @Override
    public CompletableFuture<Boolean> mayDescribeAllTransactionalIds() {
        return Futures.translateFailure(
                "check the access to other transactional IDs", () -> TransactionalIdLookup.mayDescribeAllIds(requests));
    }

    @Override
    public CompletableFuture<Optional<OpenProducer>> findOldestOpenProducer(TopicPartition partition) {
        return Futures.translateFailure(
                "list the open transactions of " + partition,
                () -> leaders.confirmAnswer(partition, () -> MarkerWriter.findOldestOpenProducer(requests, partition)));
    }

    @Override
    public CompletableFuture<Set<Long>> listProducerIds(TopicPartition partition) {
        return Futures.translateFailure(
                "list the producers of " + partition,
                () -> leaders.confirmAnswer(partition, () -> MarkerWriter.listProducerIds(requests, partition)));
    }

    @Override
    public CompletableFuture<List<UUID>> listSessionIds() {
        return Futures.translateFailure(
                "list the transactional IDs",
                () -> TransactionalIdLookup.listAllIds(requests)
                        .thenApply(states -> states.stream()
                                .flatMap(state -> topics.findSessionId(state.transactionalId()).stream())
                                .distinct()
                                .toList()));
    }

    @Override
    public CompletableFuture<Void> writeCommitMarker(TopicPartition partition, TransactionId transaction) {
        return Futures.translateFailure(
                "write a commit marker to " + partition,
                () -> MarkerWriter.endTransaction(requests, partition, transaction, /* isCommit= */ true));
    }

    @Override
    public CompletableFuture<Void> writeAbortMarker(TopicPartition partition, TransactionId transaction) {
        return Futures.translateFailure(
                "write an abort marker to " + partition,
                () -> MarkerWriter.endTransaction(requests, partition, transaction, /* isCommit= */ false));
    }

    @Override
    public CompletableFuture<Boolean> hasWrittenAllMarkers(TransactionId transaction) {
        long producerId = transaction.producerId();
        Predicate<TransactionCoordinator.Description> mayBeRepaired =
                session -> markerGuard != null && MarkerGuard.canRepair(transaction, session);
        return findSessionTransactionalId(producerId)
                .thenCompose(id -> id.isEmpty()
                        ? CompletableFuture.completedFuture(false)
                        : Futures.translateFailure(
                                "confirm the state of transactional ID " + id.get(),
                                () -> coordinators.runOperation(
                                        id.get(),
                                        coordinator -> TransactionCompletion.confirmCompletion(
                                                coordinator, producerId, mayBeRepaired))));
    }

    private CompletableFuture<Optional<String>> findSessionTransactionalId(long producerId) {
        return listTransactionalIds(producerId)
                .thenApply(ids -> ids.stream()
                        .filter(id -> topics.findSessionId(id).isPresent())
                        .findFirst());
    }

    /** The tasks of a failed session ask for the same producer IDs, so they share a pending lookup. */
    private CompletableFuture<List<String>> listTransactionalIds(long producerId) {
        CompletableFuture<List<String>> lookup = pendingIdLookups.computeIfAbsent(
                producerId,
                id -> Futures.translateFailure(
                        "find the transactional ID of producer ID " + id,
                        () -> TransactionalIdLookup.listTransactionalIds(requests, id)
                                .thenApply(states -> states.stream()
                                        .map(state -> state.transactionalId())
                                        .toList())));
        return lookup.whenComplete((ids, failure) -> pendingIdLookups.remove(producerId, lookup));
    }

    @Override
    public void close() {
        synchronized (this) {
            isClosed = true;
        }
        children.forEach(Client::close);
        try {
            offsetPublisher.waitUntilIdle(CLOSE_TIMEOUT_MS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        requests.close();
    }

    private synchronized void acceptCluster(ClusterState cluster) {
        cluster.topics().values().forEach(this::recordMaxMessageBytes);
        cluster.topics()
                .forEach((name, topic) -> minInSyncCounts.put(
                        name, CompletableFuture.completedFuture((int) topic.getNumber("min.insync.replicas"))));
        if (cluster.canSkipMarkers() && markerGuard == null && !isClosed) {
            List<TopicPartition> partitions = cluster.selectTopics(topics.listTransactionalTopics()).stream()
                    .flatMap(topic -> IntStream.range(0, topic.getPartitionCount())
                            .mapToObj(index -> new TopicPartition(topic.getName(), index)))
                    .toList();

            MarkerGuard guard = new MarkerGuard(
                    requests,
                    coordinators,
                    partitions,
                    id -> topics.findSessionId(id).isPresent(),
                    task -> settings.createThread("marker", task::run));
            children.add(guard::close);
            markerGuard = guard;
        }
    }

    private int recordMaxMessageBytes(TopicState topic) {
        // A broker also refuses a batch that exceeds one segment.
        int limitBytes = (int) Math.min(
                topic.getNumber("max.message.bytes"),
                Long.parseLong(topic.settings().getOrDefault("segment.bytes", String.valueOf(Integer.MAX_VALUE))));
        maxMessageBytes.put(topic.getName(), limitBytes);
        return limitBytes;
    }

    private synchronized Appender getAppender(String topic) {
        int connectionIndex = 2 * appenders.size() + 1;
        return appenders.computeIfAbsent(topic, unused -> new Appender(getAppendLoop(), topic, connectionIndex, quota));
    }

    /** Appends have their own loop because they use the producer's settings. */
    private synchronized RequestLoop getAppendLoop() {
        if (appendLoop == null) {
            RequestLoop loop =
                    new RequestLoop(() -> new BrokerConnections(settings.createAppenderConfig()), Appender.TIMEOUT_MS);
            Client unused = addChild(() -> loop::close);
            settings.createThread("append", loop).start();
            appendLoop = loop;
        }
        return appendLoop;
    }

    private synchronized <T extends Client> T addChild(Supplier<T> factory) {
        if (isClosed) {
            throw new LogException("The log is closed", null);
        }
        T child = factory.get();
        children.add(child);
        return child;
    }

    /** Returns empty unless each topic of {@code previous} still has its ID, and ends with the same partition. */
    private static Optional<LogDescription> refreshSettings(LogDescription previous, LogDescription lastPartitions) {
        NavigableMap<String, LogDescription.Topic> refreshed = new TreeMap<>();
        previous.topics().forEach((name, topic) -> {
            LogDescription.Topic last = lastPartitions.topics().get(name);
            if (last != null && last.id().equals(topic.id()) && last.getPartitionCount() == 1) {
                refreshed.put(name, last.withPartitionsOf(topic));
            }
        });
        return refreshed.size() == previous.topics().size()
                ? Optional.of(new LogDescription(lastPartitions.clusterId(), refreshed))
                : Optional.empty();
    }

    private LogDescription createDescription(String clusterId, NavigableMap<String, TopicState> states) {
        NavigableMap<String, LogDescription.Topic> described = new TreeMap<>();
        states.forEach((name, state) -> {
            Uuid id = state.description().topicId();
            described.put(
                    name,
                    new LogDescription.Topic(
                            new UUID(id.getMostSignificantBits(), id.getLeastSignificantBits()),
                            state.description().partitions().stream()
                                    .map(partition -> partition.leader() == null
                                            ? -1
                                            : partition.leader().id())
                                    .toList(),
                            state.description().partitions().stream()
                                    .map(partition -> partition.replicas().stream()
                                            .map(Node::id)
                                            .toList())
                                    .toList(),
                            settings.computeMaxRecordBytes(recordMaxMessageBytes(state)),
                            state.getSetting("cleanup.policy").contains("compact"),
                            state.usesAppendTime() ? Long.MAX_VALUE : state.getNumber("message.timestamp.after.max.ms"),
                            state.getSetting("cleanup.policy").contains("compact")
                                    ? state.getNumber("delete.retention.ms")
                                    : Long.MAX_VALUE));
        });
        return new LogDescription(clusterId, described);
    }
}
