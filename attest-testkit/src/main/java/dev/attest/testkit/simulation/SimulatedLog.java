package dev.attest.testkit.simulation;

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
import dev.attest.log.ProducerRecords;
import dev.attest.log.PublishedOffset;
import dev.attest.log.SessionIds;
import dev.attest.log.Topics;
import dev.attest.log.TransactionId;
import dev.attest.log.TransactionWriter;
import dev.attest.log.fence.SessionFencer;
import dev.attest.log.transaction.ProducerThrottle;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** One process's view of a {@link SimulatedCluster}. Futures complete on the thread that runs the scheduler. */
@SuppressWarnings("FutureReturnValueIgnored") // Callbacks forward each outcome to the future that the caller holds.
public final class SimulatedLog implements Log {
    /** Observes the committed records of each range of offsets that a cursor of this process receives, and the leader epoch of its end. */
    @FunctionalInterface
    public interface FetchListener {
        void onFetch(
                SimulatedPartition partition,
                OffsetRange range,
                int leaderEpoch,
                List<ConsumerRecord<byte[], byte[]>> records);
    }

    static final long DELIVERY_TIMEOUT_MS = 3_000;
    static final Route GROUP_ROUTE = new Route(Route.Kind.ADMIN, "group");

    private record Append(ProducerRecord<byte[], byte[]> record, CompletableFuture<Long> result) {}

    private final SimulatedCluster cluster;
    private final @Nullable String applicationId;
    private final SimulatedConnection connection;
    private final Map<TopicPartition, List<Append>> queuedAppends = new HashMap<>();
    private final Set<Runnable> closeActions = new LinkedHashSet<>();
    private BiConsumer<ProducerRecord<byte[], byte[]>, Long> appendListener = (record, offset) -> {};
    private Consumer<ProducerRecord<byte[], byte[]>> storeListener = record -> {};
    private Supplier<List<String>> unsafeSettings;
    private FetchListener fetchListener = (partition, range, leaderEpoch, records) -> {};
    private double failFastProbability;
    private List<String> transactionalTopics = List.of();
    private final Map<TopicPartition, OffsetRange> frozenOffsets = new HashMap<>();

    SimulatedLog(SimulatedCluster cluster, @Nullable String applicationId) {
        this.applicationId = applicationId;
        this.cluster = cluster;
        this.unsafeSettings = cluster::getUnsafeSettings;
        this.connection = new SimulatedConnection(cluster.getScheduler(), cluster::getLeaderId);
    }

    /** Returns the controls for this process's network faults, pauses and end. */
    public SimulatedConnection getConnection() {
        return connection;
    }

    /** Sets the share of appends that fail at their first error, as after a reset connection or a moved leader. */
    public void setFailFastProbability(double failFastProbability) {
        this.failFastProbability = failFastProbability;
    }

    /** Sets the observer of each {@link #append} that is confirmed to this process, and of its offset. */
    public void setAppendListener(BiConsumer<ProducerRecord<byte[], byte[]>, Long> appendListener) {
        this.appendListener = appendListener;
    }

    /** Sets the observer of each {@link #append} that the broker has stored, also if this process never learns of it. */
    public void setStoreListener(Consumer<ProducerRecord<byte[], byte[]>> storeListener) {
        this.storeListener = storeListener;
    }

    /** Lets later writers begin an {@linkplain TransactionWriter#expectCommit expected} transaction on {@code topics}. */
    public void setTopics(Topics topics) {
        transactionalTopics = topics.listTransactionalTopics();
    }

    public void setFetchListener(FetchListener fetchListener) {
        this.fetchListener = fetchListener;
    }

    /** Replaces the result of {@link #findUnsafeSettings} for this process alone, as a broker with stale metadata does. */
    public void overrideUnsafeSettings(List<String> findings) {
        unsafeSettings = () -> findings;
    }

    @Override
    public CompletableFuture<Long> append(TopicPartition partition, byte @Nullable [] key, byte @Nullable [] value) {
        return enqueueAppend(partition, new ProducerRecord<>(partition.topic(), partition.partition(), key, value));
    }

