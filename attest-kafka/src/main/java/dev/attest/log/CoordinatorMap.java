package dev.attest.log;

import java.util.List;
import org.apache.kafka.common.utils.Utils;

/**
 * The coordinator of each transactional ID while every broker runs.
 *
 * @param brokerIds the preferred leader of each partition of the transaction log
 * @param replicas the broker IDs of each partition's replicas, all of which each step of a transaction waits for
 */
public record CoordinatorMap(List<Integer> brokerIds, List<List<Integer>> replicas) {
    /** Describes an unreplicated transaction log. */
    public CoordinatorMap(List<Integer> brokerIds) {
        this(brokerIds, brokerIds.stream().map(List::of).toList());
    }

    /** Describes a transaction log in which each partition's first replica is its preferred leader. */
    public static CoordinatorMap fromReplicas(List<List<Integer>> replicas) {
        return new CoordinatorMap(replicas.stream().map(ids -> ids.get(0)).toList(), replicas);
    }

    /** Returns the partition that holds {@code transactionalId} in a transaction log of {@code partitionCount} partitions. */
    public static int selectPartition(String transactionalId, int partitionCount) {
        return Utils.abs(transactionalId.hashCode()) % partitionCount;
    }

    public int findBrokerId(String transactionalId) {
        return brokerIds.get(selectPartition(transactionalId, brokerIds.size()));
    }

    public List<Integer> findReplicas(String transactionalId) {
        return replicas.get(selectPartition(transactionalId, replicas.size()));
    }
}
