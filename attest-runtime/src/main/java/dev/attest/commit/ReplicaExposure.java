package dev.attest.commit;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Tells which of a session's tasks a coordinator makes dependent on brokers that have no replica of theirs. The death of such a
 * broker leaves their transaction open, which blocks their readers until Kafka has replaced it.
 */
final class ReplicaExposure {
    private final Map<Set<Integer>, Integer> taskCountsByReplicas = new HashMap<>();
    private final Map<List<Integer>, Double> sharesByCoordinator = new HashMap<>();
    private final int taskCount;

    /** {@code taskReplicas} has the broker IDs of each task's replicas. */
    ReplicaExposure(Collection<List<Integer>> taskReplicas) {
        taskReplicas.forEach(replicas -> taskCountsByReplicas.merge(Set.copyOf(replicas), 1, Integer::sum));
        taskCount = taskReplicas.size();
    }

    /** Returns the fraction of the tasks that lack a replica on one of {@code coordinatorReplicas}. */
    double computeExposedShare(List<Integer> coordinatorReplicas) {
        return sharesByCoordinator.computeIfAbsent(
                coordinatorReplicas,
                replicas -> taskCountsByReplicas.entrySet().stream()
                                .filter(entry -> !entry.getKey().containsAll(replicas))
                                .mapToDouble(Map.Entry::getValue)
                                .sum()
                        / Math.max(1, taskCount));
    }

    /** Returns whether every task has a replica on {@code brokerId}, so that no choice of coordinators avoids it. */
    boolean isUnavoidable(int brokerId) {
        return taskCount > 0 && taskCountsByReplicas.keySet().stream().allMatch(ids -> ids.contains(brokerId));
    }
}