    @Override
    public CompletableFuture<AppendResult> appendRecord(
            TopicPartition partition, long timestampMs, byte @Nullable [] key, byte @Nullable [] value) {
        // The heartbeat topic has LogAppendTime.
        boolean isHeartbeatTopic = partition
                .topic()
                .endsWith(Topics.createInternal("").getHeartbeat().topic());
        return enqueueAppend(
                        partition,
                        ProducerRecords.createRecord(
                                partition.topic(),
                                partition.partition(),
                                isHeartbeatTopic ? cluster.getLeaderTimeMs(partition) : timestampMs,
                                key,
                                value,
                                List.of()))
                .thenApply(offset -> new AppendResult(offset, cluster.getLeaderTimeMs(partition)));
    }

    @Override
    public CompletableFuture<Boolean> hasMorePartitions(String topic, int partitionCount) {
        return connection.call(
                new Route(Route.Kind.ADMIN, "controller"),
                DELIVERY_TIMEOUT_MS,
                () -> cluster.getPartitionCount(topic) > partitionCount);
    }

    @Override
    public CompletableFuture<Boolean> describesMorePartitions(String topic, int partitionCount) {
        return connection.call(
                new Route(Route.Kind.ADMIN, "topics"),
                DELIVERY_TIMEOUT_MS,
                () -> cluster.askStaleBroker(broker -> broker.isAlone() ? null : broker.describeTopics(List.of(topic)))
                                .map(description -> description.topics().get(topic))
                                .map(LogDescription.Topic::getPartitionCount)
                                .orElseGet(() -> cluster.getPartitionCount(topic))
                        > partitionCount);
    }

    private CompletableFuture<Long> enqueueAppend(TopicPartition partition, ProducerRecord<byte[], byte[]> record) {
        Append append = new Append(record, new CompletableFuture<>());
        List<Append> queue = queuedAppends.get(partition);
        if (queue == null) {
            sendBatch(partition, List.of(append));
        } else {
            queue.add(append);
        }
        return append.result();
    }

    @Override
    public LogReader openReader(LogReader.Purpose purpose) {
        return new SimulatedReader(cluster, connection, closeActions, () -> fetchListener);
    }

    @Override
    public CompletableFuture<TransactionWriter> openWriter(UUID producerId) {
        return createWriter(producerId, createThrottle(), 1);
    }

    @Override
    public List<CompletableFuture<TransactionWriter>> openWriters(UUID sessionId) {
        ProducerThrottle throttle = createThrottle();
        return SessionIds.listProducerIds(sessionId).stream()
                .map(producerId -> createWriter(producerId, throttle, TransactionWriter.MAX_TURN_COUNT))
                .toList();
    }

    private ProducerThrottle createThrottle() {
        return new ProducerThrottle(cluster.getScheduler()::getMonotonicMs);
    }

    private CompletableFuture<TransactionWriter> createWriter(
            UUID producerId, ProducerThrottle throttle, int turnCount) {
        cluster.registerSession(SessionIds.getSessionId(producerId), applicationId);
        var loop = new SimulatedProducerLoop(cluster.getScheduler(), connection);
        var transport = new SimulatedProducerTransport(
                cluster, cluster.getOffsetLog(applicationId), loop, cluster.getTransactionalId(producerId));
        var writer = new SimulatedWriter(cluster, transport, throttle, turnCount, transactionalTopics);
        Runnable closeAction = writer::close;
        closeActions.add(closeAction);
        loop.setStopAction(() -> closeActions.remove(closeAction));
        return Futures.translateFailure("start session " + SessionIds.getSessionId(producerId), writer::initialize);
    }

