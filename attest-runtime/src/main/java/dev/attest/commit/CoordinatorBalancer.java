package dev.attest.commit;

import dev.attest.log.CoordinatorMap;
import dev.attest.log.SessionIds;
import dev.attest.log.TransactionWriter;
import dev.attest.runtime.Backoff;
import dev.attest.runtime.RandomIds;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Selects one thread's session IDs, whose hashes select the transaction coordinators. It avoids {@link SlowCoordinators}, prefers
 * the brokers that the tasks depend on anyway ({@code journal/slow-broker.md}), and loads the marker queues evenly ({@code
 * journal/coordinator-balance.md}). Each session decides alone, from the claims of all. Safety depends on none of these decisions.
 */
public final class CoordinatorBalancer {
    /** Reaches each partition of the transaction log with a probability of 98%. */
    private static final int CANDIDATES_PER_PARTITION = 4;

    private static final int MAX_CANDIDATE_COUNT = 1_000;

    private static final long MIN_CHECK_INTERVAL_MS = 2_000;

    /** Sessions that share a leader must rarely move before they have seen each other's claims. */
    private static final long CHECK_INTERVAL_MS_PER_PEER = 150;

    /** The estimated utilization of a queue below which a rotation costs more than it saves. */
    private static final double MIN_UTILIZATION = 0.5;

    private static final double MIN_QUEUE_GAIN_RATIO = 0.15;

    /** Selects the emptiest queues also if all are nearly idle. */
    private static final double MIN_UTILIZATION_PER_ID = 0.01;

    /** A rotation for less exposure frees at least this fraction of the tasks. */
    private static final double MIN_EXPOSURE_GAIN = 0.3;

    /** Outweighs any exposure and any queue. */
    private static final double SUSPECT_COST = 1e6;

    /** Only first commits and fences wait for the spare producer's coordinator. */
    private static final double SPARE_WEIGHT = 0.1;

    /** The tasks of a worker that restarts change the loads only briefly. */
    private static final int MIN_CONSECUTIVE_GAIN_COUNT = 2;

    /** New producers load the metadata of all partitions, which must not slow down a restart or a failover. */
    static final long DELAY_AFTER_ACQUISITION_MS = 15_000;

    /** Bounds the rotations while the slowest broker keeps changing. */
    private static final long MAX_ROTATION_DELAY_MS = 240_000;

    /** Sessions leave their own slow brokers a few at a time, and stop once this fraction of the other brokers' sessions has left. */
    private static final double MAX_REMOTE_SHARE = 0.2;

    private static final double LEAVE_PROBABILITY = 0.2;

    /** What an ID costs the session, as of one check. */
    private final class Costs {
        final CoordinatorMap coordinators;
        final MarkerQueueLoads loads;
        final ReplicaExposure exposure;
        final double utilizationPerId;

        Costs(UUID sessionId, CoordinatorMap coordinators, double utilizationPerId) {
            this.coordinators = coordinators;
            this.utilizationPerId = Math.max(MIN_UTILIZATION_PER_ID, utilizationPerId);
            loads = new MarkerQueueLoads(sessionId, leaderIdsBySession.get(), coordinators, transactionalIds);
            exposure = new ReplicaExposure(taskReplicas.apply(sessionId));
        }

        /** Returns the brokers of each producer's partition of the transaction log. */
        List<List<Integer>> listReplicas(UUID sessionId) {
            return SessionIds.listProducerIds(sessionId).stream()
                    .map(producerId -> coordinators.findReplicas(transactionalIds.apply(producerId)))
                    .toList();
        }

        /** Counts the suspected brokers of the producers that are used in turn. */
        int countSuspects(UUID sessionId) {
            return listReplicas(sessionId).stream()
                    .limit(TransactionWriter.MAX_TURN_COUNT)
                    .mapToInt(slowCoordinators::countSuspects)
                    .sum();
        }

        /** Returns the mean fraction of the tasks that a producer in turn exposes to further brokers. */
        double computeExposure(UUID sessionId) {
            return listReplicas(sessionId).stream()
                    .limit(TransactionWriter.MAX_TURN_COUNT)
                    .mapToDouble(exposure::computeExposedShare)
                    .average()
                    .orElse(0);
        }

        /** Returns the sum of the squared utilizations. Two queues that are 70% full thus cost as much as the exposure of all tasks. */
        double computeQueueCost(UUID sessionId) {
            return utilizationPerId * utilizationPerId * loads.computeCost(sessionId);
        }

