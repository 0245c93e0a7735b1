package dev.attest.log.kafka.fetch;

import dev.attest.log.Cursor;
import dev.attest.log.PositionLostException;
import dev.attest.log.kafka.fetch.BrokerFetcher.Pacing;
import dev.attest.log.kafka.fetch.FetchQueues.Demand;
import dev.attest.log.kafka.fetch.FetchQueues.QueueCursor;
import dev.attest.log.kafka.protocol.BrokerConnections;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.MetadataSnapshot;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.AbstractConfig;
import org.jspecify.annotations.Nullable;

/** Routes the demands of {@link FetchQueues} to brokers. One thread calls it, unless a method says otherwise. */
public final class Fetcher implements AutoCloseable {
    private static final long EVICTION_CHECK_INTERVAL_MS = 50;

    /** How often a cursor that waits for a confirmed leader is routed again, unless that check ends. */
    private static final long BLOCKED_CURSOR_INTERVAL_MS = 50;

    /** A former leader would report a position of a later epoch as lost. After this time the log really is older. */
    private static final long STALE_METADATA_TIMEOUT_MS = 10_000;

    /** Routing visits every cursor, so with thousands of them it is spaced, and serves several events at once. */
    private static final int ROUTED_CURSORS_PER_MS = 256;

    /** A former leader that has missed the election answers like the leader of a partition without new records. */
    private static final long IDLE_METADATA_AGE_MS = 5_000;

    /** A refresh describes whole topics. The probes of the broker list find a fenced broker without it. */
    private static final long IDLE_METADATA_AGE_MS_PER_PARTITION = 10;

    private record Deferral(long endNanos, CompletableFuture<@Nullable Void> completion) {}

    private final FetchQueues queues;
    private final FetchSettings settings;
    private final BrokerConnections connections;
    private final ResponseHandler handler;
    private final LeaderChecks leaderChecks;
    private final Map<Integer, BrokerFetcher> brokers = new HashMap<>();
    /** The handling of received responses, outside the network client, which would swallow exceptions. */
    private final Queue<Runnable> completions = new ArrayDeque<>();

    private volatile Deferral deferral = new Deferral(System.nanoTime(), CompletableFuture.completedFuture(null));

    /** The last deferral whose requests were sent. */
    private Deferral endedDeferral = deferral;

    private volatile int minIntervalMs;
    private boolean isClosed;
    private long nextRoutingNanos = System.nanoTime();

    /** {@code config} has the settings of a consumer. */
    public Fetcher(AbstractConfig config, FetchQueues queues, LeaderChecks leaderChecks) {
        this.queues = queues;
        this.leaderChecks = leaderChecks;
        settings = FetchSettings.readSettings(config);
        connections = new BrokerConnections(config);
        handler = new ResponseHandler(connections);
    }

    /** Sends the requests that are due, waits for network I/O or {@link #wakeUp}, and handles the responses. */
    public void runStep() throws InterruptedException {
        long nowMs = BrokerConnections.getNowMs();
        try {
            long deadlineMs = sendDueRequests(nowMs);
            queues.deliverWakeups();
            connections.poll(Math.max(0, deadlineMs - nowMs));
        } catch (KafkaException e) {
            queues.deliverWakeups();
            failCursors(e);
        }
        for (Runnable completion = completions.poll(); completion != null; completion = completions.poll()) {
            completion.run();
        }
        // The wakeups of a deferred fetch follow its completion, in the next step.
        if (endedDeferral.completion().isDone()) {
            queues.deliverWakeups();
        }
    }

    /** Implements {@link dev.attest.log.LogReader#deferFetches}. Thread-safe. */
    public synchronized CompletableFuture<?> deferFetches(long delayMs) {
        deferral.completion().complete(null);
        if (isClosed) {
            return deferral.completion();
        }
        deferral = new Deferral(System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(delayMs), new CompletableFuture<>());
        wakeUp();
        return deferral.completion();
    }

    /** Implements {@link dev.attest.log.LogReader#setMinFetchIntervalMs}. Thread-safe. */
    public void setMinIntervalMs(int intervalMs) {
        minIntervalMs = intervalMs;
    }

