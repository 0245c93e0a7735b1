package dev.attest.log;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The response times and the current waits of each broker, across all connections of a process. Timeouts and probes follow
 * them, so that a slow broker causes no further requests. Thread-safe.
 */
public final class BrokerLatencies {
    /** No shorter wait suggests a failure. */
    public static final long MIN_WAIT_MS = 500;

    /** A wait is expected up to this many of the longest recent response times. */
    private static final int LATENCY_FACTOR = 2;

    private static final long MIN_LATENCY_RETENTION_MS = 5_000;

    /** A connection repeats its report of a wait more often than this. */
    private static final long WAIT_RETENTION_MS = 500;

    private static final long NEVER = Long.MIN_VALUE / 2;

    private static final class Broker {
        private volatile long expectedWaitMs;
        private long latencyExpiryMs = NEVER;
        private long responseMs = NEVER;
        private long waitMs;
        private long waitExpiryMs = NEVER;
        private long overdueExpiryMs = NEVER;

        synchronized void recordResponse(long latencyMs, long nowMs) {
            responseMs = Math.max(responseMs, nowMs);
            // Quick responses can lie between those of a slow kind of request.
            if (LATENCY_FACTOR * latencyMs >= expectedWaitMs || nowMs >= latencyExpiryMs) {
                expectedWaitMs = LATENCY_FACTOR * latencyMs;
            }
            if (2 * LATENCY_FACTOR * latencyMs >= expectedWaitMs) {
                latencyExpiryMs = nowMs + Math.max(MIN_LATENCY_RETENTION_MS, expectedWaitMs);
            }
        }

        synchronized boolean recordWait(long currentWaitMs, boolean hasFailed, long nowMs) {
            if (currentWaitMs >= waitMs || nowMs >= waitExpiryMs) {
                waitMs = currentWaitMs;
                waitExpiryMs = nowMs + WAIT_RETENTION_MS;
            }
            boolean isOverdue = hasFailed || currentWaitMs >= expectedWaitMs;
            overdueExpiryMs = isOverdue ? nowMs + WAIT_RETENTION_MS : overdueExpiryMs;
            return isOverdue;
        }

        synchronized BrokerStatus getStatus(long nowMs) {
            return new BrokerStatus(
                    nowMs < waitExpiryMs ? waitMs : 0, nowMs < overdueExpiryMs, expectedWaitMs > 0, nowMs - responseMs);
        }
    }

    private final Map<Integer, Broker> brokers = new ConcurrentHashMap<>();

    /** {@code latencyMs} can be 0 for a response within {@link #MIN_WAIT_MS}. */
    public void recordResponse(int brokerId, long latencyMs, long nowMs) {
        findBroker(brokerId).recordResponse(latencyMs, nowMs);
    }

    /** Notes a request or a handshake that has waited for at least {@link #MIN_WAIT_MS}, and returns whether it is overdue. */
    public boolean recordWait(int brokerId, long waitMs, long nowMs) {
        return findBroker(brokerId).recordWait(waitMs, /* hasFailed= */ false, nowMs);
    }

    /** Notes a connection that was refused or has lost a request. */
    public void recordFailure(int brokerId, long nowMs) {
        findBroker(brokerId).recordWait(MIN_WAIT_MS, /* hasFailed= */ true, nowMs);
    }

    /** Returns the longest wait that the broker's recent responses explain. No timeout should be shorter. */
    public long getExpectedWaitMs(int brokerId) {
        Broker broker = brokers.get(brokerId);
        return broker == null ? 0 : broker.expectedWaitMs;
    }

    public boolean isOverdue(int brokerId, long nowMs) {
        return findBroker(brokerId).getStatus(nowMs).isOverdue();
    }

    /** Implements {@link Log#getBrokerStatuses}. Bootstrap servers, which have negative IDs, are omitted. */
    public SortedMap<Integer, BrokerStatus> getStatuses(long nowMs) {
        SortedMap<Integer, BrokerStatus> statuses = new TreeMap<>();
        brokers.forEach((id, broker) -> statuses.put(id, broker.getStatus(nowMs)));
        return statuses.tailMap(0);
    }

    private Broker findBroker(int brokerId) {
        return brokers.computeIfAbsent(brokerId, unused -> new Broker());
    }
}
