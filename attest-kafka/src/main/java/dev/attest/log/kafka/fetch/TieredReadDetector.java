package dev.attest.log.kafka.fetch;

import dev.attest.log.kafka.fetch.FetchQueues.Demand;
import dev.attest.log.kafka.protocol.BrokerConnections;
import dev.attest.log.kafka.protocol.OffsetLookup;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.requests.AbstractResponse;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cursors that one broker serves from tiered storage. No response says so, so it looks up the local log starts
 * of a slow backlog fetch, and abandons that fetch if one of its positions is below (journal/tiered-reads.md).
 */
final class TieredReadDetector {
    /** Half of the default {@code remote.fetch.max.wait.ms}. */
    private static final long SLOW_FETCH_MS = 250;

    /** Between the lookups for a local partition, which must not add to the load of a broker that is only slow. */
    private static final long LOOKUP_INTERVAL_MS = 10_000;

    private static final class Fetch {
        final Node broker;
        final List<Demand> demands;
        long checkMs = BrokerConnections.getNowMs() + SLOW_FETCH_MS;

        Fetch(Node broker, List<Demand> demands) {
            this.broker = broker;
            this.demands = demands;
        }
    }

    private final BrokerConnections connections;
    private final Executor completions;
    private @Nullable Fetch pendingFetch;

    TieredReadDetector(BrokerConnections connections, Executor completions) {
        this.connections = connections;
        this.completions = completions;
    }

    static Node getTieredConnection(Node broker) {
        return BrokerConnections.getConnection(broker, 2);
    }

    static boolean isTiered(Demand demand) {
        PartitionState state = demand.cursor().state;
        return state.resolvePosition(demand.position()).offset() < state.localStartOffset;
    }

    void startFetch(Node broker, List<Demand> demands) {
        pendingFetch = new Fetch(broker, demands);
    }

    void finishFetch() {
        pendingFetch = null;
    }

    /** Starts a lookup if the pending fetch is slow, and returns the latest time of the next call. */
    long checkSlowFetch(long nowMs) {
        Fetch fetch = pendingFetch;
        if (fetch == null || nowMs < fetch.checkMs) {
            return fetch == null ? Long.MAX_VALUE : fetch.checkMs;
        }
        // Only a leader answers the lookup.
        List<Demand> demands = fetch.demands.stream()
                .filter(demand -> nowMs >= demand.cursor().state.nextLocalStartLookupMs
                        && demand.cursor().state.readReplicaId == PartitionState.NO_REPLICA)
                .toList();
        // The tiered connection can be busy for seconds.
        Node connection = BrokerConnections.getConnection(fetch.broker, 3);
        if (demands.isEmpty() || connections.connect(connection)) {
            fetch.checkMs = Long.MAX_VALUE;
            if (!demands.isEmpty()) {
                sendLookup(connection, fetch, demands, nowMs);
            }
        }
        return Long.MAX_VALUE;
    }

    private void sendLookup(Node connection, Fetch fetch, List<Demand> demands, long nowMs) {
        demands.forEach(demand -> demand.cursor().state.nextLocalStartLookupMs = nowMs + LOOKUP_INTERVAL_MS);
        List<TopicPartition> partitions =
                demands.stream().map(demand -> demand.cursor().partition).toList();
        connections.send(
                connection,
                OffsetLookup.LOCAL_LOG_START.createRequest(partitions, connections),
                response -> completions.execute(() -> {
                    AbstractResponse body = BrokerConnections.getBody(response);
                    if (body != null) {
                        recordLocalStarts(demands, OffsetLookup.LOCAL_LOG_START.readResponse(partitions, body));
                    }
                    if (fetch.equals(pendingFetch) && demands.stream().anyMatch(TieredReadDetector::isTiered)) {
                        connections.abandonRequest(fetch.broker);
                    }
                }));
    }

    private static void recordLocalStarts(List<Demand> demands, Function<TopicPartition, Long> localStarts) {
        for (Demand demand : demands) {
            PartitionState state = demand.cursor().state;
            try {
                state.localStartOffset = localStarts.apply(demand.cursor().partition);
            } catch (ApiException e) {
                // The fetch meets the same error, and handles it.
                continue;
            }
            if (isTiered(demand)) {
                // More segments can be offloaded before the cursor reaches this offset.
                state.nextLocalStartLookupMs = Long.MIN_VALUE;
            }
        }
    }
}