    public int getMaxPartitionBytes() {
        return settings.maxPartitionBytes();
    }

    /** Thread-safe. */
    public void wakeUp() {
        connections.wakeUp();
    }

    @Override
    public void close() {
        synchronized (this) {
            isClosed = true;
        }
        deferral.completion().complete(null);
        queues.listCursors().forEach(cursor -> cursor.state.isInFlight = false);
        connections.close();
    }

    /** Returns the latest time of the next call. */
    @SuppressWarnings("ReferenceEquality") // Each hint is a new instance.
    private long sendDueRequests(long nowMs) {
        Deferral current = deferral;
        long pauseMs = TimeUnit.NANOSECONDS.toMillis(nextRoutingNanos - System.nanoTime());
        if (pauseMs > 0 && current.completion().isDone()) {
            return nowMs + pauseMs;
        }
        long remainingMs = TimeUnit.NANOSECONDS.toMillis(current.endNanos() - System.nanoTime());
        if (remainingMs > 0) {
            return Math.min(nowMs + remainingMs, sendRequests(Pacing.DEFERRED, nowMs));
        }
        long deadlineMs = sendRequests(current == endedDeferral ? Pacing.PERIODIC : Pacing.IMMEDIATE, nowMs);
        endedDeferral = current;
        if (!current.completion().isDone()
                && !DeferredFetch.isAnyAwaited(
                        brokers.values().stream()
                                .map(BrokerFetcher::getDeferredFetch)
                                .toList(),
                        nowMs)) {
            current.completion().complete(null);
        }
        return deadlineMs;
    }

    private long computeIdleMetadataAgeMs() {
        Cluster cluster = connections.getMetadata().fetch();
        long partitionCount = 0;
        for (String topic : cluster.topics()) {
            partitionCount += cluster.partitionsForTopic(topic).size();
        }
        return Math.max(IDLE_METADATA_AGE_MS, IDLE_METADATA_AGE_MS_PER_PARTITION * partitionCount);
    }

    private long sendRequests(Pacing pacing, long nowMs) {
        Map<Node, List<Demand>> demandsByBroker = new HashMap<>();
        List<Demand> demands = queues.listDemands();
        nextRoutingNanos =
                System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(queues.getCursorCount() / ROUTED_CURSORS_PER_MS);
        long deadlineMs = queues.isCongested() ? nowMs + EVICTION_CHECK_INTERVAL_MS : Long.MAX_VALUE;
        long idleAgeMs = computeIdleMetadataAgeMs();
        long idleLimitMs = nowMs - idleAgeMs;
        boolean isMetadataOld = connections.getMetadata().lastSuccessfulUpdate() < idleLimitMs;
        for (Demand demand : demands) {
            PartitionState state = demand.cursor().state;
            if (isMetadataOld
                    && (state.lastBatchMs < idleLimitMs || state.readReplicaId != PartitionState.NO_REPLICA)) {
                isMetadataOld = false;
                connections.refreshMetadata();
            }
            if (state.isInFlight) {
                continue;
            }
            long dueMs = computeDueMs(demand);
            if (nowMs < dueMs) {
                deadlineMs = Math.min(deadlineMs, dueMs);
                continue;
            }
            Node broker = selectBroker(demand, nowMs);
            if (broker == null) {
                state.recordAttempt(Cursor.Stall.NO_BROKER, nowMs);
                state.recordError(connections.describeDelay(null));
                connections.refreshMetadata();
            } else if (!leaderChecks.advanceCheck(demand.cursor(), connections, idleAgeMs, nowMs)) {
                state.recordAttempt(broker.id(), nowMs);
                deadlineMs = Math.min(deadlineMs, nowMs + BLOCKED_CURSOR_INTERVAL_MS);
            } else {
                demandsByBroker
                        .computeIfAbsent(broker, unused -> new ArrayList<>())
                        .add(demand);
            }
        }
        for (Map.Entry<Node, List<Demand>> entry : demandsByBroker.entrySet()) {
            BrokerFetcher broker = brokers.computeIfAbsent(
                    entry.getKey().id(), id -> new BrokerFetcher(id, settings, connections, handler, completions::add));
            broker.setMinIntervalMs(minIntervalMs);
            // All responses together stay near half of the memory limit.
            int maxBytes = (int) Math.min(settings.maxBytes(), queues.getTotalLimitBytes() / (2L * brokers.size()));
            int shareBytes = (int) Math.min(settings.maxPartitionBytes(), queues.getShareBytes());
            deadlineMs = Math.min(
                    deadlineMs,
                    broker.sendRequests(entry.getKey(), entry.getValue(), maxBytes, shareBytes, pacing, nowMs));
        }
        for (BrokerFetcher broker : brokers.values()) {
            deadlineMs = Math.min(deadlineMs, broker.checkSlowBacklogFetch(nowMs));
        }
        return deadlineMs;
    }

