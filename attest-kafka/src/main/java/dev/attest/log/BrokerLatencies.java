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
        private volatile long responseMs = NEVER;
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

        synchronized void recordWait(long currentWaitMs, boolean isOverdue, long nowMs) {
            if (currentWaitMs >= waitMs || nowMs >= waitExpiryMs) {
                waitMs = currentWaitMs;
                waitExpiryMs = nowMs + WAIT_RETENTION_MS;
            }
            overdueExpiryMs = isOverdue ? nowMs + WAIT_RETENTION_MS : overdueExpiryMs;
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
        boolean isOverdue = waitMs >= getExpectedWaitMs(brokerId);
        findBroker(brokerId).recordWait(waitMs, isOverdue, nowMs);
        return isOverdue;
    }

    /** Notes a connection that was refused or has lost a request. */
    public void recordFailure(int brokerId, long nowMs) {
        findBroker(brokerId).recordWait(MIN_WAIT_MS, /* isOverdue= */ true, nowMs);
    }

    /**
     * Returns the longest wait that the broker's recent responses explain. No timeout should be shorter. A broker without a
     * response gets that of the fastest one, so that a client measures a slow cluster only once.
     */
    public long getExpectedWaitMs(int brokerId) {
        Broker broker = brokers.get(brokerId);
        return broker != null && broker.responseMs != NEVER ? broker.expectedWaitMs : getMinExpectedWaitMs();
    }

    /** Returns {@link #getExpectedWaitMs} of the fastest broker, or 0 before any response. */
    public long getMinExpectedWaitMs() {
        return brokers.values().stream()
                .filter(broker -> broker.responseMs != NEVER)
                .mapToLong(broker -> broker.expectedWaitMs)
                .min()
                .orElse(0);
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