        double computeTotalCost(UUID sessionId) {
            double cost = computeQueueCost(sessionId);
            List<List<Integer>> replicas = listReplicas(sessionId);
            for (int index = 0; index < replicas.size(); index++) {
                cost += (index < TransactionWriter.MAX_TURN_COUNT
                                ? 1.0 / TransactionWriter.MAX_TURN_COUNT
                                : SPARE_WEIGHT)
                        * (SUSPECT_COST * slowCoordinators.countSuspects(replicas.get(index))
                                + exposure.computeExposedShare(replicas.get(index)));
            }
            return cost;
        }

        /** Returns whether {@code sessionId} is bad enough to search for a better ID. */
        boolean mayImprove(UUID sessionId) {
            double maxExposure = computeExposure(sessionId) - MIN_EXPOSURE_GAIN;
            return hasBusyQueue(sessionId)
                    || coordinators.replicas().stream()
                            .anyMatch(replicas -> exposure.computeExposedShare(replicas) <= maxExposure);
        }

        boolean hasGain(UUID sessionId, UUID candidateId) {
            double exposureGain = computeExposure(sessionId) - computeExposure(candidateId);
            double gain = exposureGain + computeQueueCost(sessionId) - computeQueueCost(candidateId);
            return (exposureGain >= MIN_EXPOSURE_GAIN && gain >= MIN_EXPOSURE_GAIN)
                    || (hasBusyQueue(sessionId) && gain >= MIN_QUEUE_GAIN_RATIO * computeQueueCost(sessionId));
        }

        /** Returns the fraction of the sessions without a leader in {@code brokerIds} whose coordinator is on none of their leaders. */
        double computeRemoteShare(List<Integer> brokerIds) {
            return leaderIdsBySession.get().entrySet().stream()
                    .filter(session -> Collections.disjoint(session.getValue(), brokerIds))
                    .mapToInt(session -> Collections.disjoint(
                                    session.getValue(),
                                    listReplicas(session.getKey()).get(0))
                            ? 1
                            : 0)
                    .average()
                    .orElse(0);
        }

        private boolean hasBusyQueue(UUID sessionId) {
            return utilizationPerId
                            * Arrays.stream(loads.countIds(sessionId)).max().orElse(0)
                    >= MIN_UTILIZATION;
        }
    }

    private final Supplier<Map<UUID, Set<Integer>>> leaderIdsBySession;
    private final Function<UUID, Collection<List<Integer>>> taskReplicas;
    private final Function<UUID, String> transactionalIds;
    private final RandomGenerator random;
    private final SlowCoordinators slowCoordinators = new SlowCoordinators();
    private final Backoff escapeBackoff = new Backoff(DELAY_AFTER_ACQUISITION_MS, MAX_ROTATION_DELAY_MS);
    private final Backoff balanceBackoff = new Backoff(DELAY_AFTER_ACQUISITION_MS, MAX_ROTATION_DELAY_MS);
    private @Nullable Costs costs;
    private @Nullable UUID sampledId;
    private int avoidedIndex = -1;
    private long lastCheckMs;
    private long nextCheckMs = Long.MIN_VALUE;
    private long nextLatencyCheckMs = Long.MIN_VALUE;
    private long earliestRotationMs = Long.MIN_VALUE;
    private long earliestEscapeMs = Long.MIN_VALUE;
    private long earliestBalanceMs = Long.MIN_VALUE;
    private long produceMs;
    private int consecutiveGainCount;

    /**
     * @param leaderIdsBySession returns the brokers to which each session with a claim writes
     * @param taskReplicas returns the broker IDs of the replicas of each task that a session has claimed
     * @param transactionalIds returns the transactional ID of a producer
     */
    public CoordinatorBalancer(
            Supplier<Map<UUID, Set<Integer>>> leaderIdsBySession,
            Function<UUID, Collection<List<Integer>>> taskReplicas,
            Function<UUID, String> transactionalIds,
            RandomGenerator random) {
        this.leaderIdsBySession = leaderIdsBySession;
        this.taskReplicas = taskReplicas;
        this.transactionalIds = transactionalIds;
        this.random = random;
    }