    private static long computeDueMs(Demand demand) {
        QueueCursor cursor = demand.cursor();
        long intervalMs = cursor.pollIntervalMs;
        return intervalMs > 0 && demand.position().offset() == cursor.getEndOffset()
                ? Math.max(cursor.state.retryAtMs, cursor.state.lastBatchMs + intervalMs)
                : cursor.state.retryAtMs;
    }

    /** Returns null if the metadata has no usable leader. */
    private @Nullable Node selectBroker(Demand demand, long nowMs) {
        QueueCursor cursor = demand.cursor();
        PartitionState state = cursor.state;
        if (!updateLeader(cursor)) {
            return null;
        }
        Node leader = state.leader.leader.orElse(null);
        if (leader != null && state.leader.epoch.orElse(-1) < demand.position().leaderEpoch()) {
            state.staleSinceMs = state.staleSinceMs == 0 ? nowMs : state.staleSinceMs;
            return nowMs - state.staleSinceMs < STALE_METADATA_TIMEOUT_MS ? null : leader;
        }
        state.staleSinceMs = 0;
        Node replica = state.readReplicaId != PartitionState.NO_REPLICA && nowMs < state.readReplicaExpiryMs
                ? connections.getMetadata().fetch().nodeById(state.readReplicaId)
                : null;
        if (replica == null) {
            state.readReplicaId = PartitionState.NO_REPLICA;
        }
        return replica == null || leader == null ? leader : replica;
    }

    /** Returns false if the topic is unknown or was replaced. */
    @SuppressWarnings("ReferenceEquality") // Each update creates a snapshot.
    private boolean updateLeader(QueueCursor cursor) {
        PartitionState state = cursor.state;
        Metadata metadata = connections.getMetadata();
        MetadataSnapshot snapshot = metadata.fetchMetadataSnapshot();
        if (state.snapshot != snapshot) {
            String topic = cursor.partition.topic();
            connections.addTopic(topic);
            Uuid topicId = snapshot.cluster().topicId(topic);
            if (topicId.equals(Uuid.ZERO_UUID)) {
                return false;
            }
            if (state.hasResponse && !topicId.equals(state.topicId)) {
                cursor.fail(new PositionLostException(
                        "Topic " + topic + " was created again: its ID was " + state.topicId + " and is " + topicId));
                return false;
            }
            Metadata.LeaderAndEpoch leader = metadata.currentLeader(cursor.partition);
            if (!leader.equals(state.leader)) {

                state.readReplicaId = PartitionState.NO_REPLICA;
            }
            // A follower that has left the ISR goes on answering, without an error and without new records.
            if (state.readReplicaId != PartitionState.NO_REPLICA
                    && !isInSync(snapshot.cluster().partition(cursor.partition), state.readReplicaId)) {
                state.leaveReadReplica(BrokerConnections.getNowMs());
            }
            state.snapshot = snapshot;
            state.topicId = topicId;
            state.leader = leader;
        }
        return true;
    }

    private void failCursors(KafkaException error) {
        Predicate<String> topicFilter = BrokerConnections.getAffectedTopics(error);
        for (QueueCursor cursor : queues.listCursors()) {
            if (topicFilter.test(cursor.partition.topic())) {
                cursor.fail(cursor.createFailure(error));
            }
        }
    }

    private static boolean isInSync(@Nullable PartitionInfo partition, int brokerId) {
        return partition != null && Stream.of(partition.inSyncReplicas()).anyMatch(node -> node.id() == brokerId);
    }
}
