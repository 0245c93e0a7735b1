package dev.attest.commit;

import dev.attest.log.CoordinatorMap;
import dev.attest.log.SessionIds;
import dev.attest.log.TransactionWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;

/**
 * Counts the other sessions' transactional IDs in each marker queue that one session can use. Kafka has one such queue for each
 * pair of a coordinator and a leader. Immutable.
 */
final class MarkerQueueLoads {
    private record Pair(int coordinatorId, int leaderId) {}

    private final CoordinatorMap coordinators;
    private final Function<UUID, String> transactionalIds;
    private final Set<Integer> ownLeaderIds;
    private final Map<Pair, Integer> idCounts = new HashMap<>();
    private int peerCount;

    /** {@code leaderIdsBySession} has the brokers to which each session writes. */
    MarkerQueueLoads(
            UUID sessionId,
            Map<UUID, Set<Integer>> leaderIdsBySession,
            CoordinatorMap coordinators,
            Function<UUID, String> transactionalIds) {
        this.coordinators = coordinators;
        this.transactionalIds = transactionalIds;
        ownLeaderIds = leaderIdsBySession.getOrDefault(sessionId, Set.of());
        leaderIdsBySession.forEach((peerId, leaderIds) -> {
            if (!peerId.equals(sessionId) && leaderIds.stream().anyMatch(ownLeaderIds::contains)) {
                peerCount++;
                listPairs(peerId, leaderIds).forEach(pair -> idCounts.merge(pair, 1, Integer::sum));
            }
        });
    }

    /** Returns the number of other sessions that share a leader with this one. */
    int getPeerCount() {
        return peerCount;
    }

    /** Returns the number of IDs in each queue that the session would use under {@code candidateId}, including its own. */
    int[] countIds(UUID candidateId) {
        Map<Pair, Integer> ownCounts = new HashMap<>();
        return listPairs(candidateId, ownLeaderIds).stream()
                .mapToInt(pair -> idCounts.getOrDefault(pair, 0) + ownCounts.merge(pair, 1, Integer::sum))
                .toArray();
    }

    /**
     * Returns what {@code candidateId} adds to the sum, over all queues, of 1² + 2² + ... + n² for their n IDs. Each move to a
     * lower cost lowers that sum, so the moves of all sessions come to an end.
     */
    long computeCost(UUID candidateId) {
        long cost = 0;
        for (long idCount : countIds(candidateId)) {
            cost += idCount * idCount;
        }
        return cost;
    }

    private List<Pair> listPairs(UUID sessionId, Set<Integer> leaderIds) {
        return SessionIds.listProducerIds(sessionId).stream()
                .limit(TransactionWriter.MAX_TURN_COUNT)
                .map(producerId -> coordinators.findBrokerId(transactionalIds.apply(producerId)))
                .flatMap(coordinatorId -> leaderIds.stream().map(leaderId -> new Pair(coordinatorId, leaderId)))
                .toList();
    }
}