    /** Returns a new random ID with the lowest cost, as of the last check. */
    UUID createSessionId() {
        UUID bestId = createCandidate();
        if (costs != null) {
            double bestCost = costs.computeTotalCost(bestId);
            int partitionCount = costs.coordinators.brokerIds().size();
            int candidateCount = Math.min(MAX_CANDIDATE_COUNT, CANDIDATES_PER_PARTITION * partitionCount);
            BitSet triedPartitions = new BitSet();
            for (int index = 1; index < candidateCount; index++) {
                UUID candidateId = createCandidate();
                // The other producers have the neighboring partitions.
                int partition = CoordinatorMap.selectPartition(transactionalIds.apply(candidateId), partitionCount);
                double cost = triedPartitions.get(partition) ? bestCost : costs.computeTotalCost(candidateId);
                triedPartitions.set(partition);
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

    /** Returns the index of the producer that should lose its turns to a faster one of {@code sessionId}, or -1. */
    int getAvoidedIndex(UUID sessionId) {
        return sessionId.equals(sampledId) ? avoidedIndex : -1;
    }

    /**
     * Notes a commit of {@code writer}, which is the producer {@code producerIndex} of {@code sessionId}, and returns whether the
     * session should rotate to a new ID.
     */
    boolean recordCommit(UUID sessionId, int producerIndex, TransactionWriter writer, long nowMs) {
        if (!sessionId.equals(sampledId)) {
            sampledId = sessionId;
            slowCoordinators.clearSamples();
            avoidedIndex = costs == null ? -1 : selectAvoidedIndex(costs.listReplicas(sessionId));
        }
        slowCoordinators.recordCommit(producerIndex, writer.getLastTimings());
        produceMs += producerIndex < TransactionWriter.MAX_TURN_COUNT
                ? writer.getLastTimings().produceMs()
                : 0;
        CoordinatorMap coordinators = nowMs < nextCheckMs ? null : writer.getCoordinatorMap();
        boolean needsBalance = coordinators != null && checkBalance(sessionId, coordinators, nowMs);
        return (costs != null && nowMs >= nextLatencyCheckMs && checkLatency(sessionId, costs, nowMs)) || needsBalance;
    }

    private boolean checkBalance(UUID sessionId, CoordinatorMap coordinators, long nowMs) {
        // A queue serves a transaction for as long as its batches take.
        double utilizationPerId = costs == null
                ? 0
                : (double) produceMs / Math.max(1, nowMs - lastCheckMs) / TransactionWriter.MAX_TURN_COUNT;
        Costs current = new Costs(sessionId, coordinators, utilizationPerId);
        costs = current;
        produceMs = 0;
        lastCheckMs = nowMs;
        long intervalMs = Math.max(MIN_CHECK_INTERVAL_MS, CHECK_INTERVAL_MS_PER_PEER * current.loads.getPeerCount());
        nextCheckMs = nowMs + random.nextLong(intervalMs, 2 * intervalMs);

        boolean hasGain = nowMs >= earliestBalanceMs
                && current.mayImprove(sessionId)
                && current.hasGain(sessionId, createSessionId());
        consecutiveGainCount = hasGain ? consecutiveGainCount + 1 : 0;
        if (consecutiveGainCount < MIN_CONSECUTIVE_GAIN_COUNT || nowMs < earliestRotationMs) {
            return false;
        }
        consecutiveGainCount = 0;
        earliestBalanceMs = nowMs + balanceBackoff.recordFailure(nowMs);
        return true;
    }

    private boolean checkLatency(UUID sessionId, Costs current, long nowMs) {
        nextLatencyCheckMs = nowMs + MIN_CHECK_INTERVAL_MS;
        List<List<Integer>> replicas = current.listReplicas(sessionId);
        slowCoordinators.checkProducers(replicas, current.exposure::isUnavoidable, nowMs);
        // Coordinators on the tasks' own slow broker double its delay, and share their marker queues with its other
        // tasks.
        if (slowCoordinators.isDegraded()
                && current.exposure.computeExposedShare(replicas.get(0)) < 1
                && random.nextDouble() < LEAVE_PROBABILITY
                && current.computeRemoteShare(replicas.get(0)) < MAX_REMOTE_SHARE) {
            slowCoordinators.suspectBrokers(replicas.get(0), nowMs);
        }
        avoidedIndex = selectAvoidedIndex(replicas);
        int suspectCount = current.countSuspects(sessionId);
        if (suspectCount == 0
                || nowMs < Math.max(earliestRotationMs, earliestEscapeMs)
                || current.countSuspects(createSessionId()) >= suspectCount) {
            return false;
        }
        earliestEscapeMs = nowMs + escapeBackoff.recordFailure(nowMs);
        return true;
    }

    private int selectAvoidedIndex(List<List<Integer>> replicas) {
        boolean isFirstSuspected = slowCoordinators.countSuspects(replicas.get(0)) > 0;
        if (isFirstSuspected == (slowCoordinators.countSuspects(replicas.get(1)) > 0)) {
            return -1;
        }
        return isFirstSuspected ? 0 : 1;
    }

    private UUID createCandidate() {
        return SessionIds.createSessionId(RandomIds.createId(random), Producers.FULL_COUNT);
    }
}
