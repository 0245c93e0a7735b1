package dev.attest.commit;

import dev.attest.log.CoordinatorMap;
import dev.attest.log.SessionIds;
import dev.attest.log.TransactionWriter;
import dev.attest.runtime.RandomIds;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Selects one thread's session IDs, whose hashes select the transaction coordinators, so that all sessions load the marker
 * queues evenly. Each session decides alone, from the claims of all ({@code journal/coordinator-balance.md}). Safety depends on
 * none of these decisions.
 */
public final class CoordinatorBalancer {
    /** Reaches each of the 50 partitions that the transaction log has by default with a probability of 98%. */
    private static final int CANDIDATE_COUNT = 200;

    private static final long MIN_CHECK_INTERVAL_MS = 2_000;

    /** Sessions that share a leader must rarely move before they have seen each other's claims. */
    private static final long CHECK_INTERVAL_MS_PER_PEER = 150;

    /** The estimated utilization of a queue below which a rotation costs more than it saves. */
    private static final double MIN_UTILIZATION = 0.5;

    private static final double MAX_COST_RATIO = 0.85;

    /** The tasks of a worker that restarts change the loads only briefly. */
    private static final int MIN_CONSECUTIVE_GAIN_COUNT = 2;

    /** New producers load the metadata of all partitions, which must not slow down a restart or a failover. */
    static final long DELAY_AFTER_ACQUISITION_MS = 15_000;

    private final Supplier<Map<UUID, Set<Integer>>> leaderIdsBySession;
    private final Function<UUID, String> transactionalIds;
    private final RandomGenerator random;
    private @Nullable MarkerQueueLoads loads;
    private long lastCheckMs;
    private long nextCheckMs = Long.MIN_VALUE;
    private long earliestRotationMs = Long.MIN_VALUE;
    private long produceMs;
    private int consecutiveGainCount;

    /**
     * @param leaderIdsBySession returns the brokers to which each session with a claim writes
     * @param transactionalIds returns the transactional ID of a producer
     */
    public CoordinatorBalancer(
            Supplier<Map<UUID, Set<Integer>>> leaderIdsBySession,
            Function<UUID, String> transactionalIds,
            RandomGenerator random) {
        this.leaderIdsBySession = leaderIdsBySession;
        this.transactionalIds = transactionalIds;
        this.random = random;
    }

    /** Returns a new random ID with the least loaded queues, as of the last check. */
    UUID createSessionId() {
        UUID bestId = createCandidate();
        if (loads != null) {
            long bestCost = loads.computeCost(bestId);
            for (int index = 1; index < CANDIDATE_COUNT; index++) {
                UUID candidateId = createCandidate();
                long cost = loads.computeCost(candidateId);
                if (cost < bestCost) {
                    bestId = candidateId;
                    bestCost = cost;
                }
            }
        }
        return bestId;
    }

    void recordAcquisition(long nowMs) {
        earliestRotationMs = nowMs + DELAY_AFTER_ACQUISITION_MS;
    }

    /** Notes a commit of {@code writer}, and returns whether the session should rotate from {@code sessionId} to a new ID. */
    boolean recordCommit(UUID sessionId, TransactionWriter writer, long nowMs) {
        produceMs += writer.getLastTimings().produceMs();
        CoordinatorMap coordinators = nowMs < nextCheckMs ? null : writer.getCoordinatorMap();
        if (coordinators == null) {
            return false;
        }
        // A queue serves a transaction for as long as its batches take.
        double utilizationPerId = loads == null
                ? 0
                : (double) produceMs / Math.max(1, nowMs - lastCheckMs) / TransactionWriter.MAX_TURN_COUNT;
        MarkerQueueLoads current =
                new MarkerQueueLoads(sessionId, leaderIdsBySession.get(), coordinators, transactionalIds);
        loads = current;
        produceMs = 0;
        lastCheckMs = nowMs;
        long intervalMs = Math.max(MIN_CHECK_INTERVAL_MS, CHECK_INTERVAL_MS_PER_PEER * current.getPeerCount());
        nextCheckMs = nowMs + random.nextLong(intervalMs, 2 * intervalMs);

        boolean hasGain = utilizationPerId
                                * Arrays.stream(current.countIds(sessionId))
                                        .max()
                                        .orElse(0)
                        >= MIN_UTILIZATION
                && current.computeCost(createSessionId()) <= MAX_COST_RATIO * current.computeCost(sessionId);
        consecutiveGainCount = hasGain ? consecutiveGainCount + 1 : 0;
        if (consecutiveGainCount < MIN_CONSECUTIVE_GAIN_COUNT || nowMs < earliestRotationMs) {
            return false;
        }
        consecutiveGainCount = 0;
        return true;
    }

    private UUID createCandidate() {
        return SessionIds.createSessionId(RandomIds.createId(random), Producers.FULL_COUNT);
    }
}