    @Override
    public CompletableFuture<Void> fence(UUID sessionId) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        SessionIds.fenceProducers(
                        sessionId,
                        producerId -> SessionFencer.fenceSession(
                                new SimulatedCoordinator(cluster, connection, cluster.getTransactionalId(producerId)),
                                DELIVERY_TIMEOUT_MS))
                .whenComplete((unused, failure) -> {
                    if (failure == null) {
                        result.complete(null);
                    } else {
                        result.completeExceptionally(new LogException(
                                "Cannot fence session " + sessionId + ": " + failure.getMessage(), failure));
                    }
                });
        return result;
    }

    @Override
    public long getSilenceMs() {
        return connection.getSilenceMs();
    }

    @Override
    public SortedMap<Integer, BrokerStatus> getBrokerStatuses() {
        return connection.getBrokerStatuses();
    }

    @Override
    public CompletableFuture<Boolean> probeBroker(int brokerId) {
        return cluster.findLedPartition(brokerId)
                .map(partition ->
                        connection.call(new Route(Route.Kind.ADMIN, partition), DELIVERY_TIMEOUT_MS, () -> true))
                .orElseGet(() -> CompletableFuture.completedFuture(false));
    }

    /** Makes {@link #getOffsets} keep reporting the present offsets of {@code partition}, as a deposed leader does. */
    public void freezeReportedOffsets(TopicPartition partition) {
        frozenOffsets.put(partition, cluster.getPartition(partition).getOffsets());
    }

    @Override
    public CompletableFuture<OffsetRange> getOffsets(TopicPartition partition) {
        OffsetRange frozen = frozenOffsets.get(partition);
        if (frozen != null) {
            return CompletableFuture.completedFuture(frozen);
        }
        return connection.call(
                new Route(Route.Kind.ADMIN, partition),
                DELIVERY_TIMEOUT_MS,
                createLeaderHandler(partition, SimulatedPartition::getOffsets));
    }

    @Override
    public CompletableFuture<OptionalLong> findOffsetForTime(TopicPartition partition, long timestampMs) {
        return connection.call(
                new Route(Route.Kind.ADMIN, partition),
                DELIVERY_TIMEOUT_MS,
                createLeaderHandler(partition, leader -> leader.findOffsetForTime(timestampMs)));
    }

    @Override
    public CompletableFuture<Long> getStableOffset(TopicPartition partition) {
        return connection.call(
                new Route(Route.Kind.ADMIN, partition),
                DELIVERY_TIMEOUT_MS,
                createLeaderHandler(partition, SimulatedPartition::getLastStableOffset));
    }

    @Override
    public CompletableFuture<OffsetRange> getReportedOffsets(TopicPartition partition) {
        return askDeposedLeader(partition, StaleBroker.Leader::offsets).orElseGet(() -> getOffsets(partition));
    }

    @Override
    public CompletableFuture<Long> getReportedStableOffset(TopicPartition partition) {
        return askDeposedLeader(partition, StaleBroker.Leader::stableOffset)
                .orElseGet(() -> getStableOffset(partition));
    }

    private <T> Optional<CompletableFuture<T>> askDeposedLeader(
            TopicPartition partition, Function<StaleBroker.Leader, T> lookup) {
        return cluster.askStaleBroker(broker -> broker.findLeader(partition))
                .map(leader -> connection.call(
                        new Route(Route.Kind.ADMIN, partition), DELIVERY_TIMEOUT_MS, () -> lookup.apply(leader)));
    }

    @Override
    public CompletableFuture<Long> getHighWatermark(TopicPartition partition) {
        return connection.call(
                new Route(Route.Kind.ADMIN, partition),
                DELIVERY_TIMEOUT_MS,
                createLeaderHandler(partition, leader -> leader.getOffsets().end()));
    }

    @Override
    public CompletableFuture<Map<Integer, Supplier<CompletableFuture<Long>>>> createClockProbes() {
        Map<Integer, Supplier<CompletableFuture<Long>>> probes = new TreeMap<>();
        IntStream.range(0, SimulatedCluster.BROKER_COUNT)
                .forEach(brokerId -> probes.put(
                        brokerId,
                        () -> connection.call(
                                new Route(Route.Kind.ADMIN, "clock"),
                                DELIVERY_TIMEOUT_MS,
                                () -> cluster.getBrokerTimeMs(brokerId))));
        return CompletableFuture.completedFuture(probes);
    }

    @Override
    public CompletableFuture<Void> deleteRecords(TopicPartition partition, long offset) {
        SimulatedConnection.Handler<Long> handler = createLeaderHandler(partition, leader -> {
            leader.deleteBefore(offset);
            return offset;
        });
        return callThen(new Route(Route.Kind.ADMIN, partition), handler, startOffset -> null);
    }

    @Override
    public CompletableFuture<LogDescription> describeTopics(List<String> topics) {
        return connection.call(
                new Route(Route.Kind.ADMIN, "topics"),
                DELIVERY_TIMEOUT_MS,
                () -> cluster.askStaleBroker(broker -> broker.describeTopics(topics))
                        .orElseGet(() -> cluster.describeTopics(topics)));
    }

    @Override
    public CompletableFuture<List<String>> findUnsafeSettings() {
        return connection.call(new Route(Route.Kind.ADMIN, "settings"), DELIVERY_TIMEOUT_MS, unsafeSettings::get);
    }

    @Override
    public void publishOffsets(Map<TopicPartition, PublishedOffset> offsets) {
        connection.call(GROUP_ROUTE, DELIVERY_TIMEOUT_MS, () -> {
            cluster.getOffsetLog(applicationId).commitOffsets(offsets);
            return true;
        });
    }

    @Override
    public CompletableFuture<Map<TopicPartition, PublishedOffset>> fetchPublishedOffsets(
            List<TopicPartition> partitions) {
        return connection.call(GROUP_ROUTE, DELIVERY_TIMEOUT_MS, () -> {
            Map<TopicPartition, PublishedOffset> offsets = new LinkedHashMap<>();
            var group = cluster.askStaleBroker(broker -> applicationId == null ? broker.findGroupOffsets() : null)
                    .orElse(cluster.getOffsetLog(applicationId).getOffsets());
            partitions.forEach(partition -> offsets.computeIfAbsent(partition, group::get));
            return offsets;
        });
    }

    @Override
    public CompletableFuture<Boolean> fetchStateFlag() {
        return callStateFlag(() -> cluster.isStateFlagSet(applicationId));
    }

    @Override
    public CompletableFuture<Boolean> isStateFlagCleared() {
        return callStateFlag(() -> cluster.isStateFlagCleared(applicationId));
    }

    @Override
    public CompletableFuture<Void> setStateFlag() {
        return writeStateFlag(true);
    }

    @Override
    public CompletableFuture<Void> clearStateFlag() {
        return writeStateFlag(false);
    }

    private CompletableFuture<Void> writeStateFlag(boolean isSet) {
        return callStateFlag(() -> {
                    cluster.setStateFlag(applicationId, isSet);
                    return true;
                })
                .thenAccept(reply -> {});
    }

    /** The request has neither latency nor faults before {@link SimulatedCluster#routeStateFlagRequests}. */
    private CompletableFuture<Boolean> callStateFlag(SimulatedConnection.Handler<Boolean> handler) {
        Route route = cluster.getStateFlagRoute();
        return route == null
                ? CompletableFuture.completedFuture(Boolean.TRUE.equals(handler.handle()))
                : connection.call(route, DELIVERY_TIMEOUT_MS, handler);
    }

    @Override
    public CompletableFuture<BatchPage> readBatches(TopicPartition partition, long offset) {
        return connection.call(
                new Route(Route.Kind.ADMIN, partition), DELIVERY_TIMEOUT_MS, createLeaderHandler(partition, leader -> {
                    leader.recordBatchRead();
                    return leader.readBatches(offset);
                }));
    }

    @Override
    public CompletableFuture<LeaderChanges> findLeaderChanges(
            TopicPartition partition, int sinceEpoch, long minOffset) {
        return connection.call(
                new Route(Route.Kind.ADMIN, partition),
                DELIVERY_TIMEOUT_MS,
                createLeaderHandler(partition, leader -> leader.findLeaderChanges(sinceEpoch)));
    }

    @Override
    public CompletableFuture<Long> countCoordinatorElections() {
        return connection.call(
                new Route(Route.Kind.ADMIN, "transactions"),
                DELIVERY_TIMEOUT_MS,
                () -> cluster.getTransactionLog().getElectionCount());
    }

    @Override
    public CompletableFuture<Optional<UUID>> findSessionId(long producerId) {
        return connection.call(
                new Route(Route.Kind.ADMIN, "transactions"),
                DELIVERY_TIMEOUT_MS,
                () -> cluster.findSessionId(producerId, applicationId));
    }

    @Override
    public CompletableFuture<Boolean> isForgottenProducer(long producerId) {
        return connection.call(
                new Route(Route.Kind.ADMIN, "transactions"),
                DELIVERY_TIMEOUT_MS,
                () -> cluster.isForgottenProducer(producerId));
    }

    @Override
    public CompletableFuture<Boolean> mayDescribeAllTransactionalIds() {
        return CompletableFuture.completedFuture(!cluster.hidesOtherTransactionalIds());
    }

    @Override
    public CompletableFuture<Optional<OpenProducer>> findOldestOpenProducer(TopicPartition partition) {
        return connection.call(
                new Route(Route.Kind.ADMIN, partition),
                DELIVERY_TIMEOUT_MS,
                createLeaderHandler(partition, SimulatedPartition::findOldestOpenProducer));
    }

    @Override
    public CompletableFuture<Set<Long>> listProducerIds(TopicPartition partition) {
        return connection.call(
                new Route(Route.Kind.ADMIN, partition),
                DELIVERY_TIMEOUT_MS,
                createLeaderHandler(partition, SimulatedPartition::listProducerIds));
    }

    @Override
    public CompletableFuture<List<UUID>> listSessionIds() {
        return connection.call(
                new Route(Route.Kind.ADMIN, "transactions"),
                DELIVERY_TIMEOUT_MS,
                () -> cluster.listSessionIds(applicationId));
    }

    /** The request has neither latency nor faults. */
    @Override
    public CompletableFuture<Set<String>> listTopics() {
        return CompletableFuture.completedFuture(cluster.listTopics());
    }

    @Override
    public CompletableFuture<Void> writeCommitMarker(TopicPartition partition, TransactionId transaction) {
        if (cluster.isDenyingMarkerWrites()) {
            return CompletableFuture.failedFuture(
                    new LogException("Writing a marker needs the ACL Alter on the cluster", null));
        }
        return connection
                .call(
                        new Route(Route.Kind.ADMIN, partition),
                        DELIVERY_TIMEOUT_MS,
                        createLeaderHandler(partition, leader -> {
                            leader.restoreCommitMarker(transaction);
                            return true;
                        }))
                .thenAccept(written -> {});
    }

    @Override
    public CompletableFuture<Void> writeAbortMarker(TopicPartition partition, TransactionId transaction) {
        SimulatedConnection.Handler<Boolean> handler = createLeaderHandler(partition, leader -> {
            if (leader.listOpenTransactions().contains(transaction)) {
                leader.abortOpenTransaction(transaction.producerId());
            }
            return true;
        });
        return callThen(new Route(Route.Kind.ADMIN, partition), handler, written -> null);
    }

    @Override
    public CompletableFuture<Boolean> hasWrittenAllMarkers(TransactionId transaction) {
        return connection.call(
                new Route(Route.Kind.ADMIN, "transactions"),
                DELIVERY_TIMEOUT_MS,
                () -> cluster.hasWrittenAllMarkers(transaction.producerId()));
    }

    @Override
    public void close() {
        List.copyOf(closeActions).forEach(Runnable::run);
        connection.kill();
    }

    /** Sends one idempotent batch. Later appends to {@code partition} wait for its outcome, which keeps their order. */
    private void sendBatch(TopicPartition partition, List<Append> batch) {
        List<Append> queue = new ArrayList<>();
        queuedAppends.put(partition, queue);
        List<Long> offsets = new ArrayList<>();
        SimulatedConnection.Handler<List<Long>> handler = createLeaderHandler(partition, leader -> {
            while (offsets.size() < batch.size()) {
                ProducerRecord<byte[], byte[]> record =
                        batch.get(offsets.size()).record();
                offsets.add(cluster.append(record));
                storeListener.accept(record);
            }
            return offsets;
        });
        long timeoutMs = cluster.getScheduler().drawChance(failFastProbability) ? 0 : DELIVERY_TIMEOUT_MS;
        connection
                .call(new Route(Route.Kind.PRODUCE, partition), timeoutMs, handler)
                .whenComplete((reply, failure) -> {
                    queuedAppends.remove(partition);
                    if (!queue.isEmpty()) {
                        sendBatch(partition, queue);
                    }
                    for (int index = 0; index < batch.size(); index++) {
                        if (failure == null) {
                            appendListener.accept(batch.get(index).record(), offsets.get(index));
                            batch.get(index).result().complete(offsets.get(index));
                        } else {
                            batch.get(index).result().completeExceptionally(failure);
                        }
                    }
                });
    }

    private <T> SimulatedConnection.Handler<T> createLeaderHandler(
            TopicPartition partition, Function<SimulatedPartition, T> action) {
        return () -> {
            SimulatedPartition leader = cluster.getPartition(partition);
            return leader.isAvailable() ? action.apply(leader) : null;
        };
    }

    /** Unlike {@code thenApply}, passes a failure on without wrapping it. */
    private <T, R> CompletableFuture<R> callThen(
            Route route, SimulatedConnection.Handler<T> handler, Function<T, @Nullable R> conversion) {
        CompletableFuture<R> result = new CompletableFuture<>();
        connection.call(route, DELIVERY_TIMEOUT_MS, handler).whenComplete((reply, failure) -> {
            if (failure == null) {
                result.complete(conversion.apply(reply));
            } else {
                result.completeExceptionally(failure);
            }
        });
        return result;
    }
}
